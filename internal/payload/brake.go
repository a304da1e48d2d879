package payload

import "time"

// On a disk with little room beyond its live payloads, uploads can replace them faster than compaction frees their space.
// Running into the reserve would refuse every upload until a segment had died, and then take them all again for a moment.
//
// So on the way there the store reports a longer and longer queue for space, although it writes and answers at once.
// Admission then slows the uploads down, until they arrive as fast as space is freed.
// That needs no estimate of either rate. A disk that is filling with live payloads is not braked, since waiting gains nothing.
const (
	// maxBrake is well above the time at which admission aims, so it can bring the in-flight limit down to its least.
	maxBrake = 800 * time.Millisecond
	// mostBacklogOfReaders lets each node answer about 1,000 uploads a second whatever the readers do.
	mostBacklogOfReaders = maxBrake * 3 / 4
	// hardBrake is the delay from which reclaim takes even small gains.
	hardBrake = 50 * time.Millisecond
	// leastDeadToBrake is the share of the files that must be unreferenced.
	leastDeadToBrake = leastGainWhenFull / 2
)

// Backlog is the queue that uploads are causing here without waiting in it: for compaction, or of readers at the disk.
// Admission is to treat each upload as if it had taken that much longer.
func (s *Store) Backlog() time.Duration { return max(s.brake(), s.preloads.owed()) }

func (s *Store) brake() time.Duration {
	sp := &s.space
	floor := sp.floors[forUpload].Load()
	headroom := sp.headroom(forUpload)
	if !sp.canFree.Load() || headroom >= floor || floor == 0 {
		return 0
	}
	// The cube leaves most of the headroom to dead payloads. The more of those a segment has, the less is copied to free it.
	used := 1 - float64(max(headroom, 0))/float64(floor)
	return time.Duration(used * used * used * float64(maxBrake))
}

// BrakesHard says whether the brake is what sets the rate of uploads.
func (s *Store) BrakesHard() bool { return s.brake() >= hardBrake }

// noteDeadSpace says whether there is anything to brake for.
func (s *Store) noteDeadSpace(all []*segment) {
	var sealedBytes, heldBytes int64
	for _, g := range all {
		if g.sealed.Load() {
			sealedBytes += g.recordBytes
			heldBytes += g.heldBytes.Load()
		}
	}
	s.space.canFree.Store(float64(heldBytes) < (1-leastDeadToBrake)*float64(sealedBytes))
}
