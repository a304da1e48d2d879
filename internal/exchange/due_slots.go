package exchange

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/wire"
)

// To rewrite a slot takes half a microsecond, and one step of the clock can end millions of receipts. So an expiry changes only
// the seats and the counts, and leaves the slots due: they still say that their receipts are live. When a node rewrites
// them is its own affair, because nothing that the rules give depends on it:
//
//   - Whoever reads a slot gets it as it will be, from shard.receipt or shard.current.
//   - Whoever replaces or frees a slot first rewrites it, with rewriteIfDue.
//   - The payloads of due slots have their places in a window, and payloadsOf reads them from the slots.
//   - The sums of the rows and of the window lack what the rewriting will add, so Checksum works that out, and a window
//     is rewritten before it closes.

// dueSlots is the latest expiry of a shard, until all of its slots have been rewritten.
type dueSlots struct {
	lapse
	storedChecksum checksum.Sum
	// sites is in rising order, and shared with Changes.Expired.
	sites               []uint32
	storedSitesChecksum checksum.Sum
	// early has the payloads of the slots that were rewritten ahead of the others, and may since have been taken.
	early               []Payload
	storedEarlyChecksum checksum.Sum
	// run is the place of all the payloads in their window.
	run *run
}

// A lapse is all that an expiry takes from the moment at which it happens.
type lapse struct {
	version, untilMs               uint64
	shard, oldestAccepted, in, atS uint32
	level                          wire.Level
}

func (l *lapse) checksum() checksum.Sum {
	return checksum.Sum(0).With(l.version, l.untilMs, uint64(l.shard), uint64(l.oldestAccepted), uint64(l.in), uint64(l.atS), uint64(l.level))
}

func (l *lapse) end(r *Receipt) {
	r.Status, r.End, r.EndedIn, r.EndedAtS = Expired, l.version, l.in, l.atS
}

func (e *Exchange) testDue(d *dueSlots) {
	if d != nil {
		e.state.expect(d.storedChecksum, d.checksum())
	}
}

// isDue takes a receipt as its slot has it.
func (sh *shard) isDue(r *Receipt) bool {
	return sh.due != nil && r.Status == Live && r.Version <= sh.due.version && isStale(r.Generation, sh.due.oldestAccepted) != 0
}

// current takes a receipt as its slot has it, and gives an expired copy if the slot is due.
func (sh *shard) current(r *Receipt) *Receipt {
	if !sh.isDue(r) {
		return r
	}
	expired := *r
	sh.due.end(&expired)
	return &expired
}

// payloadOfDue gives that of seat i, as it was charged when its receipt expired.
func (e *Exchange) payloadOfDue(d *dueSlots, i int) Payload {
	sh := &e.shards[d.shard]
	e.testSeat(sh, i)
	r := sh.stored(i)
	e.state.expect(1, checksum.Sum(checksum.Flag(sh.isDue(r))))
	return Payload{r.Digest, d.shard, r.Site, e.appendedClassesAt(d.level, sh.weights(i, 2*len(e.Classes)))}
}

// rewriteSlot changes nothing outside the shard. It returns what is to be added to the sum of the rows for the slot's own row.
func (e *Exchange) rewriteSlot(d *dueSlots, i int) uint64 {
	sh := &e.shards[d.shard]
	row := e.storedRow(d.shard, i)
	before := row.Hash()
	d.end(&row.Receipt)
	d.end(sh.stored(i))
	e.noteChange(sh, i)
	return row.Hash() - before
}

// rewriteIfDue must come before the slot of seat i is taken or freed.
func (e *Exchange) rewriteIfDue(sh *shard, i int) {
	if d := sh.due; sh.isDue(sh.stored(i)) {
		d.early = append(d.early, e.payloadOfDue(d, i))
		d.storedEarlyChecksum = checksum.Of(d.storedEarlyChecksum, d.early[len(d.early)-1:])
		e.state.rowsSum.add(e.rewriteSlot(d, i))
	}
}

