package wire

import (
	"crypto/subtle"
	"sync"

	"github.com/lanternway/logitx/internal/base/multisha"
)

// A lineHasher collects lines of a list with their places, since hashing many at once takes a third of the time.
type lineHasher struct {
	memory   []byte
	messages [][]byte
}

var lineHashes = sync.Pool{New: func() any { return new(lineHasher) }}

const placeBytes = 4

// add copies the line.
func (h *lineHasher) add(place uint32, line []byte) {
	start := len(h.memory)
	h.memory = append(le.AppendUint32(h.memory, place), line...)
	h.messages = append(h.messages, h.memory[start:])
}

// withhold changes each line to the form that other participants see.
func (h *lineHasher) withhold() {
	for _, message := range h.messages {
		new(Participant).withhold(message[placeBytes:])
	}
}

// toggleIn puts the lines into the digest of a list, or takes out those that were in it.
func (h *lineHasher) toggleIn(d *Digest) {
	hashes := multisha.Sum(h.messages)
	for i := range hashes {
		subtle.XORBytes(d[:], d[:], hashes[i][:])
	}
}

func (h *lineHasher) reset() {
	h.memory = h.memory[:0]
	h.messages = h.messages[:0]
}
