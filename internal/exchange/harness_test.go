package exchange_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

// harness drives a State through encoded commands, and keeps its rows as a store would.
type harness struct {
	t     *testing.T
	state *exchange.State
	nonce uint64
	// replica applies the same commands, but never saves or restarts. Its hashes must be the same all along.
	replica *exchange.State

	applied  int
	saving   *exchange.Changes
	saved    exchange.Changes
	slots    map[[3]uint32]exchange.Row
	archived []exchange.Archived
	// uses counts the references to each payload, as the payload store would.
	uses map[wire.Digest]int
}

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, state: exchange.New(), replica: exchange.New(), slots: map[[3]uint32]exchange.Row{}, uses: map[wire.Digest]int{}}
	h.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin")}})
	return h
}

func (h *harness) apply(c exchange.Command) exchange.Outcome {
	h.t.Helper()
	decoded, err := exchange.Decode(c.Encode())
	if err != nil {
		h.t.Fatal(err)
	}
	o := h.state.Apply(decoded)
	again, _ := exchange.Decode(c.Encode()) // a copy of its own, since a state keeps parts of a command
	h.replica.Apply(again)
	if ours, theirs := h.state.Hashes, h.replica.Hashes; ours.State != theirs.State {
		h.t.Fatalf("saving or restarting has changed the state's hash:\n%+v\n%+v", ours, theirs)
	}
	if refusal := h.state.TestEveryChecksum(); refusal != nil {
		h.t.Fatalf("a command has changed something and not sealed it again: %+v", c)
	}
	for _, u := range h.state.TakeUses().All() {
		if u.UntilMs == 0 {
			h.uses[u.Digest]++
		} else if h.uses[u.Digest]--; h.uses[u.Digest] == 0 {
			delete(h.uses, u.Digest)
		}
	}
	if h.applied++; h.applied%3 == 0 {
		h.startSaving()
	}
	return o
}

// startSaving leaves the rows that it takes unsaved until the next call, as a slow disk would.
func (h *harness) startSaving() {
	if h.saving != nil {
		h.save(h.saving)
	}
	h.saving = h.state.TakeChanges()
}

func (h *harness) saveAll() {
	h.startSaving()
	h.startSaving()
}

func (h *harness) save(c *exchange.Changes) {
	s := &h.saved
	s.Meta, s.AuditEntries = c.Meta, append(s.AuditEntries, c.AuditEntries...)
	s.Checksum = c.Checksum
	for _, config := range c.Configs {
		s.Configs = wire.Padded(s.Configs, int(config.ID)+1, config)
		s.Configs[config.ID] = config
	}
	s.Progress, s.Sites, s.Readers = upsert(s.Progress, c.Progress), upsert(s.Sites, c.Sites), upsert(s.Readers, c.Readers)
	s.Validations = upsert(s.Validations, c.Validations)
	s.Audits = upsert(s.Audits, c.Audits)
	s.Trends = upsert(s.Trends, c.Trends)
	s.Freed = slices.DeleteFunc(upsert(s.Freed, c.Freed), func(r exchange.Keyed[exchange.FreedOfShard]) bool { return slices.Contains(c.Deleted, r.Exchange) })
	s.EndedTokens = append(s.EndedTokens, c.EndedTokens...)
	for _, row := range c.Calibrations {
		i, found := h.findCalibration(row.Exchange, row.Calibration.ID)
		if found {
			s.Calibrations[i] = row
		} else {
			s.Calibrations = slices.Insert(s.Calibrations, i, row)
		}
	}
	for _, dropped := range c.DroppedCalibrations {
		i, _ := h.findCalibration(dropped.Exchange, dropped.ID)
		s.Calibrations = slices.Delete(s.Calibrations, i, i+1)
	}
	for i := range c.Slots.Len() {
		r := *c.Slots.At(i)
		h.slots[[3]uint32{r.Exchange, r.Shard, r.Site}] = r
	}
	for _, expiry := range c.Expired {
		expired, err := c.ReadExpired(expiry, nil)
		if err != nil {
			h.t.Fatal(err)
		}
		for _, r := range expired {
			if key := [3]uint32{r.Exchange, r.Shard, r.Site}; r.Version >= h.slots[key].Version {
				h.slots[key] = r
			}
		}
	}
	maps.DeleteFunc(h.slots, func(_ [3]uint32, r exchange.Row) bool { return r.IsFreed() || slices.Contains(c.Deleted, r.Exchange) })
	for i := range c.Archived.Len() {
		h.archived = append(h.archived, *c.Archived.At(i))
	}
	for _, closed := range c.Closed {
		s.Windows = slices.DeleteFunc(s.Windows, func(w exchange.Window) bool { return w.Exchange == closed.Exchange && w.UntilMs == closed.UntilMs })
	}
	s.Windows = append(s.Windows, c.Windows...)
	slices.SortStableFunc(s.Windows, func(a, b exchange.Window) int { return cmp.Compare(a.UntilMs, b.UntilMs) })
	for _, f := range c.Forgotten {
		h.archived = slices.DeleteFunc(h.archived, func(a exchange.Archived) bool { return a.Exchange == f.Exchange && a.Bucket < f.FirstBucket })
	}
}

