package ledger

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

// maxApplyEntries bounds one call of Apply, so that a long backlog shows progress.
const maxApplyEntries = 512

// A store rewrites the whole state after every sixteen checkpoints. So each waits a second for so many bytes of it, up to
// longestCheckpointGap. A state that is large enough for that to matter also takes seconds to load.
const (
	stateBytesPerSecondOfGap = 64 << 20
	longestCheckpointGap     = 10 * time.Second
)

// job is committed entries, or something else that must not be concurrent with Apply.
type job struct {
	entries []*pb.Entry
	do      func(*applier)
	// settledAt is set only with entries.
	settledAt time.Time
}

// applier is the one goroutine that changes the machine.
type applier struct {
	l       *Ledger
	process uint64
	mark    replica.Mark
	encoder replica.MarkEncoder
	// While endUnknown is set, the machine waits to be told where its replay ends. That is no earlier than replayEnd.
	endUnknown bool
	replayEnd  uint64
	// unsaved is the time spent in Apply since boundReplay last asked for a checkpoint, at savedAt.
	unsaved time.Duration
	savedAt time.Time
}

func (a *applier) run() {
	for jobs := a.l.jobs.take(a.l.ctx); jobs != nil; jobs = a.l.jobs.take(a.l.ctx) {
		var entries []*pb.Entry
		for _, j := range jobs {
			if entries == nil && j.entries != nil {
				a.l.applyingSince.Store(&j.settledAt)
			}
			if entries = append(entries, j.entries...); j.do != nil {
				a.applyAll(entries)
				entries = nil
				j.do(a)
			}
		}
		a.applyAll(entries)
	}
}

func (a *applier) applyAll(entries []*pb.Entry) {
	for batch := range slices.Chunk(entries, maxApplyEntries) {
		if a.l.ctx.Err() == nil {
			a.apply(batch)
		}
	}
	a.l.applyingSince.Store(nil)
}

// ApplyWait is for how long the entries that are being applied have been waiting for that. It does not block.
func (l *Ledger) ApplyWait() time.Duration {
	if since := l.applyingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

func (a *applier) apply(batch []*pb.Entry) {
	// own pairs a proposal of this node's with its place among the commands.
	type own struct {
		number uint64
		at     int
	}
	const skipped = -1
	var owns []own
	commands, from := make([]Entry, 0, len(batch)), a.mark.At.Index
	for _, e := range batch {
		process, number, command := replica.CommandOf(e)
		at := skipped
		if e.GetIndex() > a.mark.At.Index { // or a snapshot has overtaken it
			if a.mark.Advance(e); command != nil {
				at, commands = len(commands), append(commands, Entry{Index: e.GetIndex(), Command: command, Membership: a.mark.Membership})
			}
		}
		if process == a.process {
			owns = append(owns, own{number, at})
		}
	}
	if a.mark.At.Index > from {
		a.findReplayEnd()
		began := time.Now()
		a.l.cfg.Machine.Apply(commands, Mark{Index: a.mark.At.Index, Opaque: a.encoder.Encode(a.mark)})
		a.boundReplay(time.Since(began))
	}
	a.announce(func(*replica.Replica) {
		for _, o := range owns {
			if p := a.l.proposals[o.number]; p != nil && o.at == skipped {
				p.finish(nil, ErrUnknown)
			} else if p != nil {
				p.finish(commands[o.at].Result, nil)
			}
			delete(a.l.proposals, o.number)
		}
	})
}

// boundReplay has the machine saved once applying the entries since the last time has taken timing.Replay.
// The log's length, by which it is also saved, says little of how long a start would take to apply it again.
func (a *applier) boundReplay(took time.Duration) {
	a.unsaved += took
	if a.unsaved >= timing.Replay && time.Since(a.savedAt) >= a.checkpointGap() && a.l.Follows() {
		a.unsaved = 0
		a.savedAt = time.Now()
		a.l.checkpoints.push(struct{}{})
	}
}

func (a *applier) checkpointGap() time.Duration {
	if a.l.cfg.Archive == nil {
		return 0
	}
	return min(time.Duration(a.l.cfg.Archive.SnapshotBytes()/stateBytesPerSecondOfGap)*time.Second, longestCheckpointGap)
}

func (a *applier) findReplayEnd() {
	if !a.endUnknown {
		return
	}
	var commit uint64
	a.l.step(func(r *replica.Replica) { commit = r.FirstCommit() })
	if commit != 0 {
		a.endUnknown = false
		a.l.cfg.Machine.ReplayEndsAt(max(a.replayEnd, commit))
	}
}

// announce makes known where the machine stands.
func (a *applier) announce(also func(*replica.Replica)) {
	a.l.membership.Store(a.mark.Membership)
	a.l.applied.Store(a.mark.At.Index)
	checks := a.l.cfg.Machine.TakeChecks()
	a.l.step(func(r *replica.Replica) {
		r.Checked(checks)
		r.Applied(a.mark.At.Index)
		also(r)
		a.l.releaseBarriers()
	})
}

func (a *applier) checkWhole() {
	var index uint64
	a.l.step(func(r *replica.Replica) { index = r.WholeWanted() })
	switch {
	case index == 0:
	case a.l.cfg.Machine.Whole(index):
		a.l.step(func(r *replica.Replica) { r.Whole(index) })
	case a.l.cfg.Machine.HasAllWithinReach(index):
		a.l.step(func(r *replica.Replica) { r.HasAllWithinReach(index) })
	}
}

func (a *applier) reset() {
	// A checkpoint of the old machine must not be reported as one of the new.
	a.l.checkpointing.Lock()
	defer a.l.checkpointing.Unlock()
	if err := a.l.cfg.Machine.Reset(); err != nil {
		a.l.fail(fmt.Errorf("resetting the machine: %w", err))
		return
	}
	a.mark, a.endUnknown, a.replayEnd = replica.Origin(), true, 0
	a.announce((*replica.Replica).MachineReset)
}

func (l *Ledger) checkpoint() {
	for l.checkpoints.take(l.ctx) != nil || l.stopping.Load() && l.checkpoints.takeNow() != nil {
		l.checkpointing.Lock()
		switch index, err := l.cfg.Machine.Checkpoint(); {
		case err == nil:
			l.step(func(r *replica.Replica) { r.Checkpointed(index) })
		case l.stopping.Load(): // the node has yet to leave its marker with another
			l.cfg.Log.Warn("could not save the state; the next start will take longer", "error", err)
		default:
			l.fail(fmt.Errorf("making the machine durable: %w", err))
		}
		l.checkpointing.Unlock()
	}
}

func decodeMark(m Mark) (replica.Mark, error) {
	mark, err := replica.DecodeMark(m.Index, m.Opaque)
	if err != nil {
		return mark, fmt.Errorf("reading the machine's mark: %w", err)
	}
	return mark, nil
}
