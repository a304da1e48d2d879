package payload

import (
	"encoding/binary"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// pin is the start of a digest, since a backup pins millions. Should two share one, both are kept.
type pin uint64

func pinOf(d *wire.Digest) pin { return pin(binary.LittleEndian.Uint64(d[:])) }

// Pin keeps payloads, those that arrive later too, until unpin is called.
func (s *Store) Pin(ds []wire.Digest) (unpin func()) {
	pins := make([]pin, len(ds))
	for i := range ds {
		pins[i] = pinOf(&ds[i])
	}
	s.table.changePins(pins, +1)
	return sync.OnceFunc(func() { s.table.changePins(pins, -1) })
}

func (t *table) changePins(pins []pin, by int) {
	for _, k := range pins {
		p := &t.parts[byte(k)] // the digest's first byte
		p.mu.Lock()
		if p.pins == nil {
			p.pins = map[pin]int{}
		}
		if p.pins[k] += by; p.pins[k] == 0 {
			delete(p.pins, k)
		}
		if len(p.pins) == 0 {
			p.pins = nil // maps do not shrink
		}
		p.mu.Unlock()
	}
}
