package node

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/seal"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/census"
	"github.com/lanternway/logitx/internal/wire"
)

// These say how long a census is used for each receipt that it visited. A visit takes about 50 ns, so they bound the cost
// however many people watch. If 634 sites are all on 4,000 shards, they come to 2.5 s and to 25 s.
const (
	coverageAgePerVisit = time.Microsecond
	// The status and the metrics are polled all day, and only say whether there is a shortage, which changes slowly.
	shortageAgePerVisit = 10 * time.Microsecond
)

// latestCensus is that of one exchange. Its lock is held during a count, so that callers share one,
// and is never taken inside Machine.View.
type latestCensus struct {
	sync.Mutex
	coverage wire.Coverage
	seal     seal.Sum
	taken    time.Time
	visited  int
}

var (
	shortageLayout     = seal.LayoutOf[wire.Shortage]()
	contributionLayout = seal.LayoutOf[wire.Contribution]()
)

func (l *latestCensus) checksum() seal.Sum {
	c := &l.coverage
	var sum seal.Sum // in no order
	var one wire.Contribution
	for name, contribution := range c.Contributions {
		one = contribution
		sum += contributionLayout.Of(seal.Sum(0).WithText(name), &one)
	}
	for _, counts := range [][]uint32{c.Sites, c.Hospitals, c.Newest, c.Voices} {
		sum = seal.Of(sum, counts)
	}
	return shortageLayout.Of(seal.Of(sum, []wire.Generation{c.Generation}), &c.Shortage)
}

// Coverage says who is on each shard of the caller's exchange. The result is shared, and must not be modified.
func (n *Node) Coverage(c Caller) (wire.Coverage, error) {
	var key exchangeKey
	if err := n.Read(c, func(e *exchange.Exchange) error { key = keyOf(e); return nil }); err != nil {
		return wire.Coverage{}, err
	}
	coverage, ok := n.coverageOf(key, coverageAgePerVisit)
	if !ok {
		return coverage, cmp.Or(n.checkIntact(), wire.Refuse(wire.Unavailable, "node %s began a new history while it was counting", n.Self.Name))
	}
	return coverage, nil
}

// Shortages gives that of each exchange, by name. It needs no majority, so it may be out of date.
func (n *Node) Shortages() map[string]wire.Shortage {
	keys := map[string]exchangeKey{}
	n.Machine.View(func(s *exchange.State) {
		for _, e := range s.Exchanges {
			keys[e.Name] = keyOf(e)
		}
	})
	shortages := map[string]wire.Shortage{}
	for name, key := range keys {
		if coverage, ok := n.coverageOf(key, shortageAgePerVisit); ok {
			shortages[name] = coverage.Shortage
		}
	}
	return shortages
}

// coverageOf fails only if the exchange has gone, which an override can bring about, or if the state has changed in memory.
func (n *Node) coverageOf(key exchangeKey, agePerVisit time.Duration) (coverage wire.Coverage, ok bool) {
	entry, _ := n.censuses.LoadOrStore(key, new(latestCensus))
	latest := entry.(*latestCensus)
	latest.Lock()
	defer latest.Unlock()
	if time.Since(latest.taken) < agePerVisit*time.Duration(latest.visited) && latest.seal == latest.checksum() {
		return latest.coverage, true
	}
	var count *census.Census
	for done := false; !done; {
		n.Machine.View(func(s *exchange.State) {
			ok = int(key.exchange) < len(s.Exchanges) && keyOf(s.Exchanges[key.exchange]) == key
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
			return wire.Coverage{}, false
		}
	}
	latest.coverage = count.Result()
	latest.seal = latest.checksum()
	latest.taken = time.Now()
	latest.visited = count.Visited
	return latest.coverage, true
}

// shortageNotes has a sentence for each exchange whose labels are not all protected by a vote.
func shortageNotes(exchanges []wire.Exchange, shortages map[string]wire.Shortage) (notes []string) {
	for _, e := range exchanges {
		shortage := shortages[e.Name]
		shortOf := "fewer than three voices, so a site that is wrong cannot be outvoted there"
		switch {
		case shortage.FewVoices > 0 || shortage.ClassesWithFewVoices() > 0:
		case shortage.FewHospitals > 0 || shortage.ClassesWithFewHospitals() > 0:
			shortOf = "too few hospitals, which gives a single site more sway"
		default:
			continue
		}
		notes = append(notes, fmt.Sprintf("In exchange %s, some shards or classes have %s. See `logitx exchange quality %s`.", e.Name, shortOf, e.Name))
	}
	return notes
}
