package logbackup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"

	"filippo.io/age"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// A replay saves its rows once it has changed so many, or applied so much log. That bounds its memory, beside that of the state.
const (
	mostUnsavedRows  = 500_000
	mostUnsavedBytes = 64 << 20
)

// ReplayOptions tell Replay what to do.
type ReplayOptions struct {
	// Dir is a follower's folder, or one of its chains.
	Dir        string
	Identities []age.Identity
	// Out is the new backup, which is encrypted to Recipients. With no Out, only the list is made.
	Out        string
	Recipients []age.Recipient
	// Scratch is the directory whose disk has the state's rows meanwhile.
	Scratch string
	// AllowMissing stops at the last whole part of a log that is damaged. Confirmed acts may then be undone.
	AllowMissing bool
	Progress     func(entries uint64)
}

// Replayed describes the outcome of a replay.
type Replayed struct {
	backup.Summary
	// From is the full backup that it began with, and Entries is how many it applied to that.
	From    string `json:"from"`
	Entries uint64 `json:"entries"`
	// Warnings say what was passed over.
	Warnings []string `json:"warnings,omitempty"`
	// List is for an override.
	List wire.Revocations `json:"-"`
}

// A replay applies the log to one full backup.
type replay struct {
	ReplayOptions
	Replayed
	authority wire.Digest
	source    *source
	// chains begins with the one whose backup it is.
	chains []*chain
	// lastGood is the last index at which nothing was known to be wrong. No record that ends after stopAt is applied.
	lastGood, stopAt uint64
	unsavedBytes     int

	store  *state.Store
	state  *exchange.State
	cursor *ledger.Cursor
	parts  *wire.PartReader
}

var (
	// errBadBackup marks what an earlier full backup may get past, and errBadLog what none can.
	errBadBackup = errors.New("is not a usable backup")
	errBadLog    = errors.New("the log cannot be replayed to its end")
)

// Replay applies a folder's log to its newest full backup or, if that is damaged, to an earlier one that the log reaches back to.
// It fails unless it comes to the last act that may have been confirmed.
func Replay(ctx context.Context, o ReplayOptions) (Replayed, error) {
	from, err := openSource(o.Dir)
	if err != nil {
		return Replayed{}, err
	}
	chains := from.chains
	removeAbandonedScratch(o.Scratch)
	var failures []error
	for i, c := range slices.Backward(chains) {
		if !c.hasFull() {
			continue
		}
		r := &replay{ReplayOptions: o, source: from, chains: chains[i:], stopAt: math.MaxUint64}
		err := r.run(ctx)
		if errors.Is(err, errBadLog) && o.AllowMissing {
			failures = append(failures, err)
			r = &replay{ReplayOptions: o, source: from, chains: chains[i:], stopAt: r.lastGood}
			err = r.run(ctx)
		}
		if err == nil {
			for _, failure := range failures {
				r.Warnings = append(r.Warnings, failure.Error())
			}
			return r.Replayed, nil
		}
		if errors.Is(err, errBadLog) {
			err = fmt.Errorf("%w\nNext: use another copy of the folder, or pass --allow-missing to replay the part that is whole, which may undo confirmed acts", err)
		}
		failures = append(failures, err)
		if !errors.Is(err, errBadBackup) {
			break
		}
	}
	if len(failures) == 0 {
		return Replayed{}, fmt.Errorf("%s has no chain with a full backup\nNext: name the folder that \"logitx backup --follow\" wrote to. Its first full backup may not have been finished", o.Dir)
	}
	return Replayed{}, errors.Join(failures...)
}

// A source is a follower's folder, or one chain of it.
type source struct {
	chains     []*chain
	isOneChain bool
	goal       goal
}

// openSource reads the goal before the chains, since a follower may be adding to both.
func openSource(dir string) (*source, error) {
	if _, err := os.Stat(filepath.Join(dir, chainFile)); err != nil {
		s := &source{goal: readGoal(dir)}
		s.chains, err = listChains(dir)
		return s, err
	}
	absolute, err := filepath.Abs(dir)
	number, _ := chainNumber(filepath.Base(absolute))
	return &source{chains: []*chain{openChain(dir, number)}, isOneChain: true, goal: readGoal(filepath.Dir(absolute))}, err
}

