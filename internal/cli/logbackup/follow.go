package logbackup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"filippo.io/age"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// MostLogBytes is the default of Options.FullAfterBytes. A replay of that much takes about 20 minutes.
	MostLogBytes = 8 << 30
	// reportEvery is how often the cluster hears of a follower that has saved no new act.
	reportEvery = 5 * time.Second
	// longestRequest ends the wait on connections that have all gone silent, however patient a full backup must be.
	longestRequest = 30 * time.Second
	// retryPause follows a failure, and complainEvery bounds the lines about those.
	retryPause    = 500 * time.Millisecond
	complainEvery = time.Minute
	lockFile      = "follow.lock"
)

// Options tell Follow what to do.
type Options struct {
	Dir string
	// Home is a directory outside Dir's volume, in which the follower remembers which folder Dir is.
	Home string
	// Keys are the public ones to encrypt to.
	Keys []string
	// Keep is how many full backups stay, each with the log after it.
	Keep int
	// A new chain begins once the present one spans FullEvery on the ledger's clock, or has FullAfterBytes of log.
	FullEvery      time.Duration
	FullAfterBytes int64
	// Timeout is how long the cluster may be silent before a full backup begins again.
	Timeout time.Duration
	Log     *slog.Logger
}

type follower struct {
	Options
	client     *client.Client
	recipients []age.Recipient
	place      *backup.Place
	// lock is nil while Dir does not lead to the folder.
	lock *os.File
	// hasRenewedMark says that it has done so since it took the lock.
	hasRenewedMark bool
	// trail is nil until there is a chain to write to.
	trail   *trail
	segment segmentWriter
	full    fullBackups
	// saved is the latest state that the trail is known to lead to, and reported the latest that the cluster has been told of.
	saved, reported wire.SavedLog
	reportedAt      time.Time
	// isBehind says that the last batch had no room for all that its node had.
	isBehind bool
}

// errRefused marks the failures that no waiting will cure.
var errRefused = errors.New("the log cannot be followed")

// Follow saves the cluster's log until ctx ends. It outlasts any failure of nodes, links or its disk, and fails only where
// a person must act: at a token that has ended, a cluster below level 3, or a folder that is another's.
func Follow(ctx context.Context, c *client.Client, o Options) error {
	recipients, err := backup.ParseRecipients(o.Keys)
	if err != nil {
		return err
	}
	o.Keys = slices.Sorted(slices.Values(o.Keys))
	f := &follower{Options: o, client: c, recipients: recipients}
	if f.place, err = backup.NewPlace(o.Dir, o.Home); err != nil {
		return err
	}
	defer f.leaveFolder()
	if err := f.open(); err != nil && !errors.Is(err, backup.ErrElsewhere) {
		return err
	}
	var complainedAt time.Time
	for {
		err := f.step(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil && !complainedAt.IsZero():
			complainedAt = time.Time{}
			o.Log.Info("the log is being saved again")
		case err == nil:
		case client.LacksRoute(err):
			return wire.Refuse(wire.NeedsUpgrade, "a log backup needs level %d, and most nodes run an earlier release", wire.Level3)
		case errors.Is(err, errRefused), wire.IsFinal(err):
			return err
		default:
			if time.Since(complainedAt) > complainEvery {
				complainedAt = time.Now()
				o.Log.Error("cannot save the log just now, and will keep trying", "error", err)
			}
			pace.Sleep(ctx, retryPause)
		}
	}
}

// lockFolder leaves the folder's own lock to "logitx backup DIR --keep".
func lockFolder(dir string) (*os.File, error) {
	lock, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) { // some file systems have no locks
		return nil, errors.Join(fmt.Errorf("another \"logitx backup --follow\" is writing to %s\nNext: stop it, or give this one a folder of its own", dir), lock.Close())
	}
	return lock, nil
}

// open takes the folder, and goes on with its trail if that is whole.
func (f *follower) open() (err error) {
	if err := f.place.Enter(); err != nil {
		return err
	}
	if f.place.NotRemembered != nil {
		f.Log.Warn("the folder cannot be remembered", "error", f.place.NotRemembered)
	}
	if f.lock, err = lockFolder(f.Dir); err != nil {
		return err
	}
	if err := removeLeftovers(f.Dir); err != nil {
		f.Log.Warn("an unfinished backup still takes room; delete it yourself", "error", err)
	}
	chains, err := listChains(f.Dir)
	if err != nil {
		f.leaveFolder()
		return err
	}
	t, err := resume(chains)
	switch {
	case err != nil:
		f.Log.Error("the newest chain is not known to be whole, so a new one begins", "error", err)
	case t == nil:
	case !t.isEncryptedTo(f.Keys):
		f.Log.Info("the keys have changed, so a new chain begins")
	default:
		f.trail = t
		f.Log.Info("going on with a chain", "chain", t.chain.dir, "after_entry", t.end.Index)
	}
	return nil
}

