package blend

import (
	"bytes"
	"unsafe"

	"github.com/lanternway/logitx/internal/wire"
)

// kept is a copy of a list of voices. The cache has one for each live upload, so it is small and has no pointers.
type kept struct {
	classes int
	heads   []head
	weights []byte // of each voice: its Positives, then its Quality
}

type head struct {
	version    uint64
	digest     wire.Digest
	generation uint32
}

func (k *kept) set(voices []Voice, classes int) {
	if n := len(voices); cap(k.heads) < n || k.classes != classes {
		room := n + n/16 + 4
		*k = kept{classes, make([]head, room), make([]byte, 2*classes*room)}
	}
	k.heads, k.weights = k.heads[:0], k.weights[:0]
	for i := range voices {
		v := &voices[i]
		k.heads = append(k.heads, head{v.Version, v.Digest, v.Generation})
		k.weights = append(append(k.weights, v.Positives...), v.Quality...)
	}
}

func (k *kept) weightsOf(i int) (positives, quality []byte) {
	w := k.weights[2*k.classes*i:][:2*k.classes]
	return w[:k.classes], w[k.classes:]
}

// voice is good until the next set.
func (k *kept) voice(i int) Voice {
	h := &k.heads[i]
	positives, quality := k.weightsOf(i)
	return Voice{Version: h.version, Digest: h.digest, Generation: h.generation, Positives: positives, Quality: quality}
}

func (k *kept) same(i int, v *Voice) bool {
	h := &k.heads[i]
	positives, quality := k.weightsOf(i)
	return h.version == v.Version && h.digest == v.Digest && h.generation == v.Generation &&
		bytes.Equal(positives, v.Positives) && bytes.Equal(quality, v.Quality)
}

func (k *kept) bytes() int { return cap(k.heads)*int(unsafe.Sizeof(head{})) + cap(k.weights) }
