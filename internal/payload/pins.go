package payload

import (
	"encoding/binary"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// A Firmness says how long a pin holds.
type Firmness uint8

const (
	// Firm pins hold whatever that costs. They are for the administrator.
	Firm Firmness = iota
	// WhileRoom pins are ignored while the disk is short of room for uploads, so that their holder cannot stop those.
	WhileRoom
)

// pin is the start of a digest, since a backup pins millions. Should two share one, both are kept.
type pin struct {
	part byte
	key  uint32
}

// pinOf puts the firmness in the key's lowest bit.
func pinOf(d *wire.Digest, f Firmness) pin {
	return pin{d[0], binary.LittleEndian.Uint32(d[1:])<<1 | uint32(f)}
}

// pinned needs the lock of d's part.
func (s *Store) pinned(p *part, d *wire.Digest) bool {
	if p.pins[pinOf(d, Firm).key] > 0 {
		return true
	}
	return p.pins[pinOf(d, WhileRoom).key] > 0 && !s.space.tight() && !s.space.latelyFull()
}

// Pin keeps payloads, those that arrive later too, until unpin is called.
func (s *Store) Pin(ds []wire.Digest, f Firmness) (unpin func()) {
	pins := make([]pin, len(ds))
	for i := range ds {
		pins[i] = pinOf(&ds[i], f)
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
