package blend

import (
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// A voice is one hospital or a pool of uploads, with what its uploads add up to. Its weights and totals are divided by 2^base.
//
// A vote needs only a voice's values. Totals are eight times as large, so a voice has them only if its uploads come in
// several batches, if a class takes their mean or is trimmed, or if uploads are to be subtracted from it later.
type voice struct {
	shape   wire.Shape
	classes classSet // those that it speaks for; in the others its weight is 0
	base    uint32   // no upload of the voice has fewer doublings in its decay
	weights []uint64 // W, by class
	// uploads is how many it was started for. Only a voice with totals can come to have others.
	uploads int

	// values is v, biased and class-major. Those of a class are worked out from its totals only when there is a vote.
	values        []byte
	valuesAreTrue classSet

	// totals is the numerator of the weighted mean, or nil.
	totals *totals
}

// totals have a row for each class that their voice speaks for.
type totals struct {
	rows   [][]uint64 // by class
	memory []uint64
}

// Pooled memory was lately in use, and so is likely to be in the processor's cache.
var (
	reusableVoices = sync.Pool{New: func() any { return new(voice) }}
	reusableTotals = sync.Pool{New: func() any { return new(totals) }}
)

func newVoice(shape wire.Shape, classes classSet, base uint32, uploads int) *voice {
	v := reusableVoices.Get().(*voice)
	if v.shape != shape {
		*v = voice{shape: shape, weights: make([]uint64, shape.Classes), values: make([]byte, shape.Values()), valuesAreTrue: make(classSet, shape.Classes)}
	}
	clear(v.weights)
	clear(v.valuesAreTrue)
	v.classes = append(v.classes[:0], classes...)
	v.base = base
	v.uploads = uploads
	return v
}

// addTotals is for a voice that is still empty.
func (v *voice) addTotals() {
	v.takeTotals()
	clear(v.totals.memory)
	clear(v.values) // or a class that has no vote would keep the values of another voice
}

// takeTotals gives the voice totals that may hold anything.
func (v *voice) takeTotals() {
	const perCacheLine = 8
	stride := roundUp(v.shape.Items, perCacheLine)
	t := reusableTotals.Get().(*totals)
	if size := stride * v.classes.count(); len(t.memory) != size {
		t.memory = make([]uint64, size)
	}
	t.rows = resize(t.rows, v.shape.Classes)
	clear(t.rows)
	rest := t.memory
	for c, speaks := range v.classes {
		if speaks {
			t.rows[c], rest = rest[:v.shape.Items], rest[stride:]
		}
	}
	v.totals = t
}

func (v *voice) releaseTotals() {
	if v.pooled() {
		reusableTotals.Put(v.totals)
		v.totals = nil
	}
}

func (v *voice) release() {
	v.releaseTotals()
	reusableVoices.Put(v)
}

// pooled says whether it has totals.
func (v *voice) pooled() bool { return v.totals != nil }

func (v *voice) bytes() int64 {
	bytes := 8*len(v.weights) + len(v.values)
	if v.pooled() {
		bytes += 8 * len(v.totals.memory)
	} else if v.uploads > 1 && !slices.Contains(v.valuesAreTrue, true) { // its uploads may come one by one
		bytes += 8 * v.shape.Items * v.classes.count()
	}
	return int64(bytes)
}

func (v *voice) row(class int) []byte { return v.values[class*v.shape.Items:][:v.shape.Items] }

// mix adds or subtracts some uploads, class by class, so that each total comes from memory once for all of them.
// With settle, it also works out the values while the totals are at hand.
func (v *voice) mix(parts []part, settle bool, halfLife uint32, s *scratch) {
	if !v.pooled() && len(parts) != v.uploads {
		v.addTotals()
	}
	s.decays = resize(s.decays, len(parts))
	for i := range parts {
		s.decays[i] = parts[i].record.decay(halfLife, v.base)
	}
	s.terms = resize(s.terms, len(parts))
	for c, speaks := range v.classes {
		var coming, leaving []term
		if speaks {
			coming, leaving = v.weigh(c, parts, s)
		}
		if !v.pooled() {
			v.setValues(c, coming, s)
			continue
		}
		if len(coming) > 0 {
			addUploads(v.totals.rows[c], coming, add, s.values)
			v.valuesAreTrue[c] = false
		}
		if len(leaving) > 0 {
			addUploads(v.totals.rows[c], leaving, subtract, s.values)
			v.valuesAreTrue[c] = false
		}
		if settle && speaks && !v.valuesAreTrue[c] && v.weights[c] != 0 {
			v.settle(c, v.totals.rows[c], s)
		}
	}
}

// weigh changes the weight of a class by that of some parts, and gives the terms of those that do not abstain from it.
func (v *voice) weigh(class int, parts []part, s *scratch) (coming, leaving []term) {
	classes, items := v.shape.Classes, v.shape.Items
	terms, decays := s.terms[:len(parts)], s.decays[:len(parts)]
	front, back := 0, len(terms)
	weight := v.weights[class]
	for i := range parts {
		p := &parts[i]
		own := p.record.weight(class, classes, decays[i])
		if own == 0 {
			continue
		}
		var t *term
		if p.leaves {
			back--
			t = &terms[back]
			weight -= own
		} else {
			t = &terms[front]
			front++
			weight += own
		}
		t.values = p.values[class*items:][:items]
		t.weight = own
		t.scale, t.offset = p.record.calibration(class, classes)
	}
	v.weights[class] = weight
	return terms[:front], terms[back:]
}

// setValues is for a voice with no totals. It is given all the uploads that answer the class.
func (v *voice) setValues(class int, terms []term, s *scratch) {
	switch len(terms) {
	case 0:
		clear(v.row(class)) // or it would keep the values of another voice
	case 1:
		calibrate(s.values, terms[0].values, uint8(terms[0].scale), int8(terms[0].offset))
		makeCanonical(v.row(class), s.values)
	default:
		addUploads(s.totals, terms, overwrite, s.values)
		v.settle(class, s.totals, s)
	}
	v.valuesAreTrue[class] = true
}

// settle works out the values of a class from its totals.
func (v *voice) settle(class int, totals []uint64, s *scratch) {
	divide(s.labels, totals, v.weights[class])
	compact(v.row(class), s.labels)
	v.valuesAreTrue[class] = true
}

// rebase changes the power of two that is divided out. It is exact, since no upload of the voice is below the new base.
func (v *voice) rebase(base uint32) {
	if base == v.base {
		return
	}
	right := max(base, v.base) - v.base
	left := max(base, v.base) - base
	shift := func(row []uint64) {
		for i := range row {
			row[i] = row[i] >> right << left
		}
	}
	shift(v.weights)
	if v.pooled() {
		shift(v.totals.memory)
	}
	v.base = base
}
