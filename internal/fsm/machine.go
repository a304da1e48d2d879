// Package fsm is what the ledger applies commands to. It runs the exchange's rules under a lock,
// saves their rows behind them, and tells the payload store which payloads are in use.
package fsm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// saveEvery is long because large batches are cheap, and nothing waits for them.
	saveEvery = 2 * time.Second
	// So many rows are saved without waiting for saveEvery. Only at maxUnsaved does Apply wait for the store,
	// which stops every answer of this node: that is for a log that is replayed faster than rows can be saved.
	manyUnsaved, maxUnsaved = 350_000, 700_000
	// A save of millions of expired slots takes many seconds. Meanwhile one more row may wait for so many of them.
	expiredPerUnsaved = 4
	// A processor rewrites so many slots in about 2 ms. A request takes the lock several times, so each piece is followed by a
	// pause, which is some times as long.
	rewrittenPerWorker     = 4096
	pauseForRewrite        = 2
	longestPauseForRewrite = 20 * time.Millisecond
)

// Clock is a reading of the ledger's clock.
type Clock struct {
	Ms uint64
	// Since is when this node first saw that reading, on its monotonic clock.
	Since time.Time
}

// Machine implements ledger.Machine. Its locks are taken in the order of their fields, but for uses.slotsMu, which comes just before mu.
type Machine struct {
	// SnapshotArchiveBytes, unless it is 0, is the size of the largest archive that a snapshot carries. Set it before the ledger opens.
	SnapshotArchiveBytes int64

	// These belong to the goroutine that applies.
	uses  uses
	marks ledger.MarkReader
	// checks wait here for TakeChecks.
	checks []ledger.Check

	storeMu sync.RWMutex // written only to swap the store's contents
	store   *state.Store

	saveMu sync.Mutex
	saved  uint64
	// abandoned is set, under saveMu, once a stop has given up a save. Later changes would not follow from the saved rows.
	abandoned bool
	// failure is set, under saveMu, by a save that has panicked, which has the same effect on later changes.
	failure  error
	saveSoon chan struct{}

	// rewriteMu is held through the pauses between pieces, so that a second caller does not fill them.
	rewriteMu sync.Mutex

	mu    sync.RWMutex
	state *exchange.State
	mark  ledger.Mark

	clock  atomic.Pointer[Clock]
	resets atomic.Uint64
	// hasCaughtUp is true from NoteCaughtUp until the next Apply.
	hasCaughtUp atomic.Bool
	// savingExpired counts the expired slots of the latest save.
	savingExpired atomic.Int64
	size          atomic.Pointer[state.Size]
}

// New loads the saved state of the node named self.
func New(self string, store *state.Store, payloads *payload.Store) (*Machine, error) {
	m := &Machine{store: store, saveSoon: make(chan struct{}, 1), uses: uses{self: self, payloads: payloads}}
	return m, m.load()
}

func (m *Machine) load() error {
	st, at, err := m.store.Load()
	if err != nil {
		return err
	}
	return m.adopt(st, at)
}

// adopt takes the state that the store now holds.
func (m *Machine) adopt(st *exchange.State, at state.Position) error {
	members, err := m.marks.Membership(ledger.Mark(at))
	if err != nil {
		return err
	}
	m.uses.recount(st, at.Index, members)
	m.checks = []ledger.Check{latestCheck(st)}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state, m.mark, m.saved = st, ledger.Mark(at), at.Index
	m.clock.Store(&Clock{st.ClockMs, time.Now()})
	return nil
}

// Run saves rows until ctx ends.
func (m *Machine) Run(ctx context.Context) {
	for {
		select {
		case <-time.After(saveEvery):
		case <-m.saveSoon:
		case <-ctx.Done():
			return
		}
		_ = m.Saved(m.measure) // the node reports a checksum mismatch, and the store its own damage
	}
}

// Close closes the store, once the work that requests have left behind in it has ended. Work that comes later waits for ever.
func (m *Machine) Close() error {
	m.storeMu.Lock()
	return m.store.Close()
}

// View runs f on the state as applied here. It must be brief, and keep nothing that can change.
func (m *Machine) View(f func(*exchange.State)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	f(m.state)
}

// ViewWithChecksum is View for an f that asks for the state's Checksum, which is brief only while no slot is due. It also gives
// the index of the last entry that the state has had. After a large expiry it waits for seconds, and holds up nobody else.
func (m *Machine) ViewWithChecksum(f func(s *exchange.State, index uint64)) {
	m.withNoSlotDue(func() { f(m.state, m.mark.Index) })
}

