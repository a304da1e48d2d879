// Package panics keeps a bug in work that only reads the state from ending the node.
//
// Every node has the same state and does the same work on it, so such a bug would end them all in turn, and again after each
// restart. Work that changes the state or saves it must never be run through this package: what it has left half done
// would be served and saved as if it were right.
package panics

import (
	"fmt"
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

// Message is logged with each panic that is caught.
const Message = "a bug in logitx has ended some work; please report this line. More of the same job go unlogged for a minute"

const logEvery = time.Minute

// Error is a panic that has been caught. It can be raised again on another goroutine, and keeps its first stack.
type Error struct {
	cause any
	stack []byte
}

// Error leaves out the cause, because callers are shown it.
func (e *Error) Error() string {
	return "a bug in logitx has ended the work, and the node's log has the details"
}

// Wrap takes what recover has returned. It must be called by the deferred function, while the panic's stack is still there.
func Wrap(cause any) *Error {
	if carried, ok := cause.(*Error); ok {
		return carried
	}
	return &Error{cause: cause, stack: debug.Stack()}
}

// Catch runs work, and returns its panic or nil. It reports nothing, so the caller must raise that panic again or give it to Report.
func Catch(work func()) (caught *Error) {
	defer func() {
		if cause := recover(); cause != nil {
			caught = Wrap(cause)
		}
	}()
	work()
	return nil
}

// A Catcher logs and counts the panics of one node. A nil Catcher catches nothing, so that a panic fails the test that meets it.
type Catcher struct {
	log *slog.Logger

	mu       sync.Mutex
	count    uint64
	loggedAt map[string]time.Time // by job
}

// NewCatcher makes one that has caught nothing yet.
func NewCatcher(log *slog.Logger) *Catcher {
	return &Catcher{log: log, loggedAt: map[string]time.Time{}}
}

// Run runs work, and returns an error only if that has panicked. The job is a noun phrase for the operator, such as "the audit".
// The work must give back its locks and permits by defer.
func (c *Catcher) Run(job string, work func()) error {
	if c == nil {
		work()
		return nil
	}
	caught := Catch(work)
	if caught == nil {
		return nil
	}
	c.Report(job, caught)
	return caught
}

// Try is Run for work that has an error of its own.
func (c *Catcher) Try(job string, work func() error) (err error) {
	if panicked := c.Run(job, func() { err = work() }); panicked != nil {
		return panicked
	}
	return err
}

// Report logs and counts a panic that was caught elsewhere.
func (c *Catcher) Report(job string, caught *Error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count++
	if time.Since(c.loggedAt[job]) >= logEvery {
		c.loggedAt[job] = time.Now()
		c.log.Error(Message, "job", job, "panic", fmt.Sprint(caught.cause), "stack", string(caught.stack))
	}
}

// Caught says how many panics there have been, and in which jobs.
func (c *Catcher) Caught() (count uint64, jobs []string) {
	if c == nil {
		return 0, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.count, slices.Sorted(maps.Keys(c.loggedAt))
}
