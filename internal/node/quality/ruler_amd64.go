package quality

import "golang.org/x/sys/cpu"

// addDistances is addDistancesPlainly. It is over half of the inspector's work, all of which falls on the leader.
func (r ruler) addDistances(totals []int64, a, b []byte) (sum, squares, farthest int64) {
	// Within these bounds a distance fits 32 bits.
	const atOnce, maxGain, maxShift = 8, 1 << 21, 1 << 29
	whole := len(totals) / atOnce * atOnce
	if !cpu.X86.HasAVX2 || whole == 0 || uint64(r.gainA|r.gainB) > maxGain || r.shift > maxShift || r.shift < -maxShift {
		return r.addDistancesPlainly(totals, a, b)
	}
	var lanes distanceLanes
	addDistancesAVX2(&lanes, &r, totals[:whole], a[:whole], b[:whole])
	sum, squares, farthest = r.addDistancesPlainly(totals[whole:], a[whole:], b[whole:])
	for i := range lanes.sums {
		sum += lanes.sums[i]
		squares += lanes.squares[i]
	}
	for _, apart := range lanes.farthest {
		farthest = max(farthest, int64(apart))
	}
	return sum, squares, farthest
}

type distanceLanes struct {
	sums, squares [4]int64
	farthest      [8]int32
}

//go:noescape
func addDistancesAVX2(lanes *distanceLanes, r *ruler, totals []int64, a, b []byte)