// errCorrupt is why nothing is saved once a checksum has failed to match. A wrong value would be loaded as a right one,
// whereas a start that replays the log from the last rows gives the right state.
var errCorrupt = errors.New("its state has changed in its memory, and is not saved any more. Test its memory, and restart it")

// Saved runs f on the store, once that has every row applied before the call.
func (m *Machine) Saved(f func(*state.Store) error) error {
	m.storeMu.RLock()
	defer m.storeMu.RUnlock()
	if _, err := m.save(); err != nil {
		return err
	}
	return f(m.store)
}

func (m *Machine) save() (index uint64, err error) {
	m.saveMu.Lock()
	defer m.saveMu.Unlock()
	if m.abandoned {
		return 0, state.ErrAbandoned
	}
	// A request's panic is caught, and requests save too. Raised again in Run, it ends the node.
	if m.failure != nil {
		panic(m.failure)
	}
	defer func() {
		if cause := recover(); cause != nil {
			m.failure = fmt.Errorf("a save of the state has panicked: %v\n%s", cause, debug.Stack())
			panic(cause)
		}
	}()
	var mark ledger.Mark
	var changes *exchange.Changes
	var corrupt bool
	m.withNoSlotDue(func() {
		if mark = m.mark; mark.Index == m.saved {
			return
		}
		changes = m.state.TakeChanges()
		corrupt = m.state.CheckIntact() != nil
		select {
		case <-m.saveSoon: // it was for these
		default:
		}
	})
	if changes == nil {
		return m.saved, nil
	}
	if corrupt {
		return 0, errCorrupt
	}
	readExpired := changes.ReadExpired
	changes.ReadExpired = func(x exchange.Expiry, rows []exchange.Row) (_ []exchange.Row, err error) {
		m.View(func(*exchange.State) { rows, err = readExpired(x, rows) })
		return rows, err
	}
	m.savingExpired.Store(int64(changes.ExpiredSlots()))
	if err := m.store.Save(changes, state.Position(mark)); errors.Is(err, exchange.ErrRowChanged) {
		m.View(func(s *exchange.State) { s.MarkCorrupt(rand.Uint32()) })
		return 0, errCorrupt
	} else if errors.Is(err, state.ErrAbandoned) {
		m.abandoned = true
		return 0, err
	} else if err != nil {
		panic(fmt.Errorf("saving the state at index %d: %w", mark.Index, err))
	}
	m.saved = mark.Index
	return m.saved, nil
}

// withNoSlotDue runs f under mu, once the slots that expiries have left have been rewritten. It does that in pieces, so nobody else waits for all.
func (m *Machine) withNoSlotDue(f func()) {
	m.rewriteMu.Lock()
	defer m.rewriteMu.Unlock()
	for {
		more, took := m.rewritePiece(f)
		if !more {
			return
		}
		time.Sleep(min(pauseForRewrite*took, longestPauseForRewrite))
	}
}

func (m *Machine) rewritePiece(ifLast func()) (more bool, took time.Duration) {
	m.uses.slotsMu.Lock()
	defer m.uses.slotsMu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	began, hasEnded := time.Now(), false
	defer func() {
		if !hasEnded { // a request's panic is caught, and would leave a shard half rewritten
			m.state.MarkCorrupt(rand.Uint32())
		}
	}()
	more = m.state.RewriteDue(parallel.Workers(), rewrittenPerWorker)
	hasEnded = true
	if !more {
		ifLast()
	}
	return more, time.Since(began)
}

// AuditEntries reads the audit log.
func (m *Machine) AuditEntries() (auditEntries []wire.AuditEntry, err error) {
	err = m.Saved(func(s *state.Store) (err error) {
		auditEntries, err = s.AuditEntries()
		return err
	})
	return auditEntries, err
}

// ErrReset means that the state has gone back to nothing since a request began.
var ErrReset = errors.New("it is starting again from an empty disk")

// Archive answers questions about slots that are copied after this call.
func (m *Machine) Archive() exchange.Archive { return archive{m, m.Resets()} }

type archive struct {
	m      *Machine
	resets uint64
}

func (a archive) Search(ex, shard uint32, searches []exchange.Search) error {
	a.m.storeMu.RLock()
	defer a.m.storeMu.RUnlock()
	if a.m.Resets() != a.resets {
		return ErrReset
	}
	_, lacking := a.m.store.ArchiveLacks() // now, since the rest may arrive during the search
	// In this order, a row that is saved in between is seen twice rather than never.
	var err error
	a.m.View(func(s *exchange.State) { err = s.SearchRecent(ex, shard, searches) })
	if err == nil {
		err = a.m.store.Search(ex, shard, searches)
	}
	if err == nil {
		err = a.prove(ex, shard, searches, lacking)
	}
	if errors.Is(err, exchange.ErrRowChanged) {
		a.m.View(func(s *exchange.State) { s.MarkCorrupt(rand.Uint32()) })
	}
	return err
}