func (r *replay) run(ctx context.Context) (err error) {
	r.From, _ = r.chains[0].full()
	r.authority = r.chains[0].Authority
	full, err := backup.Open(r.From, r.Identities)
	if errors.Is(err, backup.ErrNoKey) {
		return r.blameKeyOrBackup(err)
	} else if err != nil {
		return r.blameBackup(err)
	}
	defer full.Close()
	scratch := newScratchFS(r.Scratch)
	defer scratch.close()
	if r.store, err = state.Open(scratch, "rows", slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	defer context.AfterFunc(ctx, r.store.AbandonFlushes)()
	if err := r.load(full); err != nil {
		return r.blameBackup(err)
	}
	saved := map[wire.Digest]struct{}{}
	r.state.EachLive(func(row exchange.Row) { saved[row.Digest] = struct{}{} })
	if err := r.applyLog(ctx); err != nil {
		return err
	}
	if err := r.checkEnd(); err != nil {
		return err
	}
	if err := r.makeList(); err != nil || r.Out == "" {
		return err
	}
	return r.writeBackup(ctx, saved)
}

// checkEnd fails a log that has ended before the last confirmed act, unless that was asked for.
func (r *replay) checkEnd() error {
	from := r.source
	switch err := cmp.Or(r.checkOrder(), from.goal.check(r.state.AuditPoint(), r.chains)); {
	case err == nil, r.stopAt != math.MaxUint64:
	case from.isOneChain && from.goal.Chain > r.chains[0].number:
		r.Warnings = append(r.Warnings, fmt.Sprintf("%s is an earlier chain: %v", r.Dir, err))
	default:
		return fmt.Errorf("%w: %w", errBadLog, err)
	}
	return nil
}

// checkOrder fails if a chain with a lower number begins after the replay's end, as when old chains have been copied into
// a folder that has begun again at 1.
func (r *replay) checkOrder() error {
	all := r.source.chains
	for _, c := range slices.Backward(all[:len(all)-len(r.chains)]) {
		if cmp.Or(cmp.Compare(c.Incarnation, r.state.Incarnation), cmp.Compare(c.After.Index, r.cursor.Index())) > 0 {
			return fmt.Errorf("%s is of a later time than the chains with higher numbers; move those out of the folder, and repeat this", c.dir)
		}
	}
	return nil
}

// blameKeyOrBackup is for a full backup that the key does not open. A chain's batches are encrypted to the same keys.
func (r *replay) blameKeyOrBackup(noKey error) error {
	for record, err := range r.chains[0].records() {
		if err != nil {
			break
		}
		if _, err := record.batch(r.Identities); err != nil {
			return noKey
		}
		return r.blameBackup(errors.New("its first bytes are damaged, for the key opens the log beside it"))
	}
	return r.blameBackup(noKey)
}

// blameBackup leaves out a full disk and the like, which an earlier backup would meet too.
func (r *replay) blameBackup(err error) error {
	if failed, ok := errors.AsType[*os.PathError](err); ok && failed.Path != r.From {
		return err
	}
	return fmt.Errorf("%s %w: %w", r.From, errBadBackup, err)
}

// load reads the full backup up to its payloads. The state has a checksum of its own.
func (r *replay) load(full io.Reader) (err error) {
	if r.parts, err = wire.NewPartReader(full, wire.MediaBackup, &r.Backup); err != nil {
		return err
	}
	if err := r.Level.Check(); err != nil {
		return err
	}
	var at state.Position
	if r.state, at, err = r.store.Restore(r.parts.Reader(wire.PartState)); err != nil {
		return err
	}
	r.lastGood = at.Index
	r.cursor, err = ledger.NewCursor(ledger.Mark(at))
	return err
}

// applyLog goes on to the end of the folder, since only what lies beyond a break tells whether that matters.
func (r *replay) applyLog(ctx context.Context) error {
	var broken error
	for i, c := range r.chains {
		if i > 0 && broken == nil && (c.damage == nil && !c.Continues || c.number != r.chains[i-1].number+1) {
			broken = fmt.Errorf("%s does not go on from entry %d, where the log before it ends", c.dir, r.cursor.Index())
		}
		for record, err := range c.records() {
			switch {
			case ctx.Err() != nil:
				return ctx.Err()
			case r.cursor.Index() == r.stopAt:
				return nil
			case err != nil:
				return fmt.Errorf("%w: %w", errBadLog, err)
			case broken != nil:
			case record.End.Index <= r.cursor.Index():
				if record.Incarnation > r.state.Incarnation { // the log of a restored cluster begins again at low indexes
					broken = fmt.Errorf("%s is of history %d, and does not go on from the log of history %d", record.segment, record.Incarnation, r.state.Incarnation)
				}
			case record.AfterIndex > r.cursor.Index():
				broken = holeBefore(&record, r.cursor.Index())
			default:
				if err := r.apply(&record); err != nil {
					return err
				}
			}
			if broken != nil && record.Confirms {
				return fmt.Errorf("%w: %w", errBadLog, broken)
			}
		}
	}
	if broken != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%v; no act was confirmed on the strength of what follows", broken))
	} else if torn := r.chains[len(r.chains)-1].describeTornEnd(); torn != "" {
		r.Warnings = append(r.Warnings, torn)
	}
	return nil
}

