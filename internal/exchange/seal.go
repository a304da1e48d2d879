package exchange

import (
	"github.com/lanternway/logitx/internal/seal"
	"github.com/lanternway/logitx/internal/wire"
)

// A check comes to a slot only once in a pass, which at full size takes 17 minutes. A wrong value would be served for so
// long, and a shard's generation is overwritten much sooner, without a trace. So each slot, each calibration, and each shard's
// number and generation, also have a seal. Whoever reads them for a version or a verdict, or changes them, tests it first.
//
// Seals are no part of the state: they are neither saved nor hashed.

// CheckIntact refuses once a seal has been found broken, and from then on. It is to be called after a read, under the same lock.
func (s *State) CheckIntact() *wire.Refusal {
	if !s.isSpoilt() {
		return nil
	}
	return wire.Refuse(wire.Unavailable, "this node's state has changed in its memory, so it answers nothing more")
}

func (s *State) isSpoilt() bool { return s.spoilt.Load() != 0 }

// expect notes a broken seal. It is safe for concurrent readers.
func (s *State) expect(sealed, found seal.Sum) {
	if sealed != found {
		// It depends on the damage, so that two nodes that are both spoilt do not come to agree.
		s.spoilt.CompareAndSwap(0, 1<<32|uint64(sealed^found))
	}
}

// versionChecksum is 0 for a shard that has had no upload.
func (sh *shard) versionChecksum() seal.Sum {
	return seal.Sum(0).With(sh.version, uint64(sh.generation))
}

func (sh *shard) setVersion(number uint64, generation uint32) {
	sh.version = number
	sh.generation = generation
	sh.seal = sh.versionChecksum()
}

func (e *Exchange) testVersion(sh *shard) { e.state.expect(sh.seal, sh.versionChecksum()) }

// slotChecksum covers the receipt at a place in a page, and its weights.
func (e *Exchange) slotChecksum(p *page, at int) seal.Sum {
	n := 2 * len(e.Classes)
	return seal.Of(seal.Of(0, p.receipts[at:at+1]), p.weights[at*n:][:n])
}

// testSlot tests the slot at a place in a page.
func (e *Exchange) testSlot(p *page, at int) { e.state.expect(p.seals[at], e.slotChecksum(p, at)) }

// testSeat tests the slot of seat i, and that the seat agrees with it.
func (e *Exchange) testSeat(sh *shard, i int) {
	s, r := sh.seats[i], sh.receipt(i)
	e.testSlot(&sh.pages[s.slot/pageSlots], int(s.slot%pageSlots))
	e.state.expect(seal.Sum(r.Site), seal.Sum(s.site))
	if r.Fate == Live {
		e.state.expect(seal.Sum(r.Generation), seal.Sum(s.liveGeneration))
	} else {
		e.state.expect(0, seal.Sum(s.liveGeneration))
	}
}

// testPage tests the mark by which a search for changes skips a page.
func (e *Exchange) testPage(p *page) { e.state.expect(p.seal, seal.Sum(0).With(p.changedIn)) }
