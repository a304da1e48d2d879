package exchange

import (
	"flag"
	"testing"
	"time"
)

// This times an erasure at the real size, where it took 1.2 s. It is off because it needs 4 GB. Turn it on after a change to
// erasure. See journal/bugs/KNOWN-A29-erasure-stops-the-ledger.md.
var erasureAtFullSize = flag.Bool("erasure-at-full-size", false, "erase from the windows of 25,000 uploads a second, which takes 4 GB")

// No node applies anything else during an erasure, and what it saves goes into one batch, which cannot pass 4 GB.
func TestAnErasureAfterHalfAnHourAtThePeakDoesNotStopTheLedger(t *testing.T) {
	const sites, seconds, erased = 634, 1800, 7
	perSecond := sites
	if *erasureAtFullSize {
		perSecond = 25_000
	}
	s := hashedState(sites, 1)
	e := s.Exchanges[0]
	for range seconds {
		s.ClockMs += 1000
		for i := range perSecond {
			e.retain(0, &Receipt{Site: uint32(i % sites), EndedAtS: s.clockS()})
		}
	}
	s.TakeChanges()

	began := time.Now()
	e.releasePayloads(erased)
	t.Logf("the erasure took %v", time.Since(began))
	saved := 0
	for _, w := range s.TakeChanges().Windows {
		saved += len(w.Payloads)
	}
	if saved > perSecond {
		t.Errorf("%d payloads of other sites are to be saved again, and a second has only %d", saved, perSecond)
	}
	if left := e.Sites[erased].Retained; left != 0 {
		t.Errorf("%d payloads were not erased", left)
	}
}
