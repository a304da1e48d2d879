package pace

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// smallQuota is in cores. With more, one thread could not use all that the process is allowed.
	smallQuota = 0.5
	// A sleep of wakeEvery that lasts stoppedAfter shows that the process has been stopped.
	wakeEvery, stoppedAfter = 50 * time.Millisecond, 80 * time.Millisecond
	// stopCountsFor spans the periods of a quota in which a process that has begun little is not stopped.
	stopCountsFor = 500 * time.Millisecond
	// reportAfter keeps a process that only brushes its quota from filling the log.
	reportAfter = 2 * time.Second
)

// Threads runs the process on one thread for as long as it runs into a quota of a fraction of a core. The zero value is ready.
//
// Eight threads use up 15 ms of each 100 within 3 ms. Whatever then waits for a sync, a timer or a peer loses a whole
// period, and a receipt has about ten such steps. One thread is still running when those come back.
//
// The quota is read and never inferred. A busy host stops a process too, but doing less would not end those stops.
type Threads struct {
	one atomic.Bool
	// shortAt is when the process was last short of processor time, and oneSince when it went down to one thread.
	shortAt, oneSince time.Time
	reported          bool
}

// One says whether the process is held back by such a quota.
func (t *Threads) One() bool { return t.one.Load() }

// Run returns once ctx has ended. quota is in cores, and waiting says whether the process keeps waiting for a processor.
func (t *Threads) Run(ctx context.Context, quota func() float64, waiting func() bool, log *slog.Logger) {
	all := runtime.GOMAXPROCS(0)
	useAll := func() {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.SetDefaultGOMAXPROCS() // which follows a container's limit again
		} else {
			runtime.GOMAXPROCS(all)
		}
	}
	for asleepAt := time.Now(); Sleep(ctx, wakeEvery); asleepAt = time.Now() {
		wasOne := t.One()
		t.look(time.Now(), time.Since(asleepAt) > stoppedAfter || waiting(), quota, log)
		switch {
		case t.One() && !wasOne:
			runtime.GOMAXPROCS(1)
		case wasOne && !t.One():
			useAll()
		}
	}
	if t.One() {
		useAll()
	}
}

func (t *Threads) look(now time.Time, isShort bool, quota func() float64, log *slog.Logger) {
	if isShort {
		t.shortAt = now
	}
	if !t.One() {
		t.oneSince = now
	}
	t.one.Store(now.Sub(t.shortAt) < stopCountsFor && quota() < smallQuota)

	switch {
	case t.One() && !t.reported && now.Sub(t.oneSince) >= reportAfter:
		t.reported = true
		log.Info("this node gets only a fraction of a core; running on one thread")
	case !t.One() && t.reported:
		t.reported = false
		log.Info("running on all threads again")
	}
}
