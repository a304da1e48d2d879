package history

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/logitx/internal/wire"
)

var le = binary.LittleEndian

// stream is the wyrand generator: one multiplication for eight bytes.
type stream uint64

func (s *stream) next() uint64 {
	*s += 0xa0761d6478bd642f
	hi, lo := bits.Mul64(uint64(*s), uint64(*s)^0xe7037ed1a0b428db)
	return hi ^ lo
}

func newStream(keys ...uint64) stream {
	var s stream
	for _, key := range keys {
		s ^= stream(key)
		s = stream(s.next())
	}
	return s
}

// Content derives an upload's content into buf, which it grows if need be. The values differ for every seed,
// identity and flaw, so a record need not hold them.
func (h *Header) Content(buf []byte, u Upload) wire.Content {
	shape := h.ShapeOf(u.Site)
	c := h.newContent(buf, shape, u)
	values := c.Values(shape.Classes)
	if h.Realistic {
		h.predict(values, shape, u)
		return c
	}
	s := h.streamOf(u)
	for ; len(values) >= 8; values = values[8:] {
		le.PutUint64(values, s.next())
	}
	var tail [8]byte
	le.PutUint64(tail[:], s.next())
	copy(values, tail[:])
	return c
}

// newContent fills in all but the values.
func (h *Header) newContent(buf []byte, shape wire.Shape, u Upload) wire.Content {
	c := wire.Content(slices.Grow(buf[:0], shape.ContentBytes())[:shape.ContentBytes()])
	le.PutUint32(c, u.Generation)
	h.Positives(c.Positives(shape.Classes), u.Site, u.Revision)
	return c
}

func (h *Header) streamOf(u Upload) stream {
	return newStream(h.Seed, uint64(u.Site), u.Revision, uint64(u.Shard), uint64(u.Flaw))
}

// Positives derives the positives codes of a model. It abstains from one class in twelve, unless it is a realistic
// hospital's, which declares nothing instead.
func (h *Header) Positives(codes []byte, site uint32, revision uint64) {
	s := newStream(h.Seed, uint64(site), revision)
	answersAll := h.Realistic && h.Sites[site].Hospital
	for c := range codes {
		codes[c] = byte(s.next() % (wire.MaxPositivesCode + 1))
		if codes[c] == 0 && answersAll {
			codes[c] = wire.UndeclaredPositives
		}
	}
	if h.LaterClasses > 0 {
		clear(codes[h.ShapeOf(site).Classes:])
	}
}

// ShortDigest is the part of a digest that a record keeps.
func ShortDigest(d wire.Digest) uint64 { return binary.BigEndian.Uint64(d[:]) }

// HashLabels stands for a version's labels in a record. Compact labels are hashed unpacked.
func HashLabels(present, labels []byte) uint64 {
	var h xxhash.Digest
	h.Reset()
	_, _ = h.Write(present) // cannot fail
	_, _ = h.Write(labels)
	return h.Sum64()
}
