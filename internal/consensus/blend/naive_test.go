package blend

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// This file follows docs/reference/consensus.md step by step, in big integers and with tables made from their formulas.

var naiveS = sync.OnceValue(func() (table [256]int) {
	for i := range table {
		table[i] = int(math.Floor(65535/(1+math.Exp(-float64(i-128)/8)) + 0.5))
	}
	return table
})

func naiveSigmoid(z int) int { return naiveS()[z+128] }

func abs(x int) int { return max(x, -x) }

var naiveCompactTable = sync.OnceValue(func() []int {
	s := naiveS()
	table := make([]int, 1<<16)
	for label := range table {
		best := -128
		for z := -127; z <= 127; z++ {
			if cmp.Or(abs(s[z+128]-label)-abs(s[best+128]-label), abs(z)-abs(best)) < 0 {
				best = z
			}
		}
		table[label] = best
	}
	return table
})

func naiveCompact(label int) int { return naiveCompactTable()[label] }

func naiveCalibrate(z, scale, offset int) int {
	return min(max(int(math.Floor(float64(scale*z+8)/16))+offset, -128), 127)
}

// A weighted is a receipt or a voice, for one class.
type weighted struct {
	weight          *big.Int
	values          []int
	skilled, scored bool
}

func naiveMean(of []weighted, item int) int {
	var numerator, denominator, term big.Int
	for _, x := range of {
		term.SetInt64(int64(naiveSigmoid(x.values[item])))
		numerator.Add(&numerator, term.Mul(&term, x.weight))
		denominator.Add(&denominator, x.weight)
	}
	numerator.Add(&numerator, term.Rsh(&denominator, 1))
	return int(numerator.Div(&numerator, &denominator).Int64())
}

func (w *world) naiveReceipt(u Upload, class int) weighted {
	r := weighted{skilled: u.Quality[class] > 0, scored: u.Calibration != nil && !u.Calibration.ChangesNothing()}
	r.weight = big.NewInt(int64(wire.Positives(u.Positives[class])) * int64(max(u.Quality[class], 1)))
	if w.halfLife != 0 {
		step := 16 * uint64(u.Generation) / uint64(w.halfLife)
		d := big.NewInt(int64(math.Round(64 * math.Exp2(float64(step%16)/16))))
		r.weight.Mul(r.weight, d.Lsh(d, uint(step/16)))
	}
	scale, offset := u.Calibration.Class(class)
	for _, z := range w.valuesOf(u)[class*w.shape.Items:][:w.shape.Items] {
		r.values = append(r.values, naiveCalibrate(int(int8(z)), int(scale), int(offset)))
	}
	return r
}

func (w *world) naiveVoices(uploads []Upload, class int) (receipts, voices []weighted) {
	hospitals := len(slices.DeleteFunc(slices.Clone(uploads), func(u Upload) bool { return u.Pool != 0 }))
	hospitalsVoice := func(i int) string {
		if hospitals > 16 {
			return fmt.Sprint("group ", uploads[i].Group)
		}
		return fmt.Sprint("hospital ", i)
	}
	knowing := map[string]bool{}
	for i, u := range uploads {
		if u.Pool == 0 && wire.Positives(u.Positives[class]) > 1 {
			knowing[hospitalsVoice(i)] = true
		}
	}
	byVoice := map[string][]weighted{}
	skilledVoices := map[string]bool{}
	var clinics []weighted
	for i, u := range uploads {
		r := w.naiveReceipt(u, class)
		if r.weight.Sign() == 0 {
			continue
		}
		name := "all clinics"
		if u.Pool == 0 {
			name = hospitalsVoice(i)
		} else if len(knowing) < 2 {
			name = fmt.Sprint("pool ", u.Pool)
		}
		byVoice[name] = append(byVoice[name], r)
		if r.skilled {
			skilledVoices[name] = true
		}
		if u.Pool != 0 {
			clinics = append(clinics, r)
		}
	}
	if len(skilledVoices) < 3 && w.rule != wire.RuleAudited {
		naiveTrim(clinics)
	}

	skilled := len(skilledVoices)
	for _, members := range byVoice {
		v := weighted{weight: new(big.Int)}
		for _, r := range members {
			v.weight.Add(v.weight, r.weight)
			v.skilled = v.skilled || r.skilled
			v.scored = v.scored || r.scored
		}
		sitsOut := map[wire.Rule]bool{
			wire.RuleOfLevel0:  skilled >= 3,
			wire.RuleUnaudited: skilled >= 3 || skilled > 0 && v.scored && (skilled != 2 || len(byVoice) != 3),
			wire.RuleAudited:   skilled > 0,
		}
		if !v.skilled && sitsOut[w.rule] {
			continue
		}
		receipts = append(receipts, members...)
		for i := range w.shape.Items {
			v.values = append(v.values, naiveCompact(naiveMean(members, i)))
		}
		voices = append(voices, v)
	}
	return receipts, voices
}