// prove makes sure that no search has passed over the row that it wanted.
func (a archive) prove(ex, shard uint32, searches []exchange.Search, lacking bool) (err error) {
	var sequels []exchange.Sequel
	for i := range searches {
		if !searches[i].IsProved() {
			sequels = append(sequels, exchange.Sequel{Search: &searches[i]})
		}
	}
	if len(sequels) == 0 {
		return nil
	}
	a.m.View(func(s *exchange.State) { err = s.FollowRecent(ex, shard, sequels) })
	if err == nil {
		err = a.m.store.Follow(ex, shard, sequels)
	}
	if err == nil && lacking && slices.ContainsFunc(sequels, exchange.Sequel.MayHaveMissed) {
		return state.ErrArchiveLacking
	}
	if err == nil {
		a.m.View(func(s *exchange.State) {
			if err = s.Prove(ex, sequels); s.CheckIntact() != nil {
				err = errCorrupt
			}
		})
	}
	return err
}

// Clock reads the ledger's clock as applied here.
func (m *Machine) Clock() Clock { return *m.clock.Load() }

// CountedMs is the ledger's clock as far as the payload store has been told, which in a replay can be far behind Clock.
// A payload that the store still needs has not been erased before that time.
func (m *Machine) CountedMs() uint64 { return m.uses.countedMs.Load() }

// Resets counts the times that the state has gone back to nothing, which voids a barrier passed before.
func (m *Machine) Resets() uint64 { return m.resets.Load() }

// Mark implements ledger.Machine.
func (m *Machine) Mark() ledger.Mark {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.mark
}

// Replaying implements ledger.Machine.
func (m *Machine) Replaying(last uint64) { m.uses.holdBack(last) }

// ReplayEndsAt implements ledger.Machine.
func (m *Machine) ReplayEndsAt(last uint64) { m.uses.moveHold(last) }

// NoteCaughtUp says that the state has been current since the node started, so that no stamp from before can rightly be ahead of its clock.
func (m *Machine) NoteCaughtUp() { m.hasCaughtUp.Store(true) }

// Apply implements ledger.Machine. An entry's result is an exchange.Outcome.
func (m *Machine) Apply(entries []ledger.Entry, mark ledger.Mark) {
	commands, err := commandsOf(entries)
	if err != nil {
		panic(err) // skipping it would make this node's answers differ from the others'
	}
	first := mark.Index
	if len(entries) > 0 {
		first = entries[0].Index
	}

	m.mu.Lock()
	st := m.state
	var erasedBeforeMs uint64
	turn := sched.BeginTurn()
	for i, c := range commands {
		turn.Keep()
		outcome := st.Apply(c)
		entries[i].Result = outcome
		if c.Erases() && outcome.Refusal == nil {
			erasedBeforeMs = st.ClockMs + 1
		} else if c.Genesis != nil || c.BeginIncarnation != nil { // these repeat what a restore has undone
			erasedBeforeMs = max(erasedBeforeMs, st.ErasedBeforeMs())
		}
		if c.Tick != nil {
			m.checks = append(m.checks, latestCheck(st))
		}
	}
	m.mark = mark
	uses, unsaved, expired := st.TakeUses(), st.Unsaved(), st.UnsavedExpired()
	if unsaved > manyUnsaved || expired > manyUnsaved {
		select {
		case m.saveSoon <- struct{}{}:
		default:
		}
	}
	m.mu.Unlock()

	if st.ClockMs != m.Clock().Ms {
		m.clock.Store(&Clock{st.ClockMs, time.Now()})
	}
	members, err := m.marks.Membership(mark)
	if err != nil {
		panic(err) // the ledger has just encoded it
	}
	m.uses.add(usesAt{uses: uses, first: first, last: mark.Index, cutoffMs: st.CutoffMs(), erasedBeforeMs: erasedBeforeMs}, st, members)
	if m.hasCaughtUp.Swap(false) && st.Incarnation != 0 {
		m.uses.adoptClock(st, mark.Index, members)
	}
	if unsaved > maxUnsaved+(expired+int(m.savingExpired.Load()))/expiredPerUnsaved {
		_ = m.Saved(func(*state.Store) error { return nil }) // as in Run
	}
}

// decodedPerWorker is about half a millisecond of work.
const decodedPerWorker = 256 << 10

