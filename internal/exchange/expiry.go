package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/base/parallel"
)

// One step of the clock can end millions of receipts, and every node pauses for it at the same entry. So the step goes only through
// the seats, and leaves the slots for later: see due_slots.go. The processors share it, and the state does not depend on how,
// since a worker changes only its own shard and all the rest is sums.

// fewestInParallel is the number of items from which a step is worth sharing. Tests change it.
var fewestInParallel = 1 << 16

func workersFor(items int) int {
	if items < fewestInParallel {
		return 1
	}
	return parallel.Workers()
}

// An Expiry stands for the slots whose receipts expired in one version of a shard. Their rows would take fifty times the
// memory, so they are read from the state only as they are saved: see Changes.ReadExpired.
type Expiry struct {
	Exchange, Shard uint32
	Version         uint64
	// Sites is in rising order.
	Sites []uint32
}

// staleShard says how many of a shard's live receipts are past the bound.
type staleShard struct {
	number uint32
	stale  int
}

// expireAtTick makes a new version of each shard from which receipts expire as the present generation begins.
func (e *Exchange) expireAtTick() {
	fresh, stale := make([]int, e.Shards), make([]int, e.Shards)
	parallel.For(workersFor(e.state.Slots()), len(e.shards), func(_, number int) {
		sh := &e.shards[number]
		fresh[number], stale[number] = e.countByAge(sh)
		e.setMayHoldStale(sh, stale[number] > 0)
	})
	var expiring []staleShard
	var allStale []uint32
	for number := range e.Shards {
		// A shard that expiry would empty keeps its last version: old labels are better than none.
		if stale[number] > 0 && fresh[number] > 0 {
			expiring = append(expiring, staleShard{number, stale[number]})
		} else if stale[number] > 0 {
			allStale = append(allStale, number)
		}
	}
	for _, number := range e.toEmpty(allStale) {
		expiring = append(expiring, staleShard{number, stale[number]})
	}
	for _, s := range expiring {
		e.newVersion(&e.shards[s.number])
		e.setMayHoldStale(&e.shards[s.number], false)
	}
	e.endStale(expiring)
}

// expire ends the receipts that are past the bound, as of the shard's newest version.
func (e *Exchange) expire(shard uint32) {
	e.setMayHoldStale(&e.shards[shard], false)
	if _, stale := e.countByAge(&e.shards[shard]); stale > 0 {
		e.endStale([]staleShard{{shard, stale}})
	}
}

func (e *Exchange) endStale(shards []staleShard) {
	var total int
	var earlier []*dueSlots
	for _, s := range shards {
		total += s.stale
		if d := e.shards[s.number].due; d != nil {
			earlier = append(earlier, d)
		}
	}
	if total == 0 {
		return
	}
	e.rewrite(earlier)
	now := lapse{oldestAccepted: e.oldestAccepted(), in: e.Generation, atS: e.state.clockS(), level: e.state.Level}
	now.untilMs = e.keptUntilMs(&Receipt{EndedAtS: now.atS})
	due := make([]*dueSlots, len(shards))
	parallel.For(workersFor(e.state.Slots()), len(shards), func(_, k int) { due[k] = e.unseatStale(shards[k], now) })
	w, c := e.window(now.untilMs), e.state.changes
	for _, d := range due {
		e.addRun(w, d.run, len(d.sites))
		c.Expired = append(c.Expired, Expiry{e.ID, d.shard, d.version, d.sites})
	}
	c.expiredSlots += total
	e.due = append(e.due, due...)
	e.countExpired(due, total)
}

// unseatStale changes nothing outside one shard, and nothing in its slots.
func (e *Exchange) unseatStale(s staleShard, now lapse) *dueSlots {
	sh := &e.shards[s.number]
	sites := make([]uint32, s.stale+1) // with room for a last site that is not kept
	older := e.testedOlderSeats(sh)
	ofOlder := sh.unseat(sh.seats[:older], now.oldestAccepted, sites)
	n := ofOlder + sh.unseat(sh.seats[older:], now.oldestAccepted, sites[ofOlder:])
	mergeEnd(sites[:n], ofOlder, func(site uint32) uint32 { return site })
	now.shard, now.version = s.number, sh.version
	sh.due = &dueSlots{lapse: now, storedChecksum: now.checksum(), sites: sites[:n], storedSitesChecksum: checksum.Of(0, sites[:n]), run: newRun(s.number)}
	return sh.due
}

// unseat marks those of some seats that are stale as not live, writes their sites, and counts them.
func (sh *shard) unseat(seats []seat, oldestAccepted uint32, sites []uint32) int {
	var n, generations uint32
	for i := range seats {
		seat := &seats[i]
		stale := isStale(seat.liveGeneration, oldestAccepted)
		sites[n] = seat.site
		n += stale
		generations += stale * seat.liveGeneration
		seat.liveGeneration *= 1 - stale
	}
	sh.liveSum -= generations
	return int(n)
}

// countExpired visits a site only once, unless the receipts are few.
func (e *Exchange) countExpired(due []*dueSlots, total int) {
	count := func(site uint32, n uint64) {
		e.count(site, func(s *Site) {
			s.Live -= n
			s.Retained += n
		})
	}
	if total < len(e.Sites) {
		for _, d := range due {
			for _, site := range d.sites {
				count(site, 1)
			}
		}
		return
	}
	byWorker := make([][]uint32, workersFor(total))
	for worker := range byWorker {
		byWorker[worker] = make([]uint32, len(e.Sites))
	}
	parallel.For(len(byWorker), len(due), func(worker, k int) {
		for _, site := range due[k].sites {
			byWorker[worker][site]++
		}
	})
	for site := range uint32(len(e.Sites)) {
		var n uint64
		for _, bySite := range byWorker {
			n += uint64(bySite[site])
		}
		if n > 0 {
			count(site, n)
		}
	}
}

// readExpired is Changes.ReadExpired. An expired receipt never changes again, but it may have left its slot. If it has done
// so since TakeChanges, it is among the archive's recent rows. If it did so before, the changes have its successor.
// A slot that has been freed since TakeChanges has left its row in freedRows.
func (s *State) readExpired(x Expiry, into []Row) ([]Row, error) {
	e := s.asLastTaken(x.Exchange)
	if e == nil || x.Shard >= e.Shards {
		return into, nil // it was deleted before TakeChanges, or else the saved rows will not add up
	}
	own := Changes{weights: make([]byte, 0, 2*len(e.Classes)*len(x.Sites))}
	into = slices.Grow(into, len(x.Sites))
	passOver := func(r *Row) bool {
		wanted := r.Status == Expired && r.End == x.Version
		if wanted {
			into = append(into, own.keep(*r))
		}
		return !wanted
	}
	for _, site := range x.Sites {
		i, found := e.findSlot(&e.shards[x.Shard], site)
		if found {
			if row := e.row(x.Shard, i); !passOver(&row) {
				continue
			}
		}
		if err := s.eachRecent(x.Exchange, x.Shard, site, passOver); err != nil {
			return nil, err
		}
		for _, row := range s.changes.freedRows[[3]uint32{x.Exchange, x.Shard, site}] {
			passOver(&row)
		}
	}
	if s.isCorrupt() {
		return nil, ErrRowChanged
	}
	return into, nil
}