// naiveTrim changes the values in place.
func naiveTrim(clinics []weighted) {
	if len(slices.DeleteFunc(slices.Clone(clinics), func(r weighted) bool { return !r.skilled })) < 3 {
		return
	}
	for i := range clinics[0].values {
		var t []int
		for _, r := range clinics {
			t = append(t, r.values[i])
		}
		slices.Sort(t)
		for _, r := range clinics {
			r.values[i] = min(max(r.values[i], t[1]), t[len(t)-2])
		}
	}
}

func naiveMedians(voices []weighted, item int) (lo, hi int) {
	var column []int
	for _, v := range voices {
		column = append(column, v.values[item])
	}
	slices.Sort(column)
	return column[(len(column)-1)/2], column[len(column)/2]
}

func naiveAgreements(voices []weighted, items int) []int {
	agreements := make([]int, len(voices))
	m := make([]int, items)
	for i := range m {
		lo, hi := naiveMedians(voices, i)
		m[i] = lo + hi
	}
	for k, v := range voices {
		var sumOfProducts, sumOfV, sumOfM int
		for i := range items {
			sumOfProducts += v.values[i] * m[i]
			sumOfV += v.values[i]
			sumOfM += m[i]
		}
		agreements[k] = items*sumOfProducts - sumOfV*sumOfM
	}
	return agreements
}

func naiveVote(voices []weighted, items int) (labels []int) {
	n := len(voices)
	a := naiveAgreements(voices, items)
	sorted := slices.Sorted(slices.Values(a))
	isKept := func(agreement int) bool { return max(agreement, 3*agreement) >= sorted[n/2] }
	inMedians := voices
	if n >= 4 && !isKept(sorted[0]) && sorted[0] < sorted[1] {
		aside := slices.Index(a, sorted[0])
		inMedians = slices.Concat(voices[:aside], voices[aside+1:])
	}
	byWeight := slices.SortedFunc(slices.Values(voices), func(a, b weighted) int { return a.weight.Cmp(b.weight) })
	heaviest := new(big.Int).Lsh(byWeight[n/2].weight, 1)

	for i := range items {
		lo, hi := naiveMedians(inMedians, i)
		var kept []weighted
		for k, v := range voices {
			if !isKept(a[k]) {
				continue
			}
			clamped := weighted{weight: v.weight, values: []int{min(max(v.values[i], lo-5), hi+5)}}
			if v.weight.Cmp(heaviest) > 0 {
				clamped.weight = heaviest
			}
			kept = append(kept, clamped)
		}
		labels = append(labels, naiveMean(kept, 0))
	}
	return labels
}

func (w *world) naive(uploads []Upload) *Explanation {
	e := &Explanation{Labels: &Labels{}}
	items := w.shape.Items
	for c := range w.shape.Classes {
		receipts, voices := w.naiveVoices(uploads, c)
		n := len(voices)
		lo := make([]int, items)
		hi := make([]int, items)
		labels := make([]int, items)
		for i := 0; i < items && n > 0; i++ {
			lo[i], hi[i] = naiveMedians(voices, i)
			if n < 3 {
				labels[i] = naiveMean(receipts, i)
			}
		}
		if n >= 3 {
			labels = naiveVote(voices, items)
		}

		e.Voices = append(e.Voices, n)
		e.Labels.Present = append(e.Labels.Present, byte(min(n, 1)))
		for i, label := range labels {
			e.Labels.Exact = binary.LittleEndian.AppendUint16(e.Labels.Exact, uint16(label))
			e.Lower = append(e.Lower, byte(lo[i]))
			e.Upper = append(e.Upper, byte(hi[i]))
		}
	}
	return e
}
