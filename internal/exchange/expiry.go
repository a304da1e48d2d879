package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/base/parallel"
)

// One step of the clock can end millions of receipts, and every node pauses for it at the same entry. So the work is shared
// among the processors. The state does not depend on how: a worker changes only its own shard, each payload has its place in
// the payload retention worked out beforehand, and all the rest is sums.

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
	starts := make([]int, len(shards)+1)
	for k, s := range shards {
		starts[k+1] = starts[k] + s.stale
	}
	total := starts[len(shards)]
	if total == 0 {
		return
	}
	w := e.window(e.keptUntilMs(&Receipt{EndedAtS: e.state.clockS()}))
	sites, sums := make([]uint32, total), make([]uint64, len(shards))
	w.extend(total, func(payloads []Payload) {
		parallel.For(workersFor(total), len(shards), func(_, k int) {
			sums[k] = e.endStaleOf(shards[k].number, w.UntilMs, payloads[starts[k]:starts[k+1]], sites[starts[k]:starts[k+1]])
		})
	})
	c := e.state.changes
	for k, s := range shards {
		e.state.rowsSum.add(sums[k])
		c.Expired = append(c.Expired, Expiry{e.ID, s.number, e.shards[s.number].version, sites[starts[k]:starts[k+1]]})
	}
	e.countEach(total, func(i int) uint32 { return sites[i] }, func(s *Site, n uint64) {
		s.Live -= n
		s.Retained += n
	})
}

// endStaleOf changes nothing outside one shard. It fills in the payload and the site of each receipt that it ends,
// and returns what is to be added to the sum of the rows.
func (e *Exchange) endStaleOf(shard uint32, untilMs uint64, payloads []Payload, sites []uint32) (rowsSum uint64) {
	sh, oldest := &e.shards[shard], e.oldestAccepted()
	stale := sites[:0:len(sites)] // each seat's index makes way for its site
	for i, s := range sh.seats {
		if s.liveGeneration != 0 && s.liveGeneration < oldest {
			stale = append(stale, uint32(i))
		}
	}
	for k, i := range stale {
		if k%WarmTogether == 0 {
			sh.warm(stale[k:min(k+WarmTogether, len(stale))], 2*len(e.Classes))
		}
		before, after := e.endInSlot(shard, int(i), Expired)
		payloads[k] = e.payloadAt(shard, int(i))
		sites[k] = payloads[k].Site
		rowsSum += after - before + payloads[k].hash(e.ID, untilMs)
	}
	return rowsSum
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
