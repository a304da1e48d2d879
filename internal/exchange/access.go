package exchange

import (
	"iter"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// These are the ways to a slot or a site. Each tests the checksums of what it gives, so that the rules need not: see memory_checksums.go.

// slotAt gives the receipt of seat i.
func (e *Exchange) slotAt(sh *shard, i int) *Receipt {
	e.testSeat(sh, i)
	return sh.receipt(i)
}

// findSlot gives a site's seat, or the place for it.
func (e *Exchange) findSlot(sh *shard, site uint32) (int, bool) {
	i, found := sh.find(site)
	if i < len(sh.seats) {
		e.testSeat(sh, i)
	}
	if !found && i > 0 { // a seat whose site is wrong misleads the search, which then ends next to it
		e.testSeat(sh, i-1)
	}
	return i, found
}

// slots yields a shard's seats and their receipts, in order of site. It stops at a wrong one, whose site may be out of bounds,
// so whoever acts on a whole pass must ask CheckIntact after it.
func (e *Exchange) slots(sh *shard) iter.Seq2[int, *Receipt] {
	return func(yield func(int, *Receipt) bool) {
		for i := range sh.seats {
			if r := e.slotAt(sh, i); e.state.isCorrupt() || !yield(i, r) {
				return
			}
		}
	}
}

// liveSlots is slots without the receipts that have ended, which it does not even read.
func (e *Exchange) liveSlots(sh *shard) iter.Seq2[int, *Receipt] {
	return func(yield func(int, *Receipt) bool) {
		seats := e.seats(sh)
		var room [WarmTogether]uint32
		for next := 0; next < len(seats); {
			live := room[:0]
			for ; next < len(seats) && len(live) < len(room); next++ {
				if seats[next].liveGeneration != 0 {
					live = append(live, uint32(next))
				}
			}
			sh.warm(live, 2*len(e.Classes))
			e.warmNames(sh, live)
			for _, i := range live {
				if r := e.slotAt(sh, int(i)); e.state.isCorrupt() || !yield(int(i), r) {
					return
				}
			}
		}
	}
}

// seats is for those who need only the sites and their generations.
func (e *Exchange) seats(sh *shard) []seat {
	e.testLiveGenerations(sh)
	return sh.seats
}

func (e *Exchange) freedOf(sh *shard) FreedOfShard {
	e.state.expect(sh.storedFreedChecksum, sh.freed.checksum())
	return sh.freed
}

// countByAge counts a shard's live receipts that are within the bound, and those past it.
func (e *Exchange) countByAge(sh *shard) (fresh, stale int) {
	e.testLiveGenerations(sh)
	return sh.census(e.oldestAccepted())
}

// uploader gives a site to one who reads only what uploadChecksum covers, and the score of one revision. A profile has
// kilobytes of plans and scores in a dozen places, of which an ordinary upload needs a few words.
// It is not for a site that the present command has changed and not saved.
func (e *Exchange) uploader(id uint32, revision uint64) *Site {
	site := e.Sites[id]
	e.state.expect(site.storedUploadChecksum, site.uploadChecksum())
	e.state.expect(site.storedCountChecksum, site.countChecksum())
	if n := len(site.Scores); n > 0 && site.Scores[n-1].Revision > revision {
		e.state.expect(site.storedScoresChecksum, site.scoresChecksum())
	}
	return site
}

// testWeighing tests what a site's quality weights are worked out from. While many sites are being scored, the reference loss
// moves, and most uploads come here. The score may be nil.
func (e *Exchange) testWeighing(id uint32, score *Score) {
	site := e.Sites[id]
	if n := len(site.Scores); score != nil && score != &site.Scores[n-1] {
		e.TestedSite(id)
		return
	}
	e.state.expect(site.storedWeighingChecksum, site.weighingChecksum())
}

// recogniseUploader is Recognise for an upload's site. Only an unusual upload has the whole profile tested.
func (s *State) recogniseUploader(u *Upload) *wire.Refusal {
	if int(u.Exchange) < len(s.Exchanges) && int(u.Site) < len(s.Exchanges[u.Exchange].Sites) {
		e := s.Exchanges[u.Exchange]
		e.testSettings()
		site := e.uploader(u.Site, u.Revision)
		needsModels := e.ForbidFixedModels || len(site.Models.Branched) > 0
		if site.Serial == u.Serial && !e.Deleted && !s.IsClosed() && !site.Withdrawn && !needsModels && len(site.Mutes)+len(site.WithdrawnUploads)+len(site.PerhapsErased) == 0 {
			return nil
		}
	}
	return s.Recognise(Principal{Role: wire.RoleSite, Exchange: u.Exchange, ID: u.Site, Serial: u.Serial})
}

// briefSite gives a site to one who reads only what briefChecksum covers.
func (e *Exchange) briefSite(id uint32) *Site {
	e.testBriefly(e.Sites[id])
	return e.Sites[id]
}

func (e *Exchange) testedHospitals() *siteSet {
	e.state.expect(e.hospitals.storedChecksum, checksum.Of(0, e.hospitals.words))
	return &e.hospitals
}

// changeSite changes a site's Profile, and saves it.
func (e *Exchange) changeSite(id uint32, change func(*Site)) {
	change(e.TestedSite(id))
	e.saveSite(id)
}

// count is the only way to change a site's Activity or Usage.
func (e *Exchange) count(id uint32, change func(*Site)) {
	s := e.Sites[id]
	e.state.expect(s.storedCountChecksum, s.countChecksum())
	change(s)
	e.tooFewAsTested = false
	s.storedCountChecksum = s.countChecksum()
}

// countEach is count for the sites of n items. Among many items, it visits a site only once, with the number that it has.
func (e *Exchange) countEach(n int, siteOf func(i int) uint32, change func(s *Site, items uint64)) {
	if n < len(e.Sites) {
		for i := range n {
			e.count(siteOf(i), func(s *Site) { change(s, 1) })
		}
		return
	}
	bySite := make([]uint64, len(e.Sites))
	for i := range n {
		bySite[siteOf(i)]++
	}
	for id, items := range bySite {
		if items > 0 {
			e.count(uint32(id), func(s *Site) { change(s, items) })
		}
	}
}
