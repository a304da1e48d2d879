package node

import (
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/base/seal"
	"github.com/lanternway/logitx/internal/exchange"
)

const (
	// mostPastRows take about 30 MB.
	mostPastRows = 1 << 17
	// pastRowsPerSite keeps the search among a site's rows short.
	pastRowsPerSite = 16
)

// pastRows remembers the archived receipts that searches have lately found.
//
// An earlier version of a long list needs one for each site that has uploaded since. Readers who are late ask for many
// neighbouring versions, which need nearly the same receipts, so otherwise the later they were, the more each would cost.
type pastRows struct {
	mu     sync.Mutex
	shards map[cacheKey]map[uint32][]pastRow // by site, the last to be found last
	count  int
}

// A pastRow is its site's latest receipt in the versions from its own to through. An archived receipt never changes.
type pastRow struct {
	row     *exchange.Row
	through uint64
	seal    seal.Sum
}

var rowLayout = seal.LayoutOf[exchange.Row]()

func (p *pastRow) checksum() seal.Sum { return rowLayout.Of(0, p.row).With(p.through) }

func (p *pastRow) answers(s *exchange.Search) bool {
	return s.MaxVersion <= p.through && p.row.Site == s.Site && s.Wants(&p.row.Receipt) && p.seal == p.checksum()
}

// forget must be called now and then, so that no receipt outlasts its retention here.
func (c *pastRows) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shards = nil
	c.count = 0
}

// answer fills in the searches that it can, and returns the indices of the others.
func (c *pastRows) answer(key cacheKey, searches []exchange.Search) (open []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	bySite := c.shards[key]
	for i := range searches {
		s := &searches[i]
		rows := bySite[s.Site]
		for at := 0; s.Found == nil && at < len(rows); at++ {
			if rows[at].answers(s) && rows[at].row.Shard == key.shard && rows[at].row.Exchange == key.exchange {
				s.Found = rows[at].row
			}
		}
		if s.Found == nil {
			open = append(open, i)
		}
	}
	return open
}

func (c *pastRows) note(key cacheKey, searches []exchange.Search) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shards == nil || c.count > mostPastRows {
		c.shards = map[cacheKey]map[uint32][]pastRow{}
		c.count = 0
	}
	if c.shards[key] == nil {
		c.shards[key] = map[uint32][]pastRow{}
	}
	bySite := c.shards[key]
	for _, s := range searches {
		if s.Found == nil {
			continue
		}
		p := pastRow{row: s.Found, through: max(s.MaxVersion+1, s.Found.End) - 1}
		p.seal = p.checksum()
		rows := bySite[s.Site]
		if len(rows) == pastRowsPerSite {
			rows = slices.Delete(rows, 0, 1)
		}
		bySite[s.Site] = append(rows, p)
		c.count++
	}
}

// A cachedArchive is for rebuilding the versions of one shard. Its searches must be limited by their versions alone.
type cachedArchive struct {
	exchange.Archive
	rows *pastRows
	key  cacheKey
}

func (a cachedArchive) Search(ex, shard uint32, searches []exchange.Search) error {
	open := a.rows.answer(a.key, searches)
	if len(open) == 0 {
		return nil
	}
	rest := make([]exchange.Search, len(open))
	for i, at := range open {
		rest[i] = searches[at]
	}
	if err := a.Archive.Search(ex, shard, rest); err != nil {
		return err
	}
	a.rows.note(a.key, rest)
	for i, at := range open {
		searches[at] = rest[i]
	}
	return nil
}
