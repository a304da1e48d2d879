package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

const (
	// damagePoll is how often the machine is asked whether its files are bad.
	damagePoll = 100 * time.Millisecond
	// A replacement of the state that fails is tried again after a pause, which doubles from the first of these to
	// the second. The node answers no client while it tries.
	minReplacePause, maxReplacePause = time.Second, 5 * time.Minute
	// catchUpTimeout is how long either end of a replacement waits to reach the entry that the other has reached.
	catchUpTimeout = 2 * time.Second
	catchUpPoll    = 5 * time.Millisecond
)

// DiskCounters says what has been found of the log's files.
func (l *Ledger) DiskCounters() *integrity.Counters { return &l.store.Counters }

// scrubLog checks the log's files now and then, and has the log written again if one of them is bad.
func (l *Ledger) scrubLog() {
	every := l.cfg.ScrubEvery
	// The log is short and is mended as a whole, so it counts as one file. The start has just read it.
	scrub := integrity.Scrub[string]{
		Every: every, RetryAfter: integrity.LastingAfter(every),
		Files: func() []string { return []string{l.cfg.Dir} },
		Check: func(string, time.Time) bool {
			result := l.store.Scrub(l.ctx, integrity.LastingAfter(every))
			if result.Rewrite {
				l.step((*replica.Replica).RewriteLog)
			}
			return !result.Rewrite && !result.Failed
		},
	}
	if pace.Sleep(l.ctx, integrity.FirstScrubAfter(every)) {
		scrub.Run(l.ctx)
	}
}

// repairState replaces the machine by a peer's whenever its files are bad. The node keeps its log and its vote.
func (l *Ledger) repairState() {
	wasDamaged, pause := false, minReplacePause
	var nextTryAt time.Time
	for pace.Sleep(l.ctx, damagePoll) {
		damaged := l.cfg.StateDamage() != nil
		if !damaged && !wasDamaged {
			continue
		}
		wasDamaged = damaged
		var source roster.Address
		var found bool
		l.step(func(r *replica.Replica) {
			r.SetStateDamaged(damaged)
			source, found = r.StateSource()
		})
		if !damaged || !found || time.Now().Before(nextTryAt) {
			continue
		}
		err := l.replaceState(source)
		if err == nil {
			pause = minReplacePause
		} else if l.ctx.Err() == nil {
			l.cfg.Log.Warn("could not replace the damaged state", "from", source.Name, "error", err, "next_try_in", pause)
			nextTryAt = time.Now().Add(pause) // with no sleep, since the files may read again meanwhile
			pause = min(2*pause, maxReplacePause)
		}
	}
}

// replaceState runs on the goroutine that applies, so the machine stands still while a peer's overtakes it.
func (l *Ledger) replaceState(source roster.Address) error {
	l.step(func(r *replica.Replica) { r.SetReplacingState(true) })
	defer l.step(func(r *replica.Replica) { r.SetReplacingState(false) })
	result := make(chan error, 1)
	l.jobs.push(job{do: func(a *applier) { result <- a.replaceState(source) }})
	select {
	case err := <-result:
		return err
	case <-l.ctx.Done():
		return ErrClosed
	}
}

// stateRequest asks a peer for a snapshot of its machine. The answer's header is the snapshot's Mark.
type stateRequest struct {
	// MinIndex is where the asker's machine stands, because a machine never goes back.
	MinIndex uint64
	// Volume, from level 1, asks for one of the archive instead.
	Volume *uint32 `json:",omitempty"`
	// WithArchive asks that the snapshot carry the archive, however large. At level 0 every snapshot does.
	WithArchive bool `json:",omitempty"`
}

func (a *applier) replaceState(source roster.Address) error {
	l := a.l
	request, _ := json.Marshal(stateRequest{MinIndex: a.mark.At.Index, WithArchive: l.cfg.Archive != nil && l.cfg.Archive.NeedsWholeArchive()})
	return l.transport.Fetch(source, request, func(header []byte, body io.Reader) error {
		mark, err := markInHeader(header)
		if err != nil {
			return err
		}
		committed := func() bool { return l.hasCommitted(mark) }
		if mark.At.Index < a.mark.At.Index || !l.catchUp(committed) {
			return fmt.Errorf("its state, at entry %d, does not follow from this node's log", mark.At.Index)
		}
		if err := a.restoreMachine(mark, body); err != nil {
			return err
		}
		l.cfg.Log.Info("replaced the damaged state", "from", source.Name, "index", mark.At.Index)
		a.announce(func(r *replica.Replica) { r.SetStateDamaged(false) })
		return nil
	})
}

func markInHeader(header []byte) (replica.Mark, error) {
	var encoded Mark
	if err := json.Unmarshal(header, &encoded); err != nil {
		return replica.Mark{}, err
	}
	return decodeMark(encoded)
}

func (l *Ledger) hasCommitted(mark replica.Mark) (has bool) {
	l.step(func(r *replica.Replica) { has = r.HasCommitted(mark) })
	return has
}

// giveState answers a stateRequest.
func (l *Ledger) giveState(data []byte) (header []byte, body io.ReadCloser, err error) {
	var request stateRequest
	if err := json.Unmarshal(data, &request); err != nil {
		return nil, nil, err
	}
	if !l.catchUp(func() bool { return l.Ready() == nil && l.applied.Load() >= request.MinIndex }) {
		return nil, nil, errors.New("this node is behind")
	}
	var mark Mark
	switch archive := l.cfg.Archive; {
	case archive != nil && request.Volume != nil:
		mark, body, err = archive.GiveVolume(*request.Volume)
	case archive != nil && request.WithArchive:
		mark, body, err = archive.SnapshotWithArchive()
	default:
		mark, body, err = l.cfg.Machine.Snapshot()
	}
	if err != nil {
		return nil, nil, err
	}
	header, _ = json.Marshal(mark)
	return header, body, nil
}

// catchUp waits a moment for a condition that the next few entries should bring about.
func (l *Ledger) catchUp(reached func() bool) bool {
	ctx, cancel := context.WithTimeout(l.ctx, catchUpTimeout)
	defer cancel()
	for !reached() {
		if !pace.Sleep(ctx, catchUpPoll) {
			return false
		}
	}
	return true
}
