package blend

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestTheWorkedExampleOfTrimming(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 2}, 0)
	clinic := func(pool, positivesCode, quality uint8, values ...int8) Upload {
		u := w.uploadOf(1, signed(values...))
		u.Pool, u.Positives[0], u.Quality[0] = pool, positivesCode, quality
		return u
	}
	uploads := []Upload{clinic(1, 4, 32, -24, 8), clinic(1, 4, 0, -16, 16), clinic(2, 4, 32, 127, -128), clinic(2, 3, 16, -20, 4)}
	if got, want := w.blend(t, uploads), []uint16{6255, 44010}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOneClinicCannotTakeOneOrTwoRegionsOutsideTheRangeOfTheOthers(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(seed, wire.Shape{Classes: 1, Items: 50}, 0)
		var uploads []Upload
		for i := range 3 + w.rand.IntN(10) {
			u := w.uploadOf(1, w.bytes(w.shape.Items, 20))
			u.Pool = uint8(1 + i%int(1+seed%2))
			uploads = append(uploads, u)
		}
		liar := w.uploadOf(1, w.bytes(w.shape.Items, 256))
		liar.Pool, liar.Positives[0] = 1, wire.MaxPositivesCode
		uploads[0] = liar
		for i, label := range w.blend(t, uploads) {
			var honest []int
			for _, u := range uploads[1:] {
				honest = append(honest, naiveSigmoid(int(w.valuesOf(u)[i])))
			}
			if int(label) < slices.Min(honest) || int(label) > slices.Max(honest) {
				t.Fatalf("seed %d, item %d: the label is %d, and the honest clinics say %v", seed, i, label, honest)
			}
		}
	}
}

func TestUnderAnAuditAThinClassFetchesOnlyTheUploadThatChanged(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 5}, 0)
	running := NewRunning(w.shape, w.halfLife, wire.RuleAudited)
	for site := range uint32(3 * fewestKeptMembers) {
		u := w.uploadOf(1, w.bytes(w.shape.Items, 20))
		u.Site, u.Pool = site, uint8(1+site%2)
		w.fetched = 0
		if _, err := running.Advance(nil, []Upload{u}, w.fetch); err != nil || site >= 2*fewestKeptMembers && w.fetched != 1 {
			t.Fatalf("clinic %d cost %d fetches: %v", site, w.fetched, err)
		}
	}
}

// Totals that have been trimmed must not be kept for a version that is not, nor the other way round.
func TestSumsFollowAClassIntoTrimmingAndOutOfIt(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 40}, 4)
	running := NewRunning(w.shape, w.halfLife, w.rule)
	var uploads []Upload
	for site := range uint32(3 * fewestKeptMembers) {
		u := w.unskilled(20+site%3, uint8(1+site%2))
		u.Site, u.Positives = site, []byte{4, 4}
		uploads = append(uploads, u)
	}
	for step := range 200 {
		uploads[w.rand.IntN(4)].Quality[w.rand.IntN(2)] ^= 32
		at := 4 + w.rand.IntN(len(uploads)-4)
		uploads[at] = w.unskilled(20+uint32(step%9), uploads[at].Pool)
		uploads[at].Site = uint32(at)
		got, err := running.Become(uploads, w.fetch)
		requireLabels(t, got, err, w.naive(uploads).Labels)
	}
}

func aurocOf(exact []byte, truth []bool) float64 {
	var wins, pairs float64
	for i, a := range truth {
		for j, b := range truth {
			if a && !b {
				x, y := binary.LittleEndian.Uint16(exact[2*i:]), binary.LittleEndian.Uint16(exact[2*j:])
				pairs++
				if x > y {
					wins++
				} else if x == y {
					wins += 0.5
				}
			}
		}
	}
	return wins / pairs
}

// All are honest. One clinic knows the class, and the others hardly do.
func TestWhatOneClinicKnowsReachesTheLabels(t *testing.T) {
	const items = 2000
	for _, c := range []struct {
		name                     string
		weakSignal               float64
		weakCode, weakQ, expertQ byte
		rule                     wire.Rule
	}{
		{"no validation set and the others declare one case", 0.2, wire.OnePositiveCode, 128, 128, wire.RuleUnaudited},
		{"a validation set and the others have quality 1", 1.2, wire.OnePositiveCode + 1, 1, 128, wire.RuleUnaudited},
		{"an audit and the others declare one case", 0.2, wire.OnePositiveCode, 128, 128, wire.RuleAudited},
	} {
		t.Run(c.name, func(t *testing.T) {
			// With neither scores nor an audit, nothing tells the specialist from a liar. That is a limit (LIAR-10).
			least, most := math.Inf(-1), 0.03
			if c.weakQ == c.expertQ && c.rule != wire.RuleAudited {
				least, most = 0.03, 0.2
			}
			var got []float64
			for _, others := range []int{1, 2, 5} {
				r := rand.New(rand.NewPCG(1, 2))
				truth := make([]bool, items)
				for i := range truth {
					truth[i] = r.Float64() < 0.05
				}
				var uploads []Upload
				var values [][]byte
				add := func(signal float64, code, quality byte) {
					v := make([]byte, items)
					for i := range v {
						x := r.NormFloat64()
						if truth[i] {
							x += signal
						}
						v[i] = byte(int8(8 * (signal*x - signal*signal/2 - 3))) // calibrated
					}
					uploads, values = append(uploads, Upload{Generation: 1, Pool: 1, Positives: []byte{code}, Quality: []byte{quality}}), append(values, v)
				}
				add(2.5, wire.OnePositiveCode+3, c.expertQ)
				for range others {
					add(c.weakSignal, c.weakCode, c.weakQ)
				}
				e, err := Explain(wire.Shape{Classes: 1, Items: items}, 4, c.rule, uploads, values)
				if err != nil {
					t.Fatal(err)
				}
				got = append(got, aurocOf(e.Labels.Exact, truth))
			}
			if words := fmt.Sprintf("%s: AUROC with 1, 2 and 5 others: %.3f", c.name, got); got[0]-got[1] < least || got[0]-got[1] > most {
				t.Errorf("the specialist is not held back by %v to %v: %s", least, most, words)
			} else {
				t.Log(words)
			}
		})
	}
}

