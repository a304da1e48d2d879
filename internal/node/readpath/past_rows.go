package readpath

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// mostPastRows take about 30 MB.
	mostPastRows = 1 << 17
	// pastRowsPerSite keeps the search among a site's rows short.
	pastRowsPerSite = 16
	// A copy of a shard's slots gives the right list of any version up to its own. It may be late in knowing that labels
	// are past their payload retention, or need an upload that has been lost, so it is shared only for slotsSharedFor.
	slotsSharedFor = 500 * time.Millisecond
)

// pastRows remembers the archived receipts that searches have lately found, and the slots that they began from.
//
// An earlier version of a long list needs one for each site that has uploaded since. Readers who are late ask for many
// neighbouring versions, which need nearly the same receipts, so otherwise the later they were, the more each would cost.
type pastRows struct {
	// mu is taken under the state's lock, so nothing slow may be done under it.
	mu     sync.Mutex
	shards map[cacheKey]map[uint32][]pastRow // by site, the last to be found last
	slots  map[cacheKey]copiedSlots
	count  int // of rows and of slots
}

// copiedSlots are a shard's slots as they were at one version, after so many operations of the administrator.
type copiedSlots struct {
	past                  *exchange.Past
	count                 int
	version, auditEntries uint64
	at                    time.Time
}

// pastOf is Exchange.Past for a reader of one version. It is called under the terms of State.View.
func (c *pastRows) pastOf(e *exchange.Exchange, key cacheKey, number uint64) (*exchange.Past, *wire.Refusal) {
	c.mu.Lock()
	known := c.slots[key]
	c.mu.Unlock()
	if number <= known.version && known.auditEntries == e.AuditEntries() && time.Since(known.at) < slotsSharedFor {
		return known.past, nil
	}
	past, refusal := e.Past(key.shard)
	if refusal != nil {
		return nil, refusal
	}
	fresh := copiedSlots{past: past, count: e.MostReceipts(key.shard, true), version: e.NewestNumber(key.shard), auditEntries: e.AuditEntries(), at: time.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.makeRoom()
	c.count += fresh.count - c.slots[key].count
	c.slots[key] = fresh
	return past, nil
}

// makeRoom needs the lock.
func (c *pastRows) makeRoom() {
	if c.shards == nil || c.count > mostPastRows {
		c.shards = map[cacheKey]map[uint32][]pastRow{}
		c.slots = map[cacheKey]copiedSlots{}
		c.count = 0
	}
}

// A pastRow is its site's latest receipt in the versions from its own to through. An archived receipt never changes.
type pastRow struct {
	row            *exchange.Row
	through        uint64
	storedChecksum checksum.Sum
}

var rowLayout = checksum.LayoutOf[exchange.Row]()

func (p *pastRow) checksum() checksum.Sum { return rowLayout.Of(0, p.row).With(p.through) }

func (p *pastRow) answers(s *exchange.Search) bool {
	return s.MaxVersion <= p.through && p.row.Site == s.Site && s.Wants(&p.row.Receipt)
}

// forget must be called now and then, so that no receipt outlasts its retention here.
func (c *pastRows) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shards = nil
	c.slots = nil
	c.count = 0
}

// answer fills in the searches that it can, and returns the indices of the others.
func (c *pastRows) answer(key cacheKey, searches []exchange.Search) (open []int) {
	found := make([]pastRow, len(searches))
	c.mu.Lock()
	bySite := c.shards[key]
	for i := range searches {
		rows := bySite[searches[i].Site]
		for at := 0; found[i].row == nil && at < len(rows); at++ {
			if rows[at].answers(&searches[i]) {
				found[i] = rows[at]
			}
		}
	}
	c.mu.Unlock()
	for i, p := range found {
		if p.row != nil && p.row.Shard == key.shard && p.row.Exchange == key.exchange && p.storedChecksum == p.checksum() {
			searches[i].Found = p.row
		} else {
			open = append(open, i)
		}
	}
	return open
}

func (c *pastRows) note(key cacheKey, searches []exchange.Search) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.makeRoom()
	if c.shards[key] == nil {
		c.shards[key] = map[uint32][]pastRow{}
	}
	bySite := c.shards[key]
	for _, s := range searches {
		if s.Found == nil {
			continue
		}
		p := pastRow{row: s.Found, through: max(s.MaxVersion+1, s.Found.End) - 1}
		p.storedChecksum = p.checksum()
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