// step saves one batch, and then does whatever that has made due.
func (f *follower) step(ctx context.Context) error {
	if f.lock == nil {
		if err := f.open(); err != nil {
			return err
		}
	}
	batch, err := f.fetch(ctx)
	if err != nil {
		return err
	}
	if err := f.checkFolder(); err != nil {
		return err
	}
	f.isBehind = batch.State == nil
	if batch.Gap {
		err = f.beginAfterGap(&batch)
	} else {
		f.tendFullBackup(ctx, batch.Incarnation)
		err = f.save(&batch)
	}
	if err != nil || f.isBehind {
		return err
	}
	f.saved = batch.State.SavedLog
	if err := f.report(ctx); err != nil || f.trail == nil {
		return err
	}
	age := time.Duration(f.saved.ClockMs-min(f.trail.chain.ClockMs, f.saved.ClockMs)) * time.Millisecond
	if (age >= f.FullEvery || f.trail.chainBytes >= f.FullAfterBytes) && f.trail.hasOwnFull() {
		return f.beginChain(&batch, true)
	}
	return nil
}

func (f *follower) save(batch *wire.LogBatch) error {
	t := f.trail
	if batch.End == t.end {
		return nil
	}
	record, err := encodeRecord(batch, t.hasBackup(), f.recipients)
	if err != nil {
		return err
	}
	if err := f.segment.append(t.chain, t.end.Index+1, record); err != nil {
		f.checkTrail()
		return err
	}
	t.end, t.incarnation, t.confirms = batch.End, batch.Incarnation, t.hasBackup()
	t.chainBytes += int64(len(record))
	t.files[f.segment.file.Name()] = &knownFile{Stored: f.segment.stored}
	return nil
}

// checkFolder lets go of everything if Dir no longer leads to the folder that is locked. The next step looks for it again.
func (f *follower) checkFolder() error {
	err := f.place.Check()
	if err == nil && !isAt(f.lock, f.lock.Name()) {
		err = fmt.Errorf("%s has been replaced or deleted", f.lock.Name())
	}
	if err != nil {
		f.leaveFolder()
	}
	return err
}

func isAt(file *os.File, path string) bool {
	open, openErr := file.Stat()
	named, namedErr := os.Stat(path)
	return openErr == nil && namedErr == nil && os.SameFile(open, named)
}

// checkTrail gives up a trail that could no longer be replayed from Dir.
func (f *follower) checkTrail() (whole bool) {
	err := f.trail.check()
	if f.checkFolder() != nil {
		return false
	}
	if err != nil {
		f.Log.Error("the folder could no longer be replayed to its end, so a new chain begins", "error", err)
		f.leaveTrail()
	}
	return err == nil
}

// report is what confirms acts. All that it speaks of is synced, follows a full backup, and has just been found unchanged.
func (f *follower) report(ctx context.Context) error {
	isDue := f.saved.AuditPoint != f.reported.AuditPoint || time.Since(f.reportedAt) >= reportEvery
	if !isDue || !f.checkTrail() || !f.trail.confirms {
		return nil
	}
	if !f.hasRenewedMark {
		if err := f.place.Renew(); err != nil {
			f.Log.Warn("the folder's mark could not be renewed, so an earlier copy of the folder may pass for it", "error", err)
		}
		f.hasRenewedMark = true
	}
	if err := cmp.Or(f.noteConfirmed(), f.checkFolder()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, min(f.Timeout, longestRequest))
	defer cancel()
	err := f.client.NoteLogSaved(ctx, f.saved)
	if wire.IsRefusal(err, wire.Conflict) { // another incarnation has begun, as the next batch will say
		return nil
	}
	if err == nil {
		f.reported, f.reportedAt = f.saved, time.Now()
	}
	return err
}

func (f *follower) beginAfterGap(batch *wire.LogBatch) error {
	if f.trail != nil {
		f.Log.Warn("no node has the log that follows the chain, as after a long stop, a restore or an override, so a new chain begins", "after_entry", f.trail.end.Index)
	}
	f.leaveTrail()
	return f.beginChain(batch, false)
}

// beginChain begins one at the end of a batch that has a state.
func (f *follower) beginChain(batch *wire.LogBatch, continues bool) error {
	chains, err := listChains(f.Dir)
	if err != nil {
		return err
	}
	number := 1
	for _, c := range chains {
		// The other cluster's backups would be pruned, and a replay would give whichever cluster had been followed last.
		if c.damage == nil && c.Authority != batch.Authority {
			return fmt.Errorf("%w: %s is of a cluster with another authority\nNext: give this cluster a folder of its own. If only that chain is wrong, it is damaged: move it out", errRefused, c.dir)
		}
		if c.Incarnation > batch.Incarnation {
			return fmt.Errorf("%w: %s is of history %d, and the cluster is in the earlier history %d\n"+
				"Next: if these nodes are left from before a restore, stop them. If only that chain is wrong, it is damaged: move it out. Otherwise give this cluster a folder of its own", errRefused, c.dir, c.Incarnation, batch.Incarnation)
		}
		number = c.number + 1
	}
	c, err := makeChain(f.Dir, number, chainHead{
		Authority: batch.Authority, Incarnation: batch.Incarnation, After: batch.End, Continues: continues, ClockMs: batch.State.ClockMs, Keys: f.Keys,
	})
	if err != nil {
		return err
	}
	f.segment.close()
	if continues {
		f.trail.enter(c)
	} else {
		f.trail = newTrail(c)
	}
	f.Log.Info("began a chain", "chain", c.dir, "after_entry", c.After.Index)
	return f.trail.addFile(filepath.Join(c.dir, chainFile))
}

func (f *follower) leaveFolder() {
	f.leaveTrail()
	if f.lock != nil {
		_ = f.lock.Close() // nothing was written to it
	}
	f.lock, f.hasRenewedMark = nil, false
}

func (f *follower) leaveTrail() {
	f.full.stop()
	f.segment.close()
	f.trail = nil
}
