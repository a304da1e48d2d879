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

const (
	// A sleep of wakeEvery that lasts stoppedAfter shows that the process has been stopped.
	wakeEvery, stoppedAfter = 50 * time.Millisecond, 80 * time.Millisecond
	// A look must span a stop. The first ones come quickly, since all the work that is taken on meanwhile stays to be done.
	// On one thread they are seldom, since each costs a tenth of what the process may get in a period.
	lookEvery, lookEveryOnOne = 90 * time.Millisecond, time.Second
)

// Busy neighbours take turns that are shorter than a stop, so stopsOfQuota in a row show a quota even if no core is free.
const stopsOfQuota, mostStops = 2, 10

// looksToReport are more than follow one pause, after which an idle process briefly looks like one under a quota.
const looksToReport = 4

// Threads runs the process on one thread for as long as a quota holds it to a fraction of a core. The zero value is ready.
//
// Eight threads use up 15 ms of each 100 within 3 ms. Whatever then waits for a sync, a timer or a peer loses a whole
// period, and a receipt has about ten such steps. One thread is still running when those come back.
type Threads struct {
	one atomic.Bool
	// stops rises with each waking from a stop, and falls with each other.
	stops int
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
	for asleepAt := time.Now(); Sleep(ctx, wakeEvery); asleepAt = time.Now() {
		before, now := t.One(), time.Now()
		if !t.wake(now, now.Sub(asleepAt), starved(), readProcessorTimes) {
			continue
		}
		switch {
		case t.One() && !before:
			runtime.GOMAXPROCS(1)
		case before && !t.One():
			useAll()
		}
		t.report(log)
	}
	if t.One() {
		useAll()
	}
}

// wake makes a look if one is due.
func (t *Threads) wake(now time.Time, slept time.Duration, starved bool, read func() processorTimes) (looked bool) {
	if slept > stoppedAfter {
		t.stops = min(t.stops+1, mostStops)
	} else {
		t.stops = max(t.stops-1, 0)
	}
	starved = starved || t.stops > 0
	if since := now.Sub(t.last.at); starved && (since < lookEvery || t.One() && since < lookEveryOnOne) {
		return false
	}
	t.look(starved, read)
	return true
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
	t.one.Store(getsLittle && (hasFreeCore || t.stops >= stopsOfQuota) && now.pagesRead == earlier.pagesRead)
}
