// Package rule is docs/consensus.md as a program, written for plainness and not for speed.
package rule

import (
	"maps"
	"math"
	"slices"
	"sync"
)

// A Receipt is one line of a version's list, with its calibration and the values that were uploaded for it.
type Receipt struct {
	Generation  int
	Pool, Group int    // a hospital's pool is 0
	Positives   []byte // codes, after caps
	Quality     []byte
	Calibration Calibration
	Values      []byte // class-major signed bytes
}

// A Calibration has a scale for each class, and then an offset for each, as a signed byte.
type Calibration []byte

// Identity is the calibration that changes nothing.
func Identity(classes int) Calibration {
	return append(slices.Repeat([]byte{16}, classes), make([]byte, classes)...)
}

func calibrate(z, scale, offset int) int { return clamp((scale*z+8)>>4+offset, -128, 127) }

func clamp(x, least, most int) int { return min(max(x, least), most) }

var sigmoid = func() (s [256]uint64) {
	for i := range s {
		s[i] = uint64(math.Floor(65535/(1+math.Exp(-float64(i-128)/8)) + 0.5))
	}
	return s
}()

var decays = [16]uint64{64, 67, 70, 73, 76, 79, 83, 87, 91, 95, 99, 103, 108, 112, 117, 123}

// An opinion is a weight and a value for each item of one class. It is a receipt's, or a whole voice's.
type opinion struct {
	weight  uint64
	values  []int
	skilled bool
}

// Labels gives the exact labels by class and item. A missing class is nil.
func Labels(list []Receipt, classes, items, halfLife int) [][]int {
	hospitals := 0
	for _, r := range list {
		if r.Pool == 0 {
			hospitals++
		}
	}
	labels := make([][]int, classes)
	for c := range labels {
		type name struct{ pool, group, alone int }
		voices := map[name][]opinion{}
		for place, r := range list {
			if r.Positives[c] == 0 {
				continue
			}
			weight := uint64(1) << (r.Positives[c] - 1) * uint64(max(r.Quality[c], 1)) * decay(r, list, halfLife)
			values := make([]int, items)
			for i, z := range r.Values[c*items : (c+1)*items] {
				values[i] = calibrate(int(int8(z)), int(r.Calibration[c]), int(int8(r.Calibration[classes+c])))
			}
			voice := name{pool: r.Pool, group: r.Group}
			if r.Pool == 0 && hospitals <= 16 {
				voice.alone = place
			}
			voices[voice] = append(voices[voice], opinion{weight, values, r.Quality[c] > 0})
		}
		if len(voices) > 0 {
			labels[c] = decide(slices.Collect(maps.Values(voices)))
		}
	}
	return labels
}

// decide gives the labels of one class, from the receipts of each voice.
func decide(voices [][]opinion) []int {
	if len(voices) < 3 {
		return mean(slices.Concat(voices...))
	}
	var all, skilled []opinion
	for _, receipts := range voices {
		voice := opinion{values: Compact([][]int{mean(receipts)})[0]}
		for _, r := range receipts {
			voice.weight += r.weight
			voice.skilled = voice.skilled || r.skilled
		}
		all = append(all, voice)
		if voice.skilled {
			skilled = append(skilled, voice)
		}
	}
	if len(skilled) >= 3 {
		all = skilled
	}
	items := len(all[0].values)
	blocks := max(1, items/100)
	var labels []int
	for block := range blocks - 1 {
		labels = append(labels, vote(all, 100*block, 100*(block+1))...)
	}
	return append(labels, vote(all, 100*(blocks-1), items)...)
}

// measure gives the two medians of each item of a block, and each voice's distance from them.
func measure(voices []opinion, from, to int) (lo, hi, distances []int) {
	n := len(voices)
	distances = make([]int, n)
	column := make([]int, n)
	for i := from; i < to; i++ {
		for k, voice := range voices {
			column[k] = voice.values[i]
		}
		slices.Sort(column)
		lower, upper := column[(n-1)/2], column[n/2]
		lo, hi = append(lo, lower), append(hi, upper)
		for k, voice := range voices {
			d := 2*voice.values[i] - lower - upper
			distances[k] += max(d, -d)
		}
	}
	return lo, hi, distances
}

// vote gives the labels of one block of items.
func vote(voices []opinion, from, to int) []int {
	n := len(voices)
	lo, hi, distances := measure(voices, from, to)
	if sorted := slices.Sorted(slices.Values(distances)); n >= 4 && sorted[n-1] > sorted[n-2] && sorted[n-1] > 3*sorted[n/2] {
		aside := slices.Index(distances, sorted[n-1])
		voices = slices.Concat(voices[:aside], voices[aside+1:])
		n--
		lo, hi, distances = measure(voices, from, to)
	}
	var weights []uint64
	for _, voice := range voices {
		weights = append(weights, voice.weight)
	}
	slices.Sort(weights)
	usual := slices.Sorted(slices.Values(distances))[n/2]

	var kept []opinion
	for k, voice := range voices {
		if 2*distances[k] > 3*usual {
			continue
		}
		clamped := make([]int, to-from)
		for i := range clamped {
			clamped[i] = clamp(voice.values[from+i], lo[i]-8, hi[i]+8)
		}
		kept = append(kept, opinion{weight: min(voice.weight, 2*weights[n/2]), values: clamped})
	}
	return mean(kept)
}

// mean gives the weighted mean of the probabilities, for each item.
func mean(opinions []opinion) []int {
	var total uint64
	sums := make([]uint64, len(opinions[0].values))
	for _, o := range opinions {
		total += o.weight
		for i, value := range o.values {
			sums[i] += o.weight * sigmoid[value+128]
		}
	}
	means := make([]int, len(sums))
	for i, sum := range sums {
		means[i] = int((sum + total/2) / total)
	}
	return means
}

// decay has the power of two that is common to all receipts divided out.
func decay(v Receipt, all []Receipt, halfLife int) uint64 {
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
			compact[c] = append(compact[c], compactForms()[label])
		}
	}
	return compact
}

var compactForms = sync.OnceValue(func() []int {
	forms := make([]int, 1<<16)
	for label := range forms {
		forms[label] = nearest(label)
	}
	return forms
})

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
