// Package blend turns the uploads of a version into its soft labels, by the rule in docs/consensus.md.
// All arithmetic is on exact integers, so the labels are the same bytes however they were reached.
package blend

import (
	"encoding/binary"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// Voice is one live upload, with the weights that were fixed when its receipt was issued.
type Voice struct {
	// Version is unique among the voices that a shard ever has.
	Version    uint64
	Digest     wire.Digest
	Generation uint32
	// Positives has a code, and Quality a weight, for each class.
	Positives, Quality []byte
}

// Fetch calls use once for each digest, serially and in any order. The content is valid only during use.
type Fetch func(ds []wire.Digest, use func(i int, content wire.Content)) error

// Labels are a version's soft labels. They are shared between readers: do not change them.
type Labels struct {
	// Present has a byte for each class: 1, or 0 if no voice has weight for it.
	Present []byte
	// Exact has a little-endian uint16 for each label, class-major.
	Exact []byte

	once    sync.Once
	compact []byte
}

// Compact returns the compact labels as packed values.
func (l *Labels) Compact() []byte {
	l.once.Do(func() {
		table, values := nearest(), make([]byte, len(l.Exact)/2)
		for i := range values {
			values[i] = table[binary.LittleEndian.Uint16(l.Exact[2*i:])]
		}
		l.compact = wire.AppendPacked(nil, values, len(l.Present))
	})
	return l.compact
}

// Blend computes a version's labels from nothing.
func Blend(shape wire.Shape, halfLife uint32, voices []Voice, fetch Fetch) (*Labels, error) {
	base, err := check(shape, halfLife, voices)
	if err != nil {
		return nil, err
	}
	s := newSums(shape, halfLife, base)
	defer spareSums.Put(s)
	if err := s.mix(voices, add, fetch); err != nil {
		return nil, err
	}
	return s.labels(), nil
}
