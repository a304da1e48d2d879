package exchange

import (
	"fmt"

	"github.com/lanternway/logitx/internal/wire"
)

// Changes is what commands have changed, as rows to save. A later row replaces an earlier one with the
// same key. Loading the saved rows gives back the same State.
type Changes struct {
	Meta      Meta
	Charters  []Charter
	Progress  []Keyed[Progress]
	Sites     []Keyed[Profile]
	Readers   []Keyed[Account]
	Slots     Rows[Row]
	Archived  Rows[Archived]
	Forgotten []Forgotten
	// Closed ends windows, and Windows then adds to them.
	Windows, Closed []Window
	Acts            []wire.Act
	// Uses is not saved: see TakeUses.
	Uses []Use

	weights []byte
	// siteRows has the index in Sites of each exchange and site.
	siteRows map[[2]uint32]int
	// The archived rows of each slot form a chain, from its last. Rows are numbered from 1.
	lastArchived   map[uint64]int32
	archivedBefore []int32
}

// Keyed is a row of one exchange.
type Keyed[T any] struct {
	Exchange, ID uint32
	Value        T
}

// Archived is a receipt whose slot a later one has taken.
type Archived struct {
	Era uint32
	Row
}

// Forgotten says that an exchange's archive before FirstEra is past the horizon.
type Forgotten struct{ Exchange, FirstEra uint32 }

// Use says that a receipt has begun to use a payload or, with UntilMs, that its window closed then.
type Use struct {
	Digest  wire.Digest
	Shard   uint32
	UntilMs uint64
}

// keep gives a row weights of its own.
func (c *Changes) keep(r Row) Row {
	n := len(r.Weights)
	if cap(c.weights)-len(c.weights) < n {
		c.weights = make([]byte, 0, max(n, 16<<10))
	}
	c.weights = append(c.weights, r.Weights...)
	r.Weights = c.weights[len(c.weights)-n:]
	return r
}

func (c *Changes) archive(era uint32, r Row) {
	if c.lastArchived == nil {
		c.lastArchived = map[uint64]int32{}
	}
	key := slotKey(r.Exchange, r.Shard, r.Site)
	c.Archived.Add(Archived{era, c.keep(r)})
	c.archivedBefore = append(c.archivedBefore, c.lastArchived[key])
	c.lastArchived[key] = int32(c.Archived.Len())
}

// endedSlot is a slot whose receipt has ended, and whose row is not yet among the changes.
type endedSlot struct{ exchange, shard, site uint32 }

// copyEnded adds the rows of at most n ended slots, as they stand now. A tick can end a hundred thousand,
// on every node at the same moment, so the copying is spread over the commands that follow.
func (s *State) copyEnded(n int) {
	rest := max(len(s.ended)-n, 0)
	for _, at := range s.ended[rest:] {
		e := s.Exchanges[at.exchange]
		i, _ := e.shards[at.shard].find(at.site)
		s.changes.Slots.Add(s.changes.keep(e.row(at.shard, i)))
	}
	s.ended = s.ended[:rest]
}

// Unsaved is roughly how many rows TakeChanges would return.
func (s *State) Unsaved() int { return s.changes.Slots.Len() + s.changes.Archived.Len() }

// TakeChanges returns what has changed since the last call. It must not be modified, and must have been
// saved by the next call, which reuses its memory.
func (s *State) TakeChanges() *Changes {
	s.copyEnded(len(s.ended))
	c, spent := s.changes, s.taken
	s.changes = &Changes{Uses: c.Uses, Slots: spent.Slots.emptied(), Archived: spent.Archived.emptied(), archivedBefore: spent.archivedBefore[:0], lastArchived: spent.lastArchived}
	clear(spent.lastArchived)
	c.Meta, c.Uses, s.taken = s.Meta, nil, c
	for _, e := range s.Exchanges {
		e.saveWindows(c)
	}
	return c
}

// TakeUses returns the uses since the last call, in order.
func (s *State) TakeUses() []Use {
	uses := s.changes.Uses
	s.changes.Uses = nil
	return uses
}

