package exchange

import (
	"iter"
	"math"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// A run is some of a window's payloads: those of one shard's expiry, or those that came singly between two expiries.
type run struct {
	// shard is anyShard for single payloads.
	shard               uint32
	storedShardChecksum checksum.Sum
	// payloads is nil while the slots of its expiry are due.
	payloads       []Payload
	storedChecksum checksum.Sum
}

const anyShard = math.MaxUint32

func newRun(shard uint32) *run {
	return &run{shard: shard, storedShardChecksum: checksum.Sum(0).With(uint64(shard))}
}

func (r *run) isFilled() bool { return r.payloads != nil }

func (r *run) fill(payloads []Payload) {
	r.payloads, r.storedChecksum = payloads, checksum.Of(0, payloads)
}

func (e *Exchange) shardOf(r *run) uint32 {
	e.state.expect(r.storedShardChecksum, checksum.Sum(0).With(uint64(r.shard)))
	return r.shard
}

func (e *Exchange) untestedPayloadsOf(r *run) []Payload {
	if r.isFilled() {
		return r.payloads
	}
	return e.duePayloads(e.shards[e.shardOf(r)].due, func(int) {})
}

func (e *Exchange) payloadsOf(r *run) []Payload {
	e.state.expect(r.storedChecksum, checksum.Of(0, r.payloads))
	return e.untestedPayloadsOf(r)
}

// payloadsIn yields a window's payloads for some shards, in order. It does not read the expiries of other shards.
func (e *Exchange) payloadsIn(w *openWindow, wanted func(shard uint32) bool) iter.Seq[*Payload] {
	return func(yield func(*Payload) bool) {
		e.testedUntilMs(w)
		for _, r := range w.runs {
			if shard := e.shardOf(r); shard != anyShard && !wanted(shard) {
				continue
			}
			payloads := e.payloadsOf(r)
			for i := range payloads {
				if wanted(payloads[i].Shard) && !yield(&payloads[i]) {
					return
				}
			}
		}
	}
}

// fewestTallied is the size from which a window keeps a tally, so that it closes without reading its payloads. Tests change it.
var fewestTallied = 1 << 19

// held is what some payloads add to a site's Usage.
type held struct{ payloads, appendedClasses uint64 }

func (h *held) add(more held) {
	h.payloads += more.payloads
	h.appendedClasses += more.appendedClasses
}

func heldBy(p *Payload) held { return held{1, uint64(p.AppendedClasses)} }

// A tally sums up a window's payloads by site. Its total serves as its checksum.
type tally struct {
	bySite []held
	total  held
}

func (t *tally) add(payloads []Payload, sites int) {
	if len(t.bySite) < sites {
		t.bySite = wire.Padded(t.bySite, sites, held{})
	}
	for i := range payloads {
		t.bySite[payloads[i].Site].add(heldBy(&payloads[i]))
		t.total.add(heldBy(&payloads[i]))
	}
}

func (t *tally) remove(p Payload) {
	less := heldBy(&p)
	less = held{-less.payloads, -less.appendedClasses}
	t.bySite[p.Site].add(less)
	t.total.add(less)
}

// tallyOf leaves out the runs that are not filled.
func (e *Exchange) tallyOf(w *openWindow) *tally {
	t := new(tally)
	for _, r := range w.runs {
		if r.isFilled() {
			t.add(e.payloadsOf(r), len(e.Sites))
		}
	}
	return t
}

// countHeld is count for the sites that have payloads in a window, none of whose slots may be due. It visits a site only once, unless the payloads are few.
func (e *Exchange) countHeld(w *openWindow, change func(*Site, held)) {
	t := w.tally
	if t == nil && e.sizeOf(w) < len(e.Sites) {
		for p := range e.payloadsIn(w, func(uint32) bool { return true }) {
			e.count(p.Site, func(s *Site) { change(s, heldBy(p)) })
		}
		return
	}
	if t == nil {
		t = e.tallyOf(w)
	}
	var total held
	for id, h := range t.bySite {
		total.add(h)
		if h.payloads > 0 {
			e.count(uint32(id), func(s *Site) { change(s, h) })
		}
	}
	e.state.expect(checksum.Sum(0).With(t.total.payloads, t.total.appendedClasses), checksum.Sum(0).With(total.payloads, total.appendedClasses))
}
