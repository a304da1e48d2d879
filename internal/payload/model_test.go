package payload

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

// modelled is what the store has promised about one payload.
type modelled struct {
	Item
	promised    bool   // it must be readable
	stamp, keep uint64 // only the first survives a crash
	references  int
	unpins      []func()
}

type model struct {
	*testing.T
	rand          *rand.Rand
	fs            *vfs.MemFS
	store         *Store
	payloads      []*modelled
	clock, cutoff uint64
}

func (m *model) step() {
	p := m.payloads[m.rand.IntN(len(m.payloads))]
	switch n := m.rand.IntN(100); {
	case n < 12:
		m.put()
	case n < 40 && (p.promised || n < 14):
		m.store.Hold(p.Digest, p.Group, 1)
		p.references++
	case n >= 40 && n < 80 && p.references > 0:
		keep := m.clock + m.rand.Uint64N(100_000)
		m.store.Release(p.Digest, keep)
		if p.references--; p.promised {
			p.keep = max(p.keep, keep)
		}
	case n >= 80 && n < 84 && len(p.unpins) > 0:
		p.unpins[0]()
		p.unpins = p.unpins[1:]
	case n == 84:
		p.unpins = append(p.unpins, m.store.Pin([]wire.Digest{p.Digest}, Firm))
	case n >= 85 && n < 95:
		m.clock += m.rand.Uint64N(40_000)
		m.collect(m.clock - 10_000)
	case n == 95:
		m.recount()
	case n == 96:
		m.crash()
	}
	for _, p := range m.payloads {
		p.promised = p.promised && (p.references > 0 || len(p.unpins) > 0 || p.keep >= m.cutoff)
	}
}

func (m *model) put() {
	// A stamp may be late, or far ahead of a node that lags.
	stamp := m.clock - 20_000 + m.rand.Uint64N(200_000)
	var items []Item
	for range 1 + m.rand.IntN(12) {
		p := m.payloads[m.rand.IntN(len(m.payloads))]
		if !p.promised {
			p.stamp, p.keep = 0, 0
		}
		p.promised, p.stamp, p.keep = true, max(p.stamp, stamp), max(p.keep, stamp)
		items = append(items, p.Item)
	}
	must(m, m.store.Put(items, stamp))
}

func (m *model) collect(cutoff uint64) {
	m.cutoff = cutoff
	m.store.Collect(cutoff)
	m.store.settle()
}

func (m *model) recount() {
	keep := m.clock - 20_000 + m.rand.Uint64N(40_000)
	m.store.Recount(keep, func(hold func(wire.Digest, uint32, uint64)) {
		for _, p := range m.payloads {
			if p.references = m.rand.IntN(1 + p.references); p.promised {
				p.keep = max(p.keep, keep)
			}
			for range p.references {
				hold(p.Digest, p.Group, 1)
			}
		}
	})
}

func (m *model) crash() {
	m.fs = crash(m.fs, 50*m.rand.IntN(3), m.rand.Uint64())
	must(m, m.store.Close())
	m.store = openStill(m, m.fs)
	for _, p := range m.payloads {
		p.keep, p.unpins = p.stamp, nil
	}
	m.recount()
}

func (m *model) check() {
	var missing int
	var liveBytes int64
	for i, p := range m.payloads {
		switch present := has(m, m.store, p.Item); {
		case p.promised && !present:
			m.Fatalf("payload %d is gone: %d references, kept until %d, cutoff %d", i, p.references, p.keep, m.cutoff)
		case p.references > 0 && present:
			liveBytes += int64(headerBytes + len(p.Data))
		case p.references > 0:
			missing++
		}
	}
	if stats := m.store.Stats(); stats.Missing != missing || stats.LiveBytes != liveBytes || m.store.Whole(1) != (missing == 0) {
		m.Fatalf("%+v; want %d missing and %d live bytes", stats, missing, liveBytes)
	}
}

func TestPromisesHoldThroughRandomHistories(t *testing.T) {
	for seed := range uint64(18) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{T: t, rand: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewCrashableMem(), clock: 100_000}
			for range 60 {
				m.payloads = append(m.payloads, &modelled{Item: newItem(16 + m.rand.IntN(3000))})
			}
			m.store = openStill(t, m.fs)
			m.recount()
			for range 1000 {
				m.step()
				if m.rand.IntN(5) == 0 {
					m.check()
				}
			}
			// And all of it comes back in the end.
			for _, p := range m.payloads {
				for _, unpin := range p.unpins {
					unpin()
				}
			}
			recount(m.store, 0)
			m.collect(m.clock + 1_000_000)
			if stats := m.store.Stats(); stats.Payloads != 0 || stats.Segments != 0 {
				t.Fatalf("left over: %+v", stats)
			}
		})
	}
}
