package payload

import (
	"encoding/binary"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// pin is the start of a digest, since a backup pins millions. Should two share one, both are kept.
type pin struct {
	part byte
	key  uint32
}

func pinOf(d *wire.Digest) pin { return pin{d[0], binary.LittleEndian.Uint32(d[1:])} }

func (p *part) pinned(d *wire.Digest) bool { return p.pins[pinOf(d).key] > 0 }

// Pin keeps payloads, those that arrive later too, until unpin is called.
func (s *Store) Pin(ds []wire.Digest) (unpin func()) {
	pins := make([]pin, len(ds))
	for i := range ds {
		pins[i] = pinOf(&ds[i])
	}
	s.table.changePins(pins, +1)
	return sync.OnceFunc(func() { s.table.changePins(pins, -1) })
}

func (t *table) changePins(pins []pin, by int32) {
	for _, k := range pins {
		p := &t.parts[k.part]
		p.mu.Lock()
		if p.pins == nil {
			p.pins = map[uint32]int32{}
		}
		if p.pins[k.key] += by; p.pins[k.key] == 0 {
			delete(p.pins, k.key)
		}
		if len(p.pins) == 0 {
			p.pins = nil // maps do not shrink
		}
		p.mu.Unlock()
	}
}
