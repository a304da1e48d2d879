package blend

import (
	"math"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// A sign multiplies a weight. Sums wrap, so subtracting is adding the negated weight.
type sign uint64

const (
	add      sign = 1
	subtract sign = math.MaxUint64
)

// A voice is one hospital or a pool of uploads, with what its uploads add up to. Its weights and totals are divided by 2^base.
//
// A voice of one upload needs only its values. A pool also has totals, from which uploads can be subtracted again,
// so a pool that is kept from one version to the next has to fetch only the uploads that came and went.
type voice struct {
	shape   wire.Shape
	classes classSet // those that it speaks for; in the others its weight is 0
	base    uint32   // no upload of the voice has fewer doublings in its decay
	weights []uint64 // W, by class

	// values is v, biased and class-major. A pool's are worked out from its totals only when there is a vote.
	values        []byte
	valuesAreTrue bool

	// totals is the numerator of the weighted mean, class-major. It is empty for a voice of one upload.
	totals []uint64
}

// Spare voices were lately in use, and so are likely to be in the processor's cache. Pools are nine times the size of the rest.
var spareSingles, sparePools sync.Pool

func newVoice(shape wire.Shape, classes classSet, base uint32, pooled bool) *voice {
	spares := &spareSingles
	if pooled {
		spares = &sparePools
	}
	v, ok := spares.Get().(*voice)
	if !ok || v.shape != shape {
		v = &voice{shape: shape, weights: make([]uint64, shape.Classes), values: make([]byte, shape.Values())}
		if pooled {
			v.totals = make([]uint64, shape.Values())
		}
	}
	clear(v.weights)
	clear(v.totals)
	clear(v.values) // or a class from which its upload abstains would keep the values of another
	v.classes = append(v.classes[:0], classes...)
	v.base = base
	v.valuesAreTrue = false
	return v
}

func (v *voice) release() {
	if v.pooled() {
		sparePools.Put(v)
	} else {
		spareSingles.Put(v)
	}
}

func (v *voice) pooled() bool { return len(v.totals) != 0 }

func (v *voice) bytes() int64 {
	return int64(8*len(v.weights) + len(v.values) + 8*len(v.totals))
}

// weightOf is the weight in a class of one of the voice's uploads.
func (v *voice) weightOf(r record, class int, halfLife uint32) uint64 {
	factor, doublings := decay(r.generation(), halfLife)
	return uint64(wire.Positives(r.positives()[class])) * uint64(max(r.quality()[class], 1)) * uint64(factor) << (doublings - v.base)
}

// mix adds or subtracts one upload. Scratch has room for the items of one class.
func (v *voice) mix(r record, values []byte, sign sign, halfLife uint32, scratch []byte) {
	scales := r.scales()
	offsets := r.offsets()
	items := v.shape.Items
	for c, code := range r.positives() {
		if code == 0 || !v.classes[c] {
			continue
		}
		weight := v.weightOf(r, c, halfLife) * uint64(sign)
		v.weights[c] += weight
		calibrate(scratch, values[c*items:][:items], scales[c], int8(offsets[c]))
		if v.pooled() {
			accumulate(v.totals[c*items:][:items], scratch, weight)
		} else {
			translate(v.values[c*items:][:items], scratch, canonical())
		}
	}
	v.valuesAreTrue = !v.pooled()
}

// settle works out a pool's values, unless its totals are unchanged. Scratch has room for the labels of one class.
func (v *voice) settle(scratch []byte) {
	if v.valuesAreTrue {
		return
	}
	items := v.shape.Items
	for c, weight := range v.weights {
		if weight != 0 {
			divide(scratch, v.totals[c*items:][:items], weight)
			compact(v.values[c*items:][:items], scratch)
		}
	}
	v.valuesAreTrue = true
}

// rebase changes the power of two that is divided out. It is exact, since no upload of the voice is below the new base.
func (v *voice) rebase(base uint32) {
	if base == v.base {
		return
	}
	right := max(base, v.base) - v.base
	left := max(base, v.base) - base
	for _, row := range [][]uint64{v.weights, v.totals} {
		for i := range row {
			row[i] = row[i] >> right << left
		}
	}
	v.base = base
}
