package diskwatch

import (
	"fmt"
	"sync"
	"time"
)

// Health is how the node's disks are doing.
type Health struct {
	// Waiting is for how long the oldest unfinished write or sync has been outstanding.
	Waiting time.Duration
	// Reading is the same for reads, and Unfinished for both.
	Reading, Unfinished time.Duration
	// SlowRead is how long a read takes, if several in a row have taken longer than their queue explains.
	SlowRead time.Duration
	// Hung is true if Waiting is HungAfter or more, or if the node may not create the files that it needs.
	Hung bool
	// Trouble is empty if the disks can be relied on. Otherwise it names the disk, by a path on it, and says what is wrong.
	Trouble string
}

// Delay is what the node compares with its peers, to tell whether it is slow. Reads often queue on a healthy disk, as in an
// export, so one counts only from SlowAfter. By then it is holding up a retry, a peer's read or the audit.
func (h Health) Delay() time.Duration {
	if h.Unfinished >= SlowAfter {
		return h.Unfinished
	}
	return max(h.Waiting, h.SlowRead)
}

// Health never waits for the disk.
func (w *Watcher) Health() Health {
	oldest, slow := w.timer.worst()
	read, _ := w.reads.worst()
	health := Health{Waiting: oldest.took, Reading: read.took, SlowRead: w.slowReads.delay(), Hung: oldest.took >= HungAfter}
	if forbidden := w.forbidden.Load(); forbidden != nil {
		health.Hung = true
		health.Trouble = fmt.Sprintf("%v; check the owner and the mode of that directory", *forbidden)
		return health
	}
	// The node cannot be counted on for what it cannot read.
	if read.took > oldest.took {
		oldest = read
	}
	health.Unfinished = oldest.took
	switch failure := w.probeFailure.Load(); {
	case oldest.took >= SlowAfter:
		health.Trouble = fmt.Sprintf("the disk of %s has not finished a %s of %s after %.0f s",
			w.diskOf(oldest.path), oldest.what, oldest.path, oldest.took.Seconds())
	case failure != nil:
		health.Trouble = fmt.Sprintf("the disk of %s has failed a test write (%v)", w.dataDir, *failure)
	case slow.took > 0:
		health.Trouble = fmt.Sprintf("the disk of %s has just taken %.1f s for a %s of %s",
			w.diskOf(slow.path), slow.took.Seconds(), slow.what, slow.path)
	}
	return health
}

// diskOf is the directory by which an operator knows a file's disk. Only the rollback marker is outside the data directory.
func (w *Watcher) diskOf(path string) string {
	if within(w.dataDir, path) {
		return w.dataDir
	}
	return w.PathDir(path)
}

type operation struct {
	what, path string
	began      time.Time
	took       time.Duration
}

// timer knows which operations are in progress.
type timer struct {
	now func() time.Time

	// mu is never held across I/O.
	mu      sync.Mutex
	running map[*operation]struct{}
	// lastSlow is the last operation to finish that took SlowAfter or more.
	lastSlow operation
}

func (t *timer) init(now func() time.Time) {
	t.now = now
	t.running = map[*operation]struct{}{}
}

// begin notes an operation, until the result is called.
func (t *timer) begin(what, path string) (end func()) {
	op := &operation{what: what, path: path, began: t.now()}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running[op] = struct{}{}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.running, op)
		op.took = t.now().Sub(op.began)
		if op.took >= SlowAfter {
			t.lastSlow = *op
		}
	}
}

// worst returns the oldest operation in progress, and a slow one that finished lately. Either is zero if there is none.
func (t *timer) worst() (oldest, slow operation) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.now()
	for op := range t.running {
		if took := now.Sub(op.began); took > oldest.took {
			oldest = *op
			oldest.took = took
		}
	}
	if finished := t.lastSlow.began.Add(t.lastSlow.took); now.Sub(finished) < rememberSlowFor {
		slow = t.lastSlow
	}
	return oldest, slow
}
