package exchange

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/wire"
)

// These are the ways to a slot or a site. Each tests the checksums of what it gives, so that the rules need not: see memory_checksums.go.

// slotAt gives the receipt of seat i.
func (e *Exchange) slotAt(sh *shard, i int) *Receipt {
	e.testSeat(sh, i)
	return sh.receipt(i)
}

// findSlot gives a site's seat, if it has one.
func (e *Exchange) findSlot(sh *shard, site uint32) (int, bool) {
	older := e.testedOlderSeats(sh)
	i, found := e.testedSearch(sh.seats[:older], site)
	if !found {
		i, found = e.testedSearch(sh.seats[older:], site)
		i += older
	}
	if found {
		e.testSeat(sh, i)
	}
	return i, found
}

// slots yields a shard's seats and their receipts, in order of site. It stops at a wrong one, whose site may be out of bounds,
// so whoever acts on a whole pass must ask CheckIntact after it.
func (e *Exchange) slots(sh *shard) iter.Seq2[int, *Receipt] {
	return func(yield func(int, *Receipt) bool) {
		for i := range e.seatsFrom(sh, 0).all {
			if r := e.slotAt(sh, i); e.state.isCorrupt() || !yield(i, r) {
				return
			}
		}
	}
}

// liveSlots is slots without the receipts that have ended, which it does not even read.
func (e *Exchange) liveSlots(sh *shard) iter.Seq2[int, *Receipt] {
	return func(yield func(int, *Receipt) bool) {
		seats, cursor := e.seats(sh), e.seatsFrom(sh, 0)
		var room [WarmTogether]uint32
		for next := cursor.next(); next >= 0; {
			live := room[:0]
			for ; next >= 0 && len(live) < len(room); next = cursor.next() {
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

// seats is for those who need only the sites and their generations. It is in no order.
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

// BriefSite gives a site to one who reads only what briefChecksum covers.
func (e *Exchange) BriefSite(id uint32) *Site {
	e.testBriefly(e.Sites[id])
	return e.Sites[id]
}

// changeSite changes a site's Profile, and saves it.
func (e *Exchange) changeSite(id uint32, change func(*Site)) {
	change(e.TestedSite(id))
	e.saveSite(id)
}

// siteCostInItems is how much more work a whole profile is than the items for which workersFor is made.
const siteCostInItems = 16

// eachSiteInParallel is for work that changes nothing but the site which it is given.
func (e *Exchange) eachSiteInParallel(do func(id uint32, site *Site)) {
	const atOnce = 256
	parallel.For(workersFor(siteCostInItems*len(e.Sites)), (len(e.Sites)+atOnce-1)/atOnce, func(_, k int) {
		for id, site := range e.SitesIn(Stretch{k * atOnce, (k + 1) * atOnce}) {
			do(uint32(id), site)
		}
	})
}

// changeSites is changeSite for all that are wanted. The processors share it, so neither function may change anything but its site.
func (e *Exchange) changeSites(wanted func(*Site) bool, change func(*Site)) {
	hashes, changed := make([]uint64, len(e.Sites)), make([]bool, len(e.Sites))
	var count atomic.Int64
	e.eachSiteInParallel(func(id uint32, site *Site) {
		if wanted(site) {
			change(e.TestedSite(id))
			hashes[id], changed[id] = e.renewSite(id), true
			count.Add(1)
		}
	})
	e.state.changes.Sites = slices.Grow(e.state.changes.Sites, int(count.Load()))
	for id := range uint32(len(changed)) {
		if changed[id] {
			e.saveRenewedSite(id, hashes[id])
		}
	}
}

// count is the only way to change a site's Activity or Usage.
func (e *Exchange) count(id uint32, change func(*Site)) {
	s := e.Sites[id]
	e.state.expect(s.storedCountChecksum, s.countChecksum())
	change(s)
	e.tooFewAsTested = false
	s.storedCountChecksum = s.countChecksum()
}
