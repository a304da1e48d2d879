package node

import (
	"cmp"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/census"
	"github.com/lanternway/logitx/internal/wire"
)

// These say how long a census is used for each receipt that it visited. A visit takes about 150 ns, so they bound the cost
// however many people watch. If 634 sites are all on 4,000 shards, they come to 2.5 s and to 2 minutes.
const (
	coverageAgePerVisit = time.Microsecond
	// The status and the metrics are polled all day, and only say whether there is a shortage, which changes slowly.
	shortageAgePerVisit = 50 * time.Microsecond
)

// A count of 40 million receipts takes seconds. Whoever has waited so long for one is given the last instead, if that is recent.
const (
	coverageTimeout = 2 * time.Second
	shortageTimeout = 400 * time.Millisecond
)

// latestCensus is that of one exchange. Callers share one count, which goes on without them.
type latestCensus struct {
	sync.Mutex
	coverage       wire.Coverage
	storedChecksum checksum.Sum
	// taken is zero unless the last count has succeeded.
	taken   time.Time
	visited int
	// took is how long that count was under way.
	took time.Duration
	// counted is closed as the count that is under way ends. It is nil between counts.
	counted chan struct{}
}

var (
	shortageLayout     = checksum.LayoutOf[wire.Shortage]()
	contributionLayout = checksum.LayoutOf[wire.Contribution]()
)

func (l *latestCensus) checksum() checksum.Sum {
	c := &l.coverage
	var sum checksum.Sum // in no order
	var one wire.Contribution
	for name, contribution := range c.Contributions {
		one = contribution
		sum += contributionLayout.Of(checksum.Sum(0).WithText(name), &one)
	}
	for _, counts := range [][]uint32{c.Sites, c.Hospitals, c.Newest, c.Voices} {
		sum = checksum.Of(sum, counts)
	}
	return shortageLayout.Of(checksum.Of(sum, []wire.Generation{c.Generation}), &c.Shortage)
}

// isRecent says whether the last count may stand in for the one that is under way. It may if somebody keeps asking, and so
// has it renewed as soon as it is no longer young. Nothing renews it in between, so it can otherwise be of any age.
func (l *latestCensus) isRecent(youngFor time.Duration) bool {
	const askedEvery = 10 * time.Second
	return time.Since(l.taken) < 2*(youngFor+l.took)+askedEvery && l.storedChecksum == l.checksum()
}

// Coverage says who is on each shard of the caller's exchange. The result is shared, and must not be modified.
func (n *Node) Coverage(c Caller) (wire.Coverage, error) {
	var key exchangeKey
	if err := n.Read(c, func(e *exchange.Exchange) error { key = keyOf(e); return nil }); err != nil {
		return wire.Coverage{}, err
	}
	coverage, ok := n.coverageOf(key, coverageAgePerVisit, time.Now().Add(coverageTimeout))
	if !ok {
		return coverage, cmp.Or(n.checkIntact(), wire.Refuse(wire.Unavailable, "node %s is still counting who is on each shard", n.Self.Name))
	}
	return coverage, nil
}

// Shortages gives that of each exchange, by name. It needs no majority, so it may be out of date.
// It leaves out a large exchange that has no recent count.
func (n *Node) Shortages() map[string]wire.Shortage {
	keys := map[string]exchangeKey{}
	n.Machine.View(func(s *exchange.State) {
		for _, e := range s.Existing() {
			keys[e.Name] = keyOf(e)
		}
	})
	shortages := map[string]wire.Shortage{}
	deadline := time.Now().Add(shortageTimeout)
	for name, key := range keys {
		if coverage, ok := n.coverageOf(key, shortageAgePerVisit, deadline); ok {
			shortages[name] = coverage.Shortage
		}
	}
	return shortages
}

// coverageOf gives a census that is young enough or, at the deadline, the last one if that is recent.
func (n *Node) coverageOf(key exchangeKey, agePerVisit time.Duration, deadline time.Time) (wire.Coverage, bool) {
	entry, _ := n.censuses.LoadOrStore(key, new(latestCensus))
	latest := entry.(*latestCensus)
	latest.Lock()
	defer latest.Unlock()
	youngFor := agePerVisit * time.Duration(latest.visited)
	isYoung := time.Since(latest.taken) < youngFor || n.Scheduler.Postpones(latest.taken)
	if isYoung && latest.storedChecksum == latest.checksum() {
		return latest.coverage, true
	}
	if latest.counted == nil {
		latest.counted = make(chan struct{})
		go latest.renew(n, key)
	}
	counted := latest.counted
	if latest.visited > slotsWorthAWait && latest.took > time.Until(deadline) && latest.isRecent(youngFor) {
		return latest.coverage, true // the wait would be in vain
	}
	latest.Unlock()
	n.Machine.View(func(s *exchange.State) {
		if s.Slots() < slotsWorthAWait {
			deadline = deadline.Add(smallStateTimeout)
		}
	})
	select {
	case <-counted:
	case <-time.After(time.Until(deadline)):
	}
	latest.Lock()
	return latest.coverage, latest.isRecent(youngFor)
}

// slotsWorthAWait are mostly counted in milliseconds. They are given smallStateTimeout more, so that the answer for
// a small state does not depend on how busy the node is.
const (
	slotsWorthAWait   = 100_000
	smallStateTimeout = 2 * time.Second
)

func (l *latestCensus) renew(n *Node, key exchangeKey) {
	began := time.Now()
	var count *census.Census
	var coverage wire.Coverage
	err := n.Panics.Run("the count of who is on each shard", func() {
		if count = n.countCensus(key); count != nil {
			coverage = count.Result()
		}
	})
	l.Lock()
	defer l.Unlock()
	close(l.counted)
	l.counted = nil
	l.taken = time.Time{}
	if count != nil && err == nil {
		l.coverage = coverage
		l.storedChecksum = l.checksum()
		l.taken = time.Now()
		l.visited = count.Visited
		l.took = l.taken.Sub(began)
	}
}

// countCensus is nil only if the exchange has gone, which an override can bring about, or if the state has changed in memory.
func (n *Node) countCensus(key exchangeKey) (count *census.Census) {
	for done, ok := false, true; !done; {
		n.Machine.View(func(s *exchange.State) {
			ok = key.isCurrent(s)
			if !ok {
				return
			}
			if count == nil {
				count = census.New(s.Exchanges[key.exchange])
			}
			done = count.Continue(s.Exchanges[key.exchange])
			ok = s.CheckIntact() == nil
		})
		if !ok {
			return nil
		}
		count.Count()
	}
	return count
}