// commandsOf shares the decoding of a burst among the processors, since only one can apply it.
func commandsOf(entries []ledger.Entry) ([]exchange.Command, error) {
	bytes := 0
	for _, e := range entries {
		bytes += len(e.Command)
	}
	commands, errs := make([]exchange.Command, len(entries)), make([]error, len(entries))
	parallel.For(min(parallel.Workers(), bytes/decodedPerWorker), len(entries), func(_, i int) { commands[i], errs[i] = CommandOf(entries[i]) })
	return commands, cmp.Or(errs...)
}

// CommandOf gives what the rules are to apply for an entry.
func CommandOf(e ledger.Entry) (exchange.Command, error) {
	c, err := exchange.Decode(e.Command)
	if err != nil {
		return c, fmt.Errorf("entry %d of the ledger: %w", e.Index, err)
	}
	if !Counts(c, e.Membership) {
		return c.Voided(), nil
	}
	return c, nil
}

// Counts says whether a command that speaks of the nodes' disks is true of the membership under which it is
// applied. The rules know nothing of nodes, so a command that does not count never reaches them.
func Counts(c exchange.Command, m *ledger.Membership) bool {
	switch {
	case c.Record != nil:
		// If a holder has since lost its disk or the cluster has grown, the payloads may be on a minority.
		return c.Record.Epoch == m.Epoch && m.Covers(c.Record.Holders, partitionsOf(c.Record))
	case c.OpenInquiry != nil:
		return c.OpenInquiry.Epoch == m.Epoch
	case c.DeclareLost != nil:
		// A member that has joined since, or come back with another disk, was not asked. The same goes for
		// nearly all of them if the round was held by a node that was replaying the log from its start.
		return c.DeclareLost.Epoch == m.Epoch
	case c.SetLevel != nil && c.SetLevel.Epoch != 0:
		return c.SetLevel.Epoch == m.Epoch // or a member was not asked which levels it knows
	}
	return true
}

func latestCheck(st *exchange.State) ledger.Check {
	return ledger.Check{Number: st.Hashes.Checks, Hash: st.Hashes.State}
}

// TakeChecks implements ledger.Machine.
func (m *Machine) TakeChecks() []ledger.Check {
	checks := m.checks
	m.checks = nil
	return checks
}

func partitionsOf(r *exchange.Record) (s ledger.Partitions) {
	for i := range r.Uploads {
		s.Add(r.Uploads[i].Shard)
	}
	return s
}

// Checkpoint implements ledger.Machine.
func (m *Machine) Checkpoint() (uint64, error) {
	m.storeMu.RLock()
	defer m.storeMu.RUnlock()
	index, err := m.save()
	if err != nil {
		return 0, err
	}
	return index, m.store.Flush()
}

// Snapshot implements ledger.Machine.
func (m *Machine) Snapshot() (ledger.Mark, io.ReadCloser, error) {
	return m.snapshot(cmp.Or(m.SnapshotArchiveBytes, defaultSnapshotArchiveBytes))
}

func (m *Machine) snapshot(mostArchiveBytes int64) (_ ledger.Mark, rows io.ReadCloser, err error) {
	var at state.Position
	err = m.Saved(func(s *state.Store) (err error) {
		at, rows, err = s.SnapshotForPeer(mostArchiveBytes)
		return err
	})
	return ledger.Mark(at), rows, err
}

// Reset implements ledger.Machine.
func (m *Machine) Reset() error {
	m.storeMu.Lock()
	defer m.storeMu.Unlock()
	m.resets.Add(1)
	defer m.resets.Add(1)
	if err := m.store.Reset(); err != nil {
		return err
	}
	m.uses.holdBack(ledger.UnknownEnd) // the log has gone too
	return m.load()
}

// Whole implements ledger.Machine. No other node's disk is given up on the strength of this one while it lacks a part of the archive
// that another may have.
func (m *Machine) Whole(index uint64) bool {
	return m.store.HasArchiveWithinReach() && m.uses.whole(index)
}

// HasAllWithinReach implements ledger.Machine.
func (m *Machine) HasAllWithinReach(index uint64) bool {
	if _, lacking := m.ArchiveLacks(); lacking && m.uses.whole(index) {
		return true
	}
	return m.uses.counted.Load() >= index && m.uses.payloads.HasAllWithinReach(index)
}

// HasAll is Whole with no exception, and may be called at any time.
func (m *Machine) HasAll(index uint64) bool {
	return m.uses.counted.Load() >= index && m.uses.payloads.Whole(index)
}

// AwaitCounted returns true once the payload store has been told of every entry that was applied before the call.
func (m *Machine) AwaitCounted(ctx context.Context) bool {
	for applied := m.Mark().Index; m.uses.counted.Load() < applied; {
		if !pace.Sleep(ctx, time.Millisecond) {
			return false
		}
	}
	return true
}
