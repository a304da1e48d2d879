package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// logBatchBytes bounds a batch of the log, unless one entry is larger.
	logBatchBytes = 1 << 20
	// logBatchWait is how long entries gather for a batch that has no act. It and shortConfirmWait are well below the second
	// after which a client asks another node too.
	logBatchWait     = 500 * time.Millisecond
	shortConfirmWait = 500 * time.Millisecond
	// confirmWait is how long an act waits for the log backup, before its sender is told to ask again.
	confirmWait   = 5 * time.Second
	logBackupPoll = 5 * time.Millisecond
)

// ReadLog gives the entries that follow a position, for a log backup. If the reader knows the present length of the audit log,
// it first waits a little for more.
func (n *Node) ReadLog(ctx context.Context, c Caller, after wire.LogPosition, knownActs uint64) (batch wire.LogBatch, _ error) {
	gathering, cancel := context.WithTimeout(ctx, logBatchWait)
	defer cancel()
	for n.auditPoint().AuditEntries == knownActs && pace.Sleep(gathering, logBackupPoll) {
	}
	// After the barrier, a position that this node has not reached is of another log.
	b, err := n.Barrier()
	if err != nil {
		return batch, err
	}
	var reached wire.LogState
	var index uint64
	var refusal *wire.Refusal
	n.Machine.ViewWithChecksum(func(s *exchange.State, applied uint64) {
		reached, index = s.LogState(), applied
		if refusal = s.Recognise(c.Principal); refusal == nil {
			refusal = s.Require(wire.Level3, "a log backup")
		}
	})
	run, err := n.Ledger.ReadLog(ledger.Position(after), index, logBatchBytes)
	if n.Machine.Resets() != b.resets {
		return batch, n.refusal(fsm.ErrReset)
	}
	if err := cmp.Or(asError(n.checkIntact()), asError(refusal), n.refusal(err)); err != nil {
		return batch, err
	}
	batch = wire.LogBatch{
		Authority: n.Authority, Incarnation: reached.Incarnation, Gap: run.After != ledger.Position(after),
		After: wire.LogPosition(run.After), End: wire.LogPosition(run.End), Entries: run.Entries,
	}
	if run.End.Index == index {
		reached.Time = n.WallClock().Add(-n.recentClockError()).UTC()
		batch.State = &reached
	}
	return batch, nil
}

func (n *Node) auditPoint() (p wire.AuditPoint) {
	n.Machine.View(func(s *exchange.State) { p = s.AuditPoint() })
	return p
}

// AnnounceLogBackup has the next full backup know that the cluster is to have a log backup. Below level 4 it does nothing.
func (n *Node) AnnounceLogBackup(c Caller) error {
	var isNews bool
	if err := n.ReadCluster(c, func(s *exchange.State) { isNews = s.Level >= wire.Level4 && !s.LogBackup.IsWanted() }); err != nil || !isNews {
		return err
	}
	return n.command(exchange.Command{LogAnnounced: &exchange.LogAnnounced{By: c.Principal}})
}

// NoteLogSaved records how far the log backup has come, which puts it in use.
func (n *Node) NoteLogSaved(c Caller, saved wire.SavedLog) error {
	if n.level() < wire.Level3 { // an earlier release would stop at the command
		err := n.current(func(s *exchange.State) error { return asError(s.Require(wire.Level3, "a log backup")) })
		if err != nil {
			return err
		}
	}
	return n.command(exchange.Command{LogSaved: &exchange.LogSaved{
		Incarnation: saved.Incarnation, AuditEntries: saved.AuditEntries, ClockMs: saved.ClockMs, By: c.Principal, Time: n.WallClock().UTC(),
	}})
}

// precedesLogBackup is true of the two acts that need not wait for a log backup which a restore or an override has interrupted:
// the new token without which its job cannot start, and the opening. The next restore would undo both, saved or not.
func (n *Node) precedesLogBackup(a *exchange.AdminOp) (precedes bool) {
	n.Machine.View(func(s *exchange.State) {
		isJobsToken := a.ChangeUser != nil && !a.ChangeUser.Revoke && slices.ContainsFunc(s.Users, func(u exchange.User) bool {
			return u.Name == a.ChangeUser.Name && u.Role == wire.RoleBackup
		})
		precedes = s.LogBackup.Interrupted && (isJobsToken || a.Open != nil)
	})
	return precedes
}

// confirm waits for the log backup to have the acts up to a point, which this node has applied.
func (n *Node) confirm(c Caller, point wire.AuditPoint) error {
	if c.ConfirmsLater == nil {
		return n.awaitSaved(point, confirmWait)
	}
	if n.awaitSaved(point, shortConfirmWait) != nil {
		c.ConfirmsLater(point)
	}
	return nil
}

// AwaitSaved succeeds once the acts up to a point are confirmed. The zero point stands for all that were made before the call.
func (n *Node) AwaitSaved(c Caller, point wire.AuditPoint) error {
	var kept bool
	err := n.ReadCluster(c, func(s *exchange.State) {
		point = cmp.Or(point, s.AuditPoint())
		kept = s.Has(point)
	})
	if err != nil {
		return err
	}
	if !kept {
		refusal := wire.Refuse(wire.Conflict, "the cluster does not have act %d of history %d, as after an override that has undone it", point.AuditEntries, point.Incarnation)
		refusal.Next = "repeat the act"
		return refusal
	}
	return n.awaitSaved(point, confirmWait)
}

func (n *Node) awaitSaved(point wire.AuditPoint, wait time.Duration) error {
	for began := time.Now(); ; time.Sleep(logBackupPoll) {
		var kept, awaited bool
		n.Machine.View(func(s *exchange.State) {
			kept, awaited = s.Has(point), s.LogBackup.Interrupted || s.AwaitsLogBackup(point.AuditEntries)
		})
		switch {
		case kept && !awaited:
			return asError(n.checkIntact())
		case time.Since(began) < wait:
		case kept:
			refusal := wire.Refuse(wire.Unavailable, "the act is in force, but not yet in the log backup")
			refusal.Next = `send the same request again; if "logitx backup --follow" is not running, start it, or run "logitx backup --unfollow"`
			return refusal.With("history", uint64(point.Incarnation)).With("unsaved_act", point.AuditEntries)
		default: // this node may be starting again from an empty disk, or an override may have given the act up
			return wire.Refuse(wire.Unavailable, "node %s does not have act %d of history %d", n.Self.Name, point.AuditEntries, point.Incarnation)
		}
	}
}
