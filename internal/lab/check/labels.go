package check

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/lab/history"
	"github.com/lanternway/logitx/internal/wire"
)

// The tables of docs/consensus.md, from their formulas. A test compares them with the printed ones.
var (
	// sigmoid is S, indexed by the value's byte.
	sigmoid = func() (s [256]uint64) {
		for b := range s {
			s[b] = uint64(math.Floor(65535/(1+math.Exp(-float64(int8(b))/8)) + 0.5))
		}
		return s
	}()
	decay = func() (d [16]uint64) {
		for k := range d {
			d[k] = uint64(math.Round(64 * math.Exp2(float64(k)/16)))
		}
		return d
	}()
)

// compact maps a label to the value that stands for it. Trying values in the order 0, -1, 1, -2, ... settles ties as documented.
var compact = sync.OnceValue(func() *[1 << 16]byte {
	var table [1 << 16]byte
	for label := range table {
		distance := func(z byte) int { return max(int(sigmoid[z])-label, label-int(sigmoid[z])) }
		for n := 1; n <= 128; n++ {
			for _, z := range [...]byte{byte(-n), byte(n)} {
				if distance(z) < distance(table[label]) {
					table[label] = z
				}
			}
		}
	}
	return &table
})

// maxDoublings is how far apart the decays of one version can be, as powers of two.
const maxDoublings = 8

// blender keeps the sums of one list, and moves to another by adding and taking away the difference.
type blender struct {
	members []*upload
	// sums (N) and weights (W) have 2^doublings divided out.
	sums, weights []uint64
	doublings     uint64
	positives     []byte
	present       []byte
	labels        []byte
}

// checkLabels recomputes a version's labels from the values that were sent, and compares every read of them.
func (s *shard) checkLabels(v *version, b *blender, listed []*upload, known bool) {
	var want [wire.CompactLabels + 1]*history.Read
	for i := range v.reads {
		switch r := &v.reads[i]; {
		case r.Form == wire.NoLabels:
		case want[r.Form] == nil:
			want[r.Form] = r
		case want[r.Form].Labels != r.Labels:
			s.violate(ruleOneMeaning, "version %d had one set of labels %v and another %v", v.number, when(want[r.Form].Call), when(r.Call))
		}
	}
	if want[wire.ExactLabels] == nil && want[wire.CompactLabels] == nil {
		return
	}
	if !known || slices.ContainsFunc(listed, func(u *upload) bool { return u.doubtful }) || !s.moveTo(b, v, listed) {
		s.VersionsUnchecked++
		return
	}
	s.VersionsChecked++
	for form, r := range want {
		if r != nil && r.Labels != b.hash(s.shape, wire.LabelForm(form)) {
			s.violate(ruleLabels, "the %v labels of version %d %v do not follow from the %d uploads that it lists", r.Form, v.number, when(r.Call), len(listed))
		}
	}
}

// decayOf splits a model's decay into a factor from the table and a power of two.
func (c *run) decayOf(generation uint32) (factor, doublings uint64) {
	if c.halfLife == 0 {
		return 1, 0
	}
	step := 16 * uint64(generation) / c.halfLife
	return decay[step%16], step / 16
}

// moveTo makes b hold the sums of listed. It fails only for a list that spans more than the bound, which breaks another rule.
func (s *shard) moveTo(b *blender, v *version, listed []*upload) bool {
	least, most, staying := uint64(math.MaxUint64), uint64(0), 0
	for _, u := range listed {
		_, doublings := s.decayOf(u.Generation)
		least, most = min(least, doublings), max(most, doublings)
	}
	if most > least && most-least > maxDoublings {
		return false
	}
	if b.sums == nil {
		b.sums, b.weights, b.positives = make([]uint64, s.shape.Values()), make([]uint64, s.shape.Classes), make([]byte, s.shape.Classes)
	}
	for _, u := range listed {
		if u.blendMark != nil {
			u.blendMark = v
			staying++
		}
	}
	afresh := len(b.members)-staying >= staying
	for _, u := range b.members {
		if afresh {
			u.blendMark = nil
		} else if u.blendMark != v {
			u.blendMark = nil
			s.accumulate(b, u, true)
		}
	}
	for _, sums := range [...][]uint64{b.sums, b.weights} {
		switch {
		case afresh:
			clear(sums)
		case least != b.doublings:
			// Exact: every weight still in the sums has at least the larger of the two powers as a factor.
			up, down := max(b.doublings, least)-least, max(b.doublings, least)-b.doublings
			for i := range sums {
				sums[i] = sums[i] << up >> down
			}
		}
	}
	b.doublings, b.members = least, append(b.members[:0], listed...)
	for _, u := range listed {
		if u.blendMark == nil {
			u.blendMark = v
			s.accumulate(b, u, false)
		}
	}
	return true
}

func (s *shard) accumulate(b *blender, u *upload, subtract bool) {
	s.content = history.Content(s.content, s.Seed, s.shape, u.Upload)
	s.cappedPositives(b.positives, u.Upload)
	factor, doublings := s.decayOf(u.Generation)
	values, items := wire.Content(s.content).Values(s.shape.Classes), s.shape.Items
	for c, code := range b.positives {
		if code == 0 {
			continue
		}
		w := uint64(1) << (code - 1) * fullQuality * factor << (doublings - b.doublings)
		if subtract {
			w = -w
		}
		b.weights[c] += w
		sums := b.sums[c*items:][:items]
		for i, z := range values[c*items:][:items] {
			sums[i] += w * sigmoid[z]
		}
	}
}

// hash is what a record holds for the labels of these sums.
func (b *blender) hash(shape wire.Shape, form wire.LabelForm) uint64 {
	b.present, b.labels = b.present[:0], b.labels[:0]
	for c, w := range b.weights {
		b.present = append(b.present, byte(min(w, 1)))
		for _, n := range b.sums[c*shape.Items:][:shape.Items] {
			label := (n + w/2) / max(w, 1)
			if form == wire.CompactLabels {
				b.labels = append(b.labels, compact()[label])
			} else {
				b.labels = binary.LittleEndian.AppendUint16(b.labels, uint16(label))
			}
		}
	}
	return history.HashLabels(b.present, b.labels)
}