func (h *harness) findCalibration(ex uint32, id wire.CalibrationID) (int, bool) {
	return slices.BinarySearchFunc(h.saved.Calibrations, id, func(row exchange.CalibrationRow, id wire.CalibrationID) int {
		return cmp.Or(cmp.Compare(row.Exchange, ex), cmp.Compare(row.Calibration.ID, id))
	})
}

func upsert[T any](rows, changed []exchange.Keyed[T]) []exchange.Keyed[T] {
	for _, r := range changed {
		i, found := slices.BinarySearchFunc(rows, r, func(a, b exchange.Keyed[T]) int {
			return cmp.Or(cmp.Compare(a.Exchange, b.Exchange), cmp.Compare(a.ID, b.ID))
		})
		if found {
			rows[i] = r
		} else {
			rows = slices.Insert(rows, i, r)
		}
	}
	return rows
}

// restart goes on from the saved rows alone.
func (h *harness) restart() {
	h.t.Helper()
	h.saveAll()
	loaded := exchange.Load(&h.saved)
	loaders := []*exchange.SlotLoader{loaded.NewSlotLoader(), loaded.NewSlotLoader()}
	for r := range maps.Values(h.slots) {
		if err := loaders[r.Shard%2].Load(&r); err != nil {
			h.t.Fatal(err)
		}
	}
	for _, loader := range loaders {
		if err := loader.Finish(); err != nil {
			h.t.Fatal(err)
		}
	}
	for i, e := range h.state.Exchanges {
		for id := range uint32(len(e.Sites)) {
			if diff := gocmp.Diff(wording.SiteStatus(e, id), wording.SiteStatus(loaded.Exchanges[i], id)); diff != "" {
				h.t.Fatalf("a restart changed a site's standing:\n%s", diff)
			}
		}
	}
	recounted := map[wire.Digest]int{}
	loaded.EachUse(func(u exchange.Use) { recounted[u.Digest]++ })
	if !maps.Equal(recounted, h.uses) {
		h.t.Fatalf("%d payloads are in use after a restart, and %d before", len(recounted), len(h.uses))
	}
	h.state = loaded
}

func (h *harness) Search(ex, shard uint32, searches []exchange.Search) error {
	if err := h.state.SearchRecent(ex, shard, searches); err != nil {
		return err
	}
	for _, a := range slices.Backward(h.archived) {
		for i := range searches {
			if s := &searches[i]; a.Exchange == ex && a.Shard == shard && a.Site == s.Site && s.Wants(&a.Receipt) {
				s.Found = &a.Row
			}
		}
	}
	return nil
}

func (h *harness) adminOp(ex string, a exchange.AdminOp) exchange.Command {
	h.nonce++
	a.By, _ = h.state.Principal(wire.HashToken("admin"))
	a.Exchange, a.AdminOpID = ex, exchange.AdminOpID{StampMs: h.state.ClockMs, Nonce: h.nonce}
	return exchange.Command{AdminOp: &a}
}

func (h *harness) step(ms uint64) {
	h.apply(exchange.Command{Tick: &exchange.Tick{FromMs: h.state.ClockMs, StepMs: ms}})
}

// submit gives the settled verdict, or false if the record was void.
func (h *harness) submit(stampMs uint64, u exchange.Upload) (exchange.Verdict, bool) {
	o := h.apply(exchange.Command{Record: &exchange.Record{StampMs: stampMs, Uploads: []exchange.Upload{u}}})
	if o.Verdicts == nil {
		return exchange.Verdict{}, false
	}
	v := o.Verdicts[0]
	if v.InDoubt {
		v, _ = exchange.Resolve(h, &u, v)
	}
	return v, true
}

// version gives the newest version for number 0.
func (h *harness) version(e *exchange.Exchange, shard uint32, number uint64) (*exchange.Version, *wire.Refusal) {
	if number == 0 {
		v := new(exchange.Version)
		return v, e.Newest(shard, v)
	}
	past, refusal := e.Past(shard)
	if refusal != nil {
		return nil, refusal
	}
	v, err := past.Version(h, number)
	return v, wire.AsRefusal(err)
}

func digestOf(parts ...any) wire.Digest { return wire.HashToken(fmt.Sprint(parts...)) }