// EachUse reports the payload of every receipt that is live or within its window.
func (s *State) EachUse(use func(Use)) {
	for _, e := range s.Exchanges {
		for _, w := range e.windows {
			for _, p := range w.Payloads {
				use(Use{Digest: p.Digest, Shard: p.Shard})
			}
		}
		for number := range e.Shards {
			for i := range e.shards[number].slots {
				if r := &e.shards[number].slots[i]; r.Fate == Live {
					use(Use{Digest: r.Digest, Shard: number})
				}
			}
		}
	}
}

// KeptUntilMs is a time by which the window of every receipt that has ended so far is over.
func (s *State) KeptUntilMs() uint64 {
	until := s.ClockMs
	for _, e := range s.Exchanges {
		until = max(until, e.keptUntilMs(&Receipt{EndedAtS: s.clockS()}))
	}
	return until
}

func (e *Exchange) saveProgress() {
	e.state.changes.Progress = append(e.state.changes.Progress, Keyed[Progress]{Exchange: e.ID, Value: e.Progress})
}

// saveSite keeps one row for a site, which can make its own large and change it often.
func (e *Exchange) saveSite(id uint32) {
	c, key := e.state.changes, [2]uint32{e.ID, id}
	row := Keyed[Profile]{e.ID, id, e.Sites[id].Profile}
	if i, ok := c.siteRows[key]; ok {
		c.Sites[i] = row
		return
	}
	if c.siteRows == nil {
		c.siteRows = map[[2]uint32]int{}
	}
	c.siteRows[key], c.Sites = len(c.Sites), append(c.Sites, row)
}

func (e *Exchange) saveReader(id uint32) {
	e.state.changes.Readers = append(e.state.changes.Readers, Keyed[Account]{e.ID, id, e.Readers[id]})
}

// Load builds a State from the last saved row of each key, in order of ID. The slots follow, by LoadSlot.
func Load(saved *Changes) *State {
	s := New()
	if s.Meta = saved.Meta; s.Admin.Name != "" {
		s.register(Principal{Role: wire.RoleAdmin}, &s.Admin)
	}
	for _, c := range saved.Charters {
		s.addExchange(c)
	}
	for _, p := range saved.Progress {
		s.Exchanges[p.Exchange].Progress = p.Value
	}
	for _, p := range saved.Sites {
		s.Exchanges[p.Exchange].addSite(p.Value)
	}
	for _, a := range saved.Readers {
		s.Exchanges[a.Exchange].addReader(a.Value)
	}
	for _, row := range saved.Windows {
		w := s.Exchanges[row.Exchange].window(row.UntilMs)
		w.Payloads = append(w.Payloads, row.Payloads...)
		w.First = uint32(len(w.Payloads))
	}
	for _, e := range s.Exchanges {
		e.rescore()
	}
	return s
}

// LoadSlot puts back one saved slot.
func (s *State) LoadSlot(r Row) error {
	if int(r.Exchange) >= len(s.Exchanges) {
		return fmt.Errorf("a slot of unknown exchange %d", r.Exchange)
	}
	e := s.Exchanges[r.Exchange]
	if r.Shard >= e.Shards || int(r.Site) >= len(e.Sites) || len(r.Weights) != 2*len(e.Classes) {
		return fmt.Errorf("the slot of site %d on shard %d does not fit exchange %s", r.Site, r.Shard, e.Name)
	}
	sh := &e.shards[r.Shard]
	i, _ := sh.find(r.Site)
	e.addSeat(sh, i, r.Site)
	sh.slots[sh.seats[i].slot] = r.Receipt
	copy(e.row(r.Shard, i).Weights, r.Weights)
	if r.Fate == Live {
		sh.seats[i].liveGeneration, sh.mayHoldStale = r.Generation, true
	}
	// The newest version either added or ended a receipt that is still in its slot.
	sh.version, sh.generation = max(sh.version, r.Version, r.End), max(sh.generation, r.AcceptedIn, r.EndedIn)
	e.Sites[r.Site].note(&r.Receipt)
	e.Sites[r.Site].Receipts += uint64(r.Ordinal)
	return nil
}