func (r *replay) apply(record *record) error {
	bad := func(err error) error {
		return fmt.Errorf("%w: up to entry %d, in %s: %w", errBadLog, record.End.Index, record.segment, err)
	}
	batch, err := record.batch(r.Identities)
	if err != nil {
		return bad(err)
	}
	before := r.cursor.Index()
	entries, err := r.cursor.Advance(runOf(&batch))
	if err != nil {
		return bad(err)
	}
	for _, entry := range entries {
		command, err := fsm.CommandOf(entry)
		if err != nil {
			return bad(fmt.Errorf("%w; a later release may read it", err))
		}
		r.state.Apply(command)
		r.state.TakeUses()
	}
	// Otherwise the checksum of every later batch would go through all that an expiry has left due.
	r.state.RewriteDue(1, math.MaxInt)
	if refusal := r.state.CheckIntact(); refusal != nil {
		return errors.New("the state has changed in this machine's memory\nNext: repeat the command on another machine")
	}
	if want := batch.State; want != nil {
		got := r.state.LogState()
		if got.Time = want.Time; got != *want {
			return bad(errors.New("the state differs from the one that the cluster had there"))
		}
		r.Time = want.Time
	}
	r.authority, r.lastGood = batch.Authority, r.cursor.Index()
	r.Entries += r.cursor.Index() - before
	r.Progress(r.Entries)
	r.unsavedBytes += len(batch.Entries)
	if r.state.Unsaved()+r.state.UnsavedExpired() < mostUnsavedRows && r.unsavedBytes < mostUnsavedBytes {
		return nil
	}
	return r.saveRows()
}

func (r *replay) saveRows() error {
	r.unsavedBytes = 0
	return r.store.Save(r.state.TakeChanges(), state.Position(r.cursor.Mark()))
}

func (r *replay) makeList() error {
	if err := r.saveRows(); err != nil {
		return err
	}
	log, err := r.store.AuditEntries()
	if err != nil {
		return err
	}
	r.AuditEntries, r.Incarnation, r.Level = r.state.AuditEntries, r.state.Incarnation, r.state.LoggedLevel()
	r.List = wire.Revocations{Format: wire.Format, Authority: r.authority, Time: r.Time}
	err = exchange.ListRevocations(&r.List, func(read func(*exchange.State) error) error { return read(r.state) })
	exchange.CompleteFromAuditLog(&r.List, log)
	return err
}
