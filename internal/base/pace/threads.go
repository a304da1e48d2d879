package pace

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// A process goes down to one thread below oneThreadBelow of a core, and back up from allThreadsFrom.
const (
	oneThreadBelow = 0.5
	allThreadsFrom = 0.75
)

const lookEvery = 250 * time.Millisecond

// looksToReport are more than follow one pause, after which an idle process briefly looks like one under a quota.
const looksToReport = 6

// Threads runs the process on one thread for as long as a quota holds it to a fraction of a core. The zero value is ready.
//
// Eight threads use up 15 ms of each 100 within 3 ms. Whatever then waits for a sync, a timer or a peer loses a whole
// period, and a receipt has about ten such steps. One thread is still running when those come back.
type Threads struct {
	one atomic.Bool
	// last is zero unless the process was starved at the last look.
	last processorTimes
	// looksOnOne counts the looks in a row that have left it on one thread.
	looksOnOne int
}

// One says whether the process is under such a quota.
func (t *Threads) One() bool { return t.one.Load() }

// Run returns once ctx has ended. starved says whether the process keeps waiting for a processor.
func (t *Threads) Run(ctx context.Context, starved func() bool, log *slog.Logger) {
	all := runtime.GOMAXPROCS(0)
	useAll := func() {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.SetDefaultGOMAXPROCS() // which follows a container's limit again
		} else {
			runtime.GOMAXPROCS(all)
		}
	}
	Every(ctx, lookEvery, func() {
		before := t.One()
		t.look(starved(), readProcessorTimes)
		switch {
		case t.One() && !before:
			runtime.GOMAXPROCS(1)
		case before && !t.One():
			useAll()
		}
		t.report(log)
	})
	if t.One() {
		useAll()
	}
}

// report tells the operator only of what has lasted.
func (t *Threads) report(log *slog.Logger) {
	if !t.One() {
		if t.looksOnOne >= looksToReport {
			log.Info("running on all threads again")
		}
		t.looksOnOne = 0
		return
	}
	t.looksOnOne++
	if t.looksOnOne == looksToReport {
		log.Info("this node gets only a fraction of a core; running on one thread")
	}
}

func (t *Threads) look(starved bool, read func() processorTimes) {
	if !starved {
		t.one.Store(false)
		t.last = processorTimes{}
		return
	}
	now, earlier := read(), t.last
	t.last = now
	elapsed := now.at.Sub(earlier.at)
	limit := oneThreadBelow
	if t.One() {
		limit = allThreadsFrom
	}
	getsLittle := (now.used - earlier.used).Seconds() < limit*elapsed.Seconds()
	// Beside busy neighbours each thread wins a share, and threads that wait for pages need others beside them.
	hasFreeCore := now.idleKnown && earlier.idleKnown && now.idle-earlier.idle >= elapsed/2
	t.one.Store(getsLittle && hasFreeCore && now.pagesRead == earlier.pagesRead)
}
