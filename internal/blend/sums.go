package blend

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// The limits under which the sums fit 64 bits.
const (
	maxVoices    = 1 << 16
	maxDoublings = 8
	maxQuality   = 128
)

// A sign multiplies a weight. Sums wrap, so subtracting is adding the negated weight.
type sign uint64

const (
	add      sign = 1
	subtract sign = math.MaxUint64
)

// sums are N and W of the consensus rule for some set of voices, both divided by 2^base.
type sums struct {
	shape    wire.Shape
	halfLife uint32
	base     uint32   // no voice in the set has fewer doublings
	weights  []uint64 // W, by class
	totals   []uint64 // N, class-major
}

// spareSums has those that were lately in use, and so are likely to be in the processor's cache.
var spareSums sync.Pool

func newSums(shape wire.Shape, halfLife, base uint32) *sums {
	if s, ok := spareSums.Get().(*sums); ok && s.shape == shape {
		clear(s.weights)
		clear(s.totals)
		s.halfLife, s.base = halfLife, base
		return s
	}
	return &sums{shape: shape, halfLife: halfLife, base: base, weights: make([]uint64, shape.Classes), totals: make([]uint64, shape.Values())}
}

// decay returns a generation's decay as factor * 2^doublings.
func decay(generation, halfLife uint32) (factor, doublings uint32) {
	if halfLife == 0 {
		return 1, 0
	}
	step := 16 * uint64(generation) / uint64(halfLife)
	return decayTable[step%16], uint32(step / 16)
}

// check refuses voices whose sums could overflow, and returns the fewest doublings among them.
func check(shape wire.Shape, halfLife uint32, voices []Voice) (base uint32, err error) {
	if len(voices) > maxVoices {
		return 0, fmt.Errorf("blending %d voices: the limit is %d", len(voices), maxVoices)
	}
	if len(voices) == 0 {
		return 0, nil
	}
	oldest, newest := uint32(math.MaxUint32), uint32(0)
	for i := range voices {
		v := &voices[i]
		if len(v.Positives) != shape.Classes || len(v.Quality) != shape.Classes {
			return 0, fmt.Errorf("blending the upload of version %d: its weights are not for %d classes", v.Version, shape.Classes)
		}
		oldest, newest = min(oldest, v.Generation), max(newest, v.Generation)
	}
	_, base = decay(oldest, halfLife)
	if _, top := decay(newest, halfLife); top-base > maxDoublings {
		return 0, fmt.Errorf("blending generations %d to %d: more than %d half-lives of %d apart", oldest, newest, maxDoublings, halfLife)
	}
	return base, nil
}

// mix adds or subtracts voices. After an error the sums are of no use.
func (s *sums) mix(voices []Voice, sign sign, fetch Fetch) error {
	if len(voices) == 0 {
		return nil
	}
	digests := make([]wire.Digest, len(voices))
	for i := range voices {
		digests[i] = voices[i].Digest
	}
	var bad error
	mixed := 0
	err := fetch(digests, func(i int, content wire.Content) {
		if err := s.mixOne(&voices[i], sign, content); err != nil {
			bad = fmt.Errorf("blending the upload of version %d: %w", voices[i].Version, err)
		}
		mixed++
	})
	switch {
	case err != nil:
		return fmt.Errorf("fetching uploads to blend: %w", err)
	case mixed != len(voices):
		return fmt.Errorf("fetching uploads to blend: got %d of %d", mixed, len(voices))
	}
	return bad
}

func (s *sums) mixOne(v *Voice, sign sign, content wire.Content) error {
	if len(content) != s.shape.ContentBytes() {
		return fmt.Errorf("it has %d bytes, not %d", len(content), s.shape.ContentBytes())
	}
	factor, doublings := decay(v.Generation, s.halfLife)
	factor <<= doublings - s.base
	values, items := content.Values(s.shape.Classes), s.shape.Items
	for c, code := range v.Positives {
		if code > wire.MaxPositivesCode || v.Quality[c] > maxQuality {
			return fmt.Errorf("positives code %d or quality weight %d is out of range", code, v.Quality[c])
		}
		weight := uint64(wire.Positives(code)*uint32(v.Quality[c])*factor) * uint64(sign)
		if weight != 0 {
			s.weights[c] += weight
			accumulate(s.totals[c*items:][:items], values[c*items:][:items], weight)
		}
	}
	return nil
}

// rebase changes the power of two that is divided out. It is exact, since no voice in the set is below base.
func (s *sums) rebase(base uint32) {
	if base == s.base {
		return
	}
	right, left := max(base, s.base)-s.base, max(base, s.base)-base
	for _, row := range [][]uint64{s.weights, s.totals} {
		for i := range row {
			row[i] = row[i] >> right << left
		}
	}
	s.base = base
}

func (s *sums) labels() *Labels {
	items := s.shape.Items
	l := &Labels{Present: make([]byte, s.shape.Classes), Exact: make([]byte, 2*len(s.totals))}
	for c, weight := range s.weights {
		if weight == 0 {
			continue
		}
		l.Present[c] = 1
		out := l.Exact[2*c*items:][:2*items]
		for i, total := range s.totals[c*items:][:items] {
			binary.LittleEndian.PutUint16(out[2*i:], uint16((total+weight/2)/weight))
		}
	}
	return l
}
