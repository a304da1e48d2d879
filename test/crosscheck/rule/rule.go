// Package rule is docs/reference/consensus.md as a program, written for plainness and not for speed.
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
	weight          uint64
	values          []int
	skilled, scored bool
}

// Labels gives the exact labels by class and item. A missing class is nil. The number is that of the version's rule.
func Labels(number int, list []Receipt, classes, items, halfLife int) [][]int {
	labels := make([][]int, classes)
	for c := range labels {
		names := voiceNames(list, c)
		voices := map[voiceName][]opinion{}
		for place, r := range list {
			if r.Positives[c] == 0 {
				continue
			}
			weight := uint64(1) << (r.Positives[c] - 1) * uint64(max(r.Quality[c], 1)) * decay(r, list, halfLife)
			values := make([]int, items)
			for i, z := range r.Values[c*items : (c+1)*items] {
				values[i] = calibrate(int(int8(z)), int(r.Calibration[c]), int(int8(r.Calibration[classes+c])))
			}
			voices[names[place]] = append(voices[names[place]], opinion{weight, values, r.Quality[c] > 0, !slices.Equal(r.Calibration, Identity(classes))})
		}
		if clinics := clinicsToTrim(voices); clinics != nil && number != 2 {
			trim(clinics)
		}
		if len(voices) > 0 {
			labels[c] = decide(takingPart(number, slices.Collect(maps.Values(voices))))
		}
	}
	return labels
}

// OneCase is the positives code of a single case.
const OneCase = 1

type voiceName struct {
	kind   string
	number int
}

// voiceNames says to which voice each receipt of a list belongs in one class.
func voiceNames(list []Receipt, class int) []voiceName {
	hospitals := 0
	for _, r := range list {
		if r.Pool == 0 {
			hospitals++
		}
	}
	names := make([]voiceName, len(list))
	withCases := map[voiceName]bool{}
	for place, r := range list {
		if r.Pool != 0 {
			continue
		}
		names[place] = voiceName{"hospital", place}
		if hospitals > 16 {
			names[place] = voiceName{"group", r.Group}
		}
		if r.Positives[class] > OneCase {
			withCases[names[place]] = true
		}
	}
	for place, r := range list {
		if r.Pool == 0 {
			continue
		}
		names[place] = voiceName{"pool", r.Pool}
		if len(withCases) >= 2 {
			names[place] = voiceName{kind: "all clinics"}
		}
	}
	return names
}

// clinicsToTrim gives the receipts of all clinics if the class is trimmed, and otherwise nil.
func clinicsToTrim(voices map[voiceName][]opinion) (clinics []opinion) {
	var skilledVoices, skilledClinics int
	for name, receipts := range voices {
		skilled := 0
		for _, r := range receipts {
			if r.skilled {
				skilled++
			}
		}
		skilledVoices += min(skilled, 1)
		if name.kind == "pool" || name.kind == "all clinics" {
			skilledClinics += skilled
			clinics = append(clinics, receipts...)
		}
	}
	if skilledVoices >= 3 || skilledClinics < 3 {
		return nil
	}
	return clinics
}

// trim brings each item's values within the second lowest and the second highest of them, in place.
func trim(clinics []opinion) {
	column := make([]int, len(clinics))
	for i := range clinics[0].values {
		for k, clinic := range clinics {
			column[k] = clinic.values[i]
		}
		slices.Sort(column)
		for _, clinic := range clinics {
			clinic.values[i] = clamp(clinic.values[i], column[1], column[len(column)-2])
		}
	}
}

// takingPart leaves out the voices that sit out.
func takingPart(number int, voices [][]opinion) [][]opinion {
	var skilled, skilledOrUnscored [][]opinion
	for _, receipts := range voices {
		isSkilled := slices.ContainsFunc(receipts, func(r opinion) bool { return r.skilled })
		if isSkilled {
			skilled = append(skilled, receipts)
		}
		if isSkilled || !slices.ContainsFunc(receipts, func(r opinion) bool { return r.scored }) {
			skilledOrUnscored = append(skilledOrUnscored, receipts)
		}
	}
	switch {
	case len(skilled) >= 3:
		return skilled
	case len(skilled) == 0, number == 0, number == 1 && len(skilled) == 2 && len(voices) == 3:
		return voices
	case number == 1:
		return skilledOrUnscored
	}
	return skilled
}

// decide gives the labels of one class, from the receipts of each voice.
func decide(voices [][]opinion) []int {
	if len(voices) < 3 {
		return mean(slices.Concat(voices...))
	}
	var all []opinion
	for _, receipts := range voices {
		voice := opinion{values: Compact([][]int{mean(receipts)})[0]}
		for _, r := range receipts {
			voice.weight += r.weight
		}
		all = append(all, voice)
	}
	return vote(all)
}

// medians gives the lower and the upper median of each item.
func medians(voices []opinion) (lo, hi []int) {
	n := len(voices)
	column := make([]int, n)
	for i := range voices[0].values {
		for k, voice := range voices {
			column[k] = voice.values[i]
		}
		slices.Sort(column)
		lo = append(lo, column[(n-1)/2])
		hi = append(hi, column[n/2])
	}
	return lo, hi
}

// agreement is the covariance of a voice's values with the sum of the medians, times the square of the number of items.
func agreement(values, lo, hi []int) int {
	var sumOfProducts, sumOfValues, sumOfMedians int
	for i, value := range values {
		sumOfProducts += value * (lo[i] + hi[i])
		sumOfValues += value
		sumOfMedians += lo[i] + hi[i]
	}
	return len(values)*sumOfProducts - sumOfValues*sumOfMedians
}

// vote gives the labels of a class that has three voices or more.
func vote(voices []opinion) []int {
	n := len(voices)
	lo, hi := medians(voices)
	var agreements []int
	var weights []uint64
	for _, voice := range voices {
		agreements = append(agreements, agreement(voice.values, lo, hi))
		weights = append(weights, voice.weight)
	}
	slices.Sort(weights)
	sorted := slices.Sorted(slices.Values(agreements))
	isKept := func(a int) bool { return max(a, 3*a) >= sorted[n/2] }
	if n >= 4 && !isKept(sorted[0]) && sorted[0] < sorted[1] {
		aside := slices.Index(agreements, sorted[0])
		lo, hi = medians(slices.Concat(voices[:aside], voices[aside+1:]))
	}

	var kept []opinion
	for k, voice := range voices {
		if !isKept(agreements[k]) {
			continue
		}
		clamped := make([]int, len(voice.values))
		for i, value := range voice.values {
			clamped[i] = clamp(value, lo[i]-5, hi[i]+5)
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

// Raise puts a revision above another, as in "Models" in docs/reference/api.md.
func Raise(revision, above int) int {
	if revision > above {
		return revision
	}
	return (above/1e6+1)*1e6 + revision%1e6
}
