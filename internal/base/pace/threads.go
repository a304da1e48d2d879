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
	// strainedFor is longer than a process runs at a time under a small quota.
	strainedFor = 25 * time.Millisecond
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
	// asleep is as of when Run last fell asleep, and resumedAt is when it last woke from a stop.
	asleep    atomic.Pointer[processorTimes]
	resumedAt atomic.Pointer[time.Time]
	// stops rises with each waking from a stop, and falls with each other.
	stops int
	// last is zero unless the process was starved at the last look.
	last processorTimes
	// looksOnOne counts the looks in a row that have left it on one thread.
	looksOnOne int
}

// One says whether the process is under such a quota.
func (t *Threads) One() bool { return t.one.Load() }

// Strained is One, and is also true for a moment after the process has been stopped. A quota takes a few periods to show.
// All the work that has arrived during the first stop would begin meanwhile, and might take seconds to pay off.
func (t *Threads) Strained() bool { return t.One() || t.hasJustResumed(time.Now(), usedTime) }

func (t *Threads) hasJustResumed(now time.Time, used func() time.Duration) bool {
	resumed := t.resumedAt.Load()
	return resumed != nil && now.Sub(*resumed) < strainedFor || t.wasStopped(now, used)
}

// wasStopped says whether Run is overdue, and not because the process is busy.
func (t *Threads) wasStopped(now time.Time, used func() time.Duration) bool {
	asleep := t.asleep.Load()
	if asleep == nil {
		return false
	}
	slept := now.Sub(asleep.at)
	return slept > stoppedAfter && (used()-asleep.used).Seconds() < oneThreadBelow*slept.Seconds()
}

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
	defer t.asleep.Store(nil)
	onOne := false
	for t.fallAsleep(time.Now(), usedTime()); Sleep(ctx, wakeEvery); t.fallAsleep(time.Now(), usedTime()) {
		wantsOne, looked := t.wake(time.Now(), starved(), usedTime, readProcessorTimes)
		switch {
		case wantsOne && !onOne:
			runtime.GOMAXPROCS(1)
		case onOne && !wantsOne:
			useAll()
		}
		onOne = wantsOne
		if looked {
			t.report(log)
		}
	}
	if onOne {
		useAll()
	}
}

func (t *Threads) fallAsleep(now time.Time, used time.Duration) {
	t.asleep.Store(&processorTimes{at: now, used: used})
}

// wake makes a look if one is due. After any stop it wants one thread until the next waking, since all threads together
// would overdraw a quota by several periods.
func (t *Threads) wake(now time.Time, starved bool, used func() time.Duration, read func() processorTimes) (wantsOne, looked bool) {
	stopped := t.wasStopped(now, used)
	if stopped {
		t.resumedAt.Store(&now)
		t.stops = min(t.stops+1, mostStops)
	} else {
		t.stops = max(t.stops-1, 0)
	}
	starved = starved || t.stops > 0
	since := now.Sub(t.last.at)
	looked = !starved || since >= lookEveryOnOne || !t.One() && since >= lookEvery
	if looked {
		t.look(starved, read)
	}
	return t.One() || stopped, looked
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
