// Package rule is docs/consensus.md as a program, written for plainness and not for speed.
package rule

import "math"

// A Voice is one receipt of a version, with the values that were uploaded for it.
type Voice struct {
	Generation int
	Positives  []byte // codes, after caps
	Quality    []byte
	Values     []byte // class-major signed bytes
}

var sigmoid = func() (s [256]uint64) {
	for i := range s {
		s[i] = uint64(math.Floor(65535/(1+math.Exp(-float64(i-128)/8)) + 0.5))
	}
	return s
}()

var decays = [16]uint64{64, 67, 70, 73, 76, 79, 83, 87, 91, 95, 99, 103, 108, 112, 117, 123}

// Labels gives the exact labels by class and item. A missing class is nil.
func Labels(voices []Voice, classes, items, halfLife int) [][]int {
	labels := make([][]int, classes)
	for c := range labels {
		var total uint64
		sums := make([]uint64, items)
		for _, v := range voices {
			if v.Positives[c] == 0 {
				continue
			}
			w := uint64(1) << (v.Positives[c] - 1) * uint64(v.Quality[c]) * decay(v, voices, halfLife)
			total += w
			for i, z := range v.Values[c*items : (c+1)*items] {
				sums[i] += w * sigmoid[int(int8(z))+128]
			}
		}
		if total == 0 {
			continue
		}
		for _, n := range sums {
			labels[c] = append(labels[c], int((2*n+total)/(2*total)))
		}
	}
	return labels
}

// decay has the power of two that is common to all voices divided out.
func decay(v Voice, all []Voice, halfLife int) uint64 {
	if halfLife == 0 {
		return 1
	}
	oldest := v.Generation
	for _, other := range all {
		oldest = min(oldest, other.Generation)
	}
	step := 16 * v.Generation / halfLife
	return decays[step%16] << (step/16 - oldest/halfLife)
}

// Compact gives the compact form of exact labels.
func Compact(labels [][]int) [][]int {
	compact := make([][]int, len(labels))
	for c, class := range labels {
		for _, label := range class {
			compact[c] = append(compact[c], nearest(label))
		}
	}
	return compact
}

// nearest tries 0, -1, 1, -2 and so on, so that the first of several equally near is the one that the rule names.
func nearest(label int) int {
	distance := func(z int) int { d := int(sigmoid[z+128]) - label; return max(d, -d) }
	best := 0
	for size := 1; size <= 128; size++ {
		for _, z := range [2]int{-size, min(size, 127)} {
			if distance(z) < distance(best) {
				best = z
			}
		}
	}
	return best
}

// Raise puts a revision above another, as in "Models" in docs/api.md.
func Raise(revision, above int) int {
	if revision > above {
		return revision
	}
	return (above/1e6+1)*1e6 + revision%1e6
}
