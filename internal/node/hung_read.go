package node

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/disk/diskwatch"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A read that hangs cannot be interrupted. So a request has another goroutine read the state's files, and leaves that one behind
// once the disk is known to hang. The work itself has no time limit, since a long search of a healthy disk may take seconds.

// hungReadPoll is how often a request that is waiting asks about the disk.
const hungReadPoll = diskwatch.SlowAfter / 4

// patientPolls take as long as any other request may. They are counted, so that a pause of the process is only one of them.
const patientPolls = int(requestTimeout / hungReadPoll)

var errReadHangs = errors.New("a read of its disk hangs")

type hungReads struct {
	// shouldLeave is true while a read hangs, and another node could answer.
	shouldLeave func() bool
	panics      *panics.Catcher
	leftBehind  atomic.Int64
}

func (n *Node) shouldLeaveReads() bool {
	if n.DiskHealth == nil || n.DiskHealth().Reading < diskwatch.SlowAfter {
		return false
	}
	return len(n.Ledger.Membership().Members) > 1
}

// unlessReadHangs may return while work is still running. So work must take its own permits, and reach what is its caller's only
// through a tether.
func unlessReadHangs[T any](h *hungReads, work func() (T, error)) (T, error) {
	return unlessLateOrReadHangs(h, nil, work)
}

func unlessLateOrReadHangs[T any](h *hungReads, late <-chan time.Time, work func() (T, error)) (none T, _ error) {
	if h.leftBehind.Load() > 0 && h.shouldLeave() { // each would take another thread
		return none, errReadHangs
	}
	return runAside(h, late, 1, work)
}

// unlessReadStaysHung is for a step of a backup or an export, which would have to begin again. The step may not need the file
// that hangs, so it is always tried.
func unlessReadStaysHung[T any](h *hungReads, work func() (T, error)) (T, error) {
	return runAside(h, nil, patientPolls, work)
}

// runAside leaves work behind once so many polls in a row have found a read that hangs.
func runAside[T any](h *hungReads, late <-chan time.Time, polls int, work func() (T, error)) (none T, _ error) {
	var result T
	var err error
	done := make(chan *panics.Error, 1)
	go func() { done <- panics.Catch(func() { result, err = work() }) }()
	for hungPolls := 0; hungPolls < polls; {
		select {
		case panicked := <-done:
			if panicked != nil {
				panic(panicked)
			}
			return result, err
		case <-late:
			h.leave(done)
			return none, errors.New("its disk is full, or does not answer")
		case <-time.After(hungReadPoll):
			if h.shouldLeave() {
				hungPolls++
			} else {
				hungPolls = 0
			}
		}
	}
	h.leave(done)
	return none, errReadHangs
}

func (h *hungReads) leave(done <-chan *panics.Error) {
	h.leftBehind.Add(1)
	go func() {
		defer h.leftBehind.Add(-1)
		if panicked := <-done; panicked != nil {
			_ = h.panics.Run("a read that was left behind", func() { panic(panicked) }) // nobody waits for the error
		}
	}()
}

// A tether lets work that may be left behind use its request's memory or connection, until the request cuts it.
type tether struct {
	mu    sync.Mutex
	isCut bool
}

func (t *tether) use(f func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isCut {
		return errReadHangs
	}
	return f()
}

func (t *tether) cut() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isCut = true
}

// A promptReader fails where its source would wait for a disk that stays hung. It must not be read after an error.
type promptReader struct {
	from io.Reader
	hung *hungReads
	own  []byte
}

func (r *promptReader) Read(b []byte) (int, error) {
	r.own = slices.Grow(r.own[:0], len(b))[:len(b)]
	n, err := unlessReadStaysHung(r.hung, func() (int, error) { return r.from.Read(r.own) })
	return copy(b, r.own[:n]), err
}

// auditEntries also has a time limit, since the machine first saves its state, and that waits for as long as the disk is full.
func (n *Node) auditEntries() ([]wire.AuditEntry, error) {
	return unlessLateOrReadHangs(&n.hung, time.After(requestTimeout), n.Machine.AuditEntries)
}

// archive is Machine.Archive for a request. It fails where that would wait for a disk that hangs.
func (n *Node) archive() exchange.Archive { return n.reads.Archive() }