// duePayloads lists all the payloads of an expiry, and changes nothing. It calls then for each seat that is still due, once it has read its slot.
func (e *Exchange) duePayloads(d *dueSlots, then func(i int)) []Payload {
	e.testDue(d)
	e.state.expect(d.storedSitesChecksum, checksum.Of(0, d.sites))
	e.state.expect(d.storedEarlyChecksum, checksum.Of(0, d.early))
	sh, payloads := &e.shards[d.shard], make([]Payload, len(d.sites))
	early := slices.SortedFunc(slices.Values(d.early), func(a, b Payload) int { return cmp.Compare(a.Site, b.Site) })
	var seatRoom, placeRoom [WarmTogether]uint32
	cursor := e.seatsFrom(sh, 0)
	for place := 0; place < len(d.sites); {
		seats, places := seatRoom[:0], placeRoom[:0]
		for ; place < len(d.sites) && len(seats) < WarmTogether; place++ {
			if len(early) > 0 && early[0].Site == d.sites[place] {
				payloads[place], early = early[0], early[1:]
				continue
			}
			seat := cursor.next()
			for seat >= 0 && sh.seats[seat].site < d.sites[place] {
				seat = cursor.next()
			}
			seat = max(seat, 0) // only a corrupt state lacks it
			e.state.expect(checksum.Sum(d.sites[place]), checksum.Sum(sh.seats[seat].site))
			seats, places = append(seats, uint32(seat)), append(places, uint32(place))
		}
		sh.warm(seats, 2*len(e.Classes))
		for k, i := range seats {
			payloads[places[k]] = e.payloadOfDue(d, int(i))
			then(int(i))
		}
	}
	return payloads
}

func (e *Exchange) sumOfHashes(payloads []Payload, untilMs uint64) (sum uint64) {
	for i := range payloads {
		sum += payloads[i].hash(e.ID, untilMs)
	}
	return sum
}

// dueRowsSum is what rewriteAll would add to the sum of the rows.
func (e *Exchange) dueRowsSum() (sum uint64) {
	for _, d := range e.due {
		if d.run.isFilled() {
			continue
		}
		payloads := e.duePayloads(d, func(i int) {
			before := e.storedRow(d.shard, i)
			sum += e.slotHash(d.shard, i) - before.Hash()
		})
		sum += e.sumOfHashes(payloads, d.untilMs)
	}
	return sum
}

// rewriteCostInItems is how much more work a slot is than the items for which workersFor is made.
const rewriteCostInItems = 16

// rewrite finishes some expiries, of which no two may be of one shard. A worker changes only its own shard and run, and the rest is sums.
func (e *Exchange) rewrite(due []*dueSlots) {
	var slots int
	for _, d := range due {
		slots += len(d.sites)
	}
	sums := make([]struct{ rows, payloads uint64 }, len(due))
	parallel.For(workersFor(rewriteCostInItems*slots), len(due), func(_, k int) {
		d := due[k]
		var ofRows uint64
		d.run.fill(e.duePayloads(d, func(i int) { ofRows += e.rewriteSlot(d, i) }))
		sums[k].rows, sums[k].payloads = ofRows, e.sumOfHashes(d.run.payloads, d.untilMs)
		e.shards[d.shard].due = nil
	})
	for k, d := range due {
		e.state.rowsSum.add(sums[k].rows)
		e.enterPayloads(e.findWindow(d.untilMs), d.run.payloads, sums[k].payloads)
	}
}

// rewriteOldest finishes the earliest expiries, for as long as it is told to go on.
func (e *Exchange) rewriteOldest(goOn func(*dueSlots) bool) {
	var due []*dueSlots
	for ; len(e.due) > 0; e.due[0], e.due = nil, e.due[1:] {
		d := e.due[0]
		if e.testDue(d); d.run.isFilled() { // a later expiry of its shard has come first
			continue
		}
		if !goOn(d) {
			break
		}
		due = append(due, d)
	}
	if len(due) > 0 {
		e.rewrite(due)
	}
}

func (e *Exchange) rewriteAll() { e.rewriteOldest(func(*dueSlots) bool { return true }) }

// RewriteDue rewrites some of the slots that expiries have left due, and says whether any are left. It takes whole shards, until each of so
// many workers can have slotsEach. It changes no answer, but it does write to the state. TakeChanges rewrites all that are left.
func (s *State) RewriteDue(workers, slotsEach int) (more bool) {
	var share int
	for _, e := range s.Exchanges {
		e.rewriteOldest(func(d *dueSlots) bool {
			if workers == 0 {
				return false
			}
			if share += len(d.sites); share >= slotsEach {
				workers, share = workers-1, 0
			}
			return true
		})
		more = more || len(e.due) > 0
	}
	return more
}
