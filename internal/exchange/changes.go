package exchange

import (
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// Changes is what commands have changed, as rows to save. A later row replaces an earlier one with the
// same key. Loading the saved rows gives back the same State.
type Changes struct {
	Meta Meta
	// Checksum is that of all rows, once these have been saved. Rows that are made by hand have none.
	Checksum    Checksum
	Configs     []Config
	Progress    []Keyed[Progress]
	Sites       []Keyed[Profile]
	Readers     []Keyed[Account]
	Validations []Keyed[ValidationSet]
	Audits      []Keyed[AuditSet]
	EndedTokens []EndedToken
	// Calibrations adds or replaces rows, and DroppedCalibrations then deletes some.
	Calibrations        []CalibrationRow
	DroppedCalibrations []DroppedCalibration

	// Expired stands for more Slots, and ReadExpired appends their rows. It reads the state, so no command may be applied
	// during a call. Of two rows of one slot, the later has the higher Version or, failing that, is the expired one.
	Expired     []Expiry
	ReadExpired func(Expiry, []Row) ([]Row, error)

	Slots     Rows[Row]
	Archived  Rows[Archived]
	Forgotten []Forgotten
	Freed     []Keyed[FreedOfShard]
	// Deleted has the exchanges that lose all their rows of Slots and Freed, including any in these changes.
	Deleted []uint32
	// Closed ends windows, and Windows then adds to them. Several in a row may be of one window, each going on from the last.
	Windows, Closed []Window
	AuditEntries    []wire.AuditEntry
	// Predictions has a nil value for a site whose row is to be deleted.
	Predictions []Keyed[*prediction.Predictions]
	// Samples are those that Predictions have gained, and are saved after them. Load expects them in the Predictions.
	Samples []Keyed[prediction.EarlierPredictions]
	Trends  []Keyed[Trend]
	// Pieces are saved in order. One with no bytes deletes all those of its action.
	Pieces []Piece
	// Uses is not saved: see TakeUses.
	Uses []Use
	// closed is the rest of the uses.
	closed []closedWindow

	// expiredSlots counts those that Expired stands for.
	expiredSlots int
	weights      []byte
	// freedRows has the last rows of the slots that have been freed, by exchange, shard and site. A save that is under way may need them.
	freedRows map[[3]uint32][]Row
	// deleted has the Deleted exchanges as they last were, for the same reason.
	deleted []*Exchange
	// siteRows has the index in Sites of each exchange and site.
	siteRows map[[2]uint32]int
	// The archived rows of all slots with one hash form a chain, from the last. Rows are numbered from 1.
	// A map by slot would be too large for the processor's cache.
	lastArchived   []int32
	archivedBefore []int32
}

// Keyed is a row of one exchange.
type Keyed[T any] struct {
	Exchange, ID uint32
	Value        T
}

// Archived is a receipt whose slot a later one has taken.
type Archived struct {
	Bucket uint32
	Row
	// Checksum is the low half of the Hash that the row had when it left its slot. It is saved with the row.
	Checksum uint32
}

// NewArchived checksums a row.
func NewArchived(bucket uint32, r Row) Archived { return Archived{bucket, r, uint32(r.Hash())} }

// Intact must be asked before each use. A node compares its archive with the state's sums only every few hours.
func (a *Archived) Intact() bool { return a.Checksum == uint32(a.Hash()) }

// Forgotten says that an exchange's archive before FirstBucket is past the receipt retention.
type Forgotten struct{ Exchange, FirstBucket uint32 }

// ExpiredSlots counts those that Expired stands for.
func (c *Changes) ExpiredSlots() int { return c.expiredSlots }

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

// archive takes a row and its hash.
func (c *Changes) archive(bucket uint32, r Row, hash uint64) {
	if c.lastArchived == nil {
		c.lastArchived = make([]int32, 1<<slotHashBits)
	}
	key := slotHash(r.Exchange, r.Shard, r.Site)
	c.Archived.Add(Archived{bucket, c.keep(r), uint32(hash)})
	c.archivedBefore = append(c.archivedBefore, c.lastArchived[key])
	c.lastArchived[key] = int32(c.Archived.Len())
}

func (e *Exchange) saveSlot(shard uint32, i int) {
	c := e.state.changes
	c.Slots.Add(c.keep(e.row(shard, i)))
}

// Unsaved is roughly how many rows are held in memory for TakeChanges.
func (s *State) Unsaved() int { return s.changes.Slots.Len() + s.changes.Archived.Len() }

// UnsavedExpired is what ExpiredSlots would say of the changes so far.
func (s *State) UnsavedExpired() int { return s.changes.expiredSlots }

// TakeChanges returns what has changed since the last call. It must not be modified, and must have been
// saved by the next call, which reuses its memory.
func (s *State) TakeChanges() *Changes {
	for _, e := range s.Exchanges {
		e.rewriteAll()
	}
	c, spent := s.changes, s.taken
	s.changes = &Changes{Uses: c.Uses, closed: c.closed, Slots: spent.Slots.emptied(), Archived: spent.Archived.emptied(), archivedBefore: spent.archivedBefore[:0], lastArchived: spent.lastArchived}
	if spent.Archived.Len() > 0 {
		clear(spent.lastArchived)
	}
	c.Meta, c.Uses, s.taken = s.Meta, nil, c
	c.deleted, c.closed = nil, nil
	c.Meta.Hashes = s.Hashes.clone()
	c.ReadExpired = s.readExpired
	c.Checksum = s.Checksum()
	for _, e := range s.Exchanges {
		e.saveWindows(c)
	}
	return c
}

func (e *Exchange) saveProgress() {
	e.updateProgressChecksum()
	row := Keyed[Progress]{Exchange: e.ID, Value: e.Progress}
	e.state.replaceRow(&e.hashes.progress, row.hash())
	rows := e.state.changes.Progress
	if last := len(rows) - 1; last >= 0 && rows[last].Exchange == e.ID { // as after each of a burst's scores
		rows = rows[:last]
	}
	e.state.changes.Progress = append(rows, row)
}

// saveSite keeps one row for a site, which can make its own large and change it often.
func (e *Exchange) saveSite(id uint32) { e.saveRenewedSite(id, e.renewSite(id)) }

// renewSite is the part of saveSite that changes nothing outside the site. It returns the hash of its row.
func (e *Exchange) renewSite(id uint32) uint64 {
	e.Sites[id].updateProfileChecksums()
	return Keyed[Profile]{e.ID, id, e.Sites[id].Profile}.hash()
}

func (e *Exchange) saveRenewedSite(id uint32, hash uint64) {
	e.noteInSets(id)
	e.tooFewAsTested = false
	c, key := e.state.changes, [2]uint32{e.ID, id}
	row := Keyed[Profile]{e.ID, id, e.Sites[id].Profile}
	e.state.replaceRow(&e.Sites[id].profileHash, hash)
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
	e.checksums.readers[id] = accountLayout.Of(0, &e.Readers[id])
	row := Keyed[Account]{e.ID, id, e.Readers[id]}
	e.state.replaceRow(&e.hashes.readers[id], row.hash())
	e.state.changes.Readers = append(e.state.changes.Readers, row)
}