// Twelve scored clinics of two regions know a class, and one more lies. Another is honest, and has never been scored.
// It widens the bounds that the lie must keep to. Without an audit that is a limit (LIAR-5).
func TestALieBesideAnUnscoredClinicCostsNoMoreThanItsBound(t *testing.T) {
	const items, signal, prior = 4000, 1.0, -4.0
	auroc := func(lies bool, unscored func(logit, noise float64) float64) float64 {
		r := rand.New(rand.NewPCG(1, 2))
		truth, seen := make([]bool, items), make([]float64, items)
		for i := range truth {
			seen[i] = r.NormFloat64()
			if truth[i] = r.Float64() < 0.02; truth[i] {
				seen[i] += 1.3
			}
		}
		var uploads []Upload
		var values [][]byte
		add := func(pool, quality byte, f func(logit, noise float64) float64) {
			v := make([]byte, items)
			for i := range v {
				v[i] = byte(int8(min(max(8*f(signal*(seen[i]+0.4*r.NormFloat64())-0.6+prior, r.NormFloat64()), -128), 127)))
			}
			uploads = append(uploads, Upload{Generation: 1, Pool: pool, Positives: []byte{4}, Quality: []byte{quality}})
			values = append(values, v)
		}
		honest := func(logit, _ float64) float64 { return logit }
		for i := range 12 {
			add(byte(1+i%2), 32, honest)
		}
		if lies {
			add(1, 32, func(logit, _ float64) float64 { return -100 * (logit - prior - 0.3) })
		} else {
			add(1, 32, honest)
		}
		if unscored != nil {
			add(2, 0, unscored)
		}
		e, err := Explain(wire.Shape{Classes: 1, Items: items}, 4, wire.RuleUnaudited, uploads, values)
		if err != nil {
			t.Fatal(err)
		}
		return aurocOf(e.Labels.Exact, truth)
	}
	for name, unscored := range map[string]func(logit, noise float64) float64{
		"absent":                  nil,
		"trained with pos_weight": func(logit, _ float64) float64 { return logit - prior },
		"untrained":               func(_, noise float64) float64 { return 0.1 * noise },
	} {
		before, after := auroc(false, unscored), auroc(true, unscored)
		t.Logf("the unscored clinic is %s: %.3f without the lie, and %.3f with it", name, before, after)
		if loss := before - after; (loss > 0.03) != (unscored != nil) || loss > 0.15 {
			t.Errorf("the lie costs %.3f beside a clinic that is %s", loss, name)
		}
	}
}

func TestAListFromBeforeTrimmingKeepsItsLabels(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 1}, 0)
	var uploads []Upload
	for site, value := range []int8{-128, -128, 127} {
		u := w.uploadOf(1, signed(value))
		u.Site, u.Pool, u.Positives[0], u.Quality[0] = uint32(site), 1, 4, 32
		uploads = append(uploads, u)
	}
	lowest, highest := naiveSigmoid(-128), naiveSigmoid(127)
	for rule, want := range map[wire.Rule]int{wire.RuleOfLevel0: lowest, wire.RuleBeforeLevels: (2*lowest + highest + 1) / 3} {
		w.rule = rule
		followed, err := NewRunning(w.shape, w.halfLife, rule).Become(uploads, w.fetch)
		if err != nil {
			t.Fatal(err)
		}
		if got := w.blend(t, uploads)[0]; int(got) != want || binary.LittleEndian.Uint16(followed.Exact) != got {
			t.Errorf("rule %d: got %d and %v, want %d", rule, got, followed.Exact, want)
		}
	}
}

// The clinics are replaced several times over, so the tails run out now and then. In the second class all values are equal.
func TestATrimmedClassFetchesLittleMoreThanWhatChanged(t *testing.T) {
	const clinics, steps = 100, 400
	w := newWorld(1, wire.Shape{Classes: 2, Items: 35}, 4)
	upload := func(site int) Upload {
		values := w.bytes(w.shape.Values(), 256)
		clear(values[w.shape.Items:])
		for i := range w.shape.Items {
			values[i] = byte(int8(values[i]) / int8(2+w.versions/clinics)) // the extremes keep leaving
		}
		u := w.uploadOf(20+w.rand.Uint32N(9), values)
		u.Site, u.Pool = uint32(site), uint8(1+site%2)
		return u
	}
	var list []Upload
	for site := range clinics {
		list = append(list, upload(site))
	}
	running := NewTwins(w.shape, w.halfLife, w.rule)
	for range steps {
		site := w.rand.IntN(clinics)
		list[site] = upload(site)
		got, err := running.Become(list, w.fetch)
		requireLabels(t, got, err, w.naive(list).Labels)
	}
	if least := clinics + 2*(steps-1); w.fetched <= least || w.fetched > 2*least {
		t.Errorf("%d payloads were fetched; want more than %d, since the tails should have run out, but at most twice that", w.fetched, least)
	}
}
