// Package load plays the sites and readers of a workload against a running cluster, through the real client.
// It records all that they send and get, and measures how long they wait. It neither runs nodes nor judges answers.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/workload"
)

// Target is the longest that an upload should take from due to readable.
const Target = time.Second

// Options say where the load goes, and which share of it this machine plays.
type Options struct {
	// Exchange is the name of the exchange to create. It must be new.
	Exchange string
	// Part, from 0, is this machine's share of Parts. They all use one exchange and start together.
	Part, Parts int
	// ClockError bounds how far this machine's wall clock is from true time, for comparing the parts' records.
	ClockError time.Duration
	// WithdrawAt, unless 0, is when an administrator withdraws this machine's first site, and erases its uploads.
	WithdrawAt time.Duration
	// MuteAt, unless 0, is when an administrator begins to mute some of this machine's sites, one after another.
	MuteAt time.Duration
	// Changes are in order of time. They are for a run with one load machine.
	Changes []Change
	// WholeLists makes readers fetch every list whole, instead of what has changed since the one that they have.
	WholeLists bool
	// WithheldLists has a reader and a site also read lists with their own tokens alone. It needs level 1.
	WithheldLists bool
}

// Load is one run. Call New, Prefill, Run and Sweep in that order, and then Close.
type Load struct {
	Options
	w        *workload.Workload
	seed     uint64
	shape    wire.Shape
	exchange wire.Exchange
	admin    *client.Client
	recorder *history.Recorder
	// header is the record's. All content derives from it.
	header history.Header

	groups  []*group
	sites   []*site // those of this machine, and any that exist only for the prefill
	readers []*reader
	auditor *auditor
	ranks   []uint32 // the shards, from the hottest of every Zipf curve down
	hot     uint32   // the shard that is expected to be busiest

	start   time.Time
	started chan struct{} // closed once start is set
	ended   time.Duration // when the drain ended
	// owed counts what the drain waits for: uploads with no final answer, and clients with work still to make.
	owed atomic.Int64
	late atomic.Int64
	lag  lagMeter
	fail context.CancelCauseFunc // ends the run with an error
	// keepsRepeaters is false if there are too few sockets for sites to keep one for the uploads that they send again.
	keepsRepeaters bool
	shortage       string
}

// Recorder holds what the clients have seen so far.
func (l *Load) Recorder() *history.Recorder { return l.recorder }

// Hopeless is true once so many receipts have come later than Target that the run's p99 cannot be within it.
func (l *Load) Hopeless() bool {
	var expected float64
	for _, g := range l.groups {
		expected += g.expected
	}
	return float64(l.late.Load()) > 0.02*expected
}

// Run starts the clock and returns after the drain. It calls faults as the clock starts, and the drain
// also waits for that; its context ends when the drain is out of time.
func (l *Load) Run(ctx context.Context, faults func(ctx context.Context, start time.Time)) error {
	ctx, l.fail = context.WithCancelCause(ctx)
	defer l.fail(nil)
	playing, stop := context.WithCancel(ctx)
	defer stop()
	var clients sync.WaitGroup
	launch := func(work func(context.Context)) {
		l.owed.Add(1)
		clients.Go(func() {
			defer l.owed.Add(-1)
			work(playing)
		})
	}

	clients.Go(func() { l.auditor.watchGeneration(playing) })
	l.connect(playing, &clients)
	runtime.GC() // the run then reuses the memory of its set-up, which is far cheaper than fresh pages
	if err := l.Meet(ctx, "connected"); err != nil {
		l.fail(err)
	}
	for _, s := range l.playing() {
		s.spoolBacklog()
	}

	l.start = time.Now()
	close(l.started)
	launch(func(ctx context.Context) { faults(ctx, l.start) })
	for _, s := range l.playing() {
		launch(s.produce)
	}
	for _, r := range l.readers {
		launch(r.read)
	}
	if l.MuteAt != 0 {
		launch(l.mute)
	}
	if len(l.Changes) > 0 {
		launch(l.change)
	}
	if l.WithdrawAt != 0 {
		launch(l.withdraw)
	}
	clients.Go(func() { l.watchLag(playing) })
	clients.Go(func() { l.auditor.spotCheck(playing) })
	clients.Go(func() { l.auditor.watchCalibrations(playing) })
	for node := range l.admin.Nodes() {
		clients.Go(func() { l.auditor.probe(playing, node, 50*time.Millisecond, l.auditor.readAt) })
		clients.Go(func() { l.auditor.probe(playing, node, 250*time.Millisecond, l.auditor.resendAt) })
	}
	if l.WithheldLists {
		for _, participant := range []*client.Client{l.auditor.client, l.sites[1%len(l.sites)].client} { // the first may be withdrawn
			clients.Go(func() { l.auditor.watchWithheld(playing, participant.Credentials()) })
		}
	}
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	clients.Go(func() { l.auditor.followAll(reading) })

	// Even with no drain, the last upload gets the time that the target allows it.
	l.sleepUntil(ctx, l.w.Duration)
	deadline := l.w.Duration + max(l.w.Drain, Target)
	l.waitFor(ctx, deadline, &l.owed)
	l.ended = l.now()
	stop()
	l.waitFor(ctx, min(deadline+5*Target, l.ended+untimedStepTimeout/2), &l.auditor.owed)
	stopReading()
	clients.Wait()
	return context.Cause(ctx)
}

// connect brings the sites to life. One that is at work has its connections open already, while one with a backlog has only
// just come back. They connect a few at a time: otherwise handshakes take so long that sites turn to other nodes than their own.
func (l *Load) connect(ctx context.Context, clients *sync.WaitGroup) {
	// A site behind a link mostly waits for that, so it takes less of the room.
	const atOnce, nearbyWeight, nearbyRTT = 64, 32, 10 * time.Millisecond
	room := semaphore.NewWeighted(int64(max(atOnce/l.Parts, 4) * nearbyWeight))
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	stalled := time.AfterFunc(untimedStepTimeout, giveUp) // those that are still trying then go on against the clock
	defer stalled.Stop()
	var connecting sync.WaitGroup
	for _, s := range l.playing() {
		endTurn := func() {}
		weight := max(int64(nearbyWeight*nearbyRTT/(nearbyRTT+s.group.path.RTT)), 1)
		if room.Acquire(waiting, weight) == nil {
			stalled.Reset(untimedStepTimeout)
			endTurn = func() { room.Release(weight) }
		}
		connecting.Add(1)
		l.owed.Add(1)
		clients.Go(func() {
			s.live(ctx, sync.OnceFunc(func() {
				endTurn()
				connecting.Done()
			}))
		})
	}
	go func() {
		connecting.Wait()
		giveUp()
	}()
	<-waiting.Done()
}

func (l *Load) withdraw(ctx context.Context) {
	if s := l.sites[0]; l.sleepUntil(ctx, l.WithdrawAt) {
		sent := l.recorder.Now()
		err := l.admin.AmendSite(ctx, l.Exchange, s.client.Credentials().Name, wire.Amendment{Withdraw: new(true), Erase: true})
		l.recorder.Withdrawal(history.Call{Sent: sent, Done: l.recorder.Now()}, s.index, err)
	}
}

// mute takes each of the first sites in two classes, so that some receipts are changed twice.
func (l *Load) mute(ctx context.Context) {
	const mutes, apart = 12, 500 * time.Millisecond
	for i := 0; i < mutes && l.sleepUntil(ctx, l.MuteAt+time.Duration(i)*apart); i++ {
		s, class := l.sites[i/2%len(l.sites)], i%l.shape.Classes
		sent := l.recorder.Now()
		err := l.admin.AmendSite(ctx, l.Exchange, s.client.Credentials().Name, wire.Amendment{Mute: &wire.MuteChange{Class: className(class)}})
		l.recorder.Mute(history.Call{Sent: sent, Done: l.recorder.Now()}, s.index, uint32(class), err)
	}
}

// waitFor returns once a count is zero, or at the deadline.
func (l *Load) waitFor(ctx context.Context, deadline time.Duration, count *atomic.Int64) {
	for count.Load() > 0 && l.now() < deadline && pace.Sleep(ctx, 10*time.Millisecond) {
	}
}

// Close ends the connections that are left.
func (l *Load) Close() {
	for _, s := range l.sites {
		s.client.Close()
	}
	for _, r := range l.readers {
		r.client.Close()
	}
	l.auditor.client.Close()
}

// now is the run's clock.
func (l *Load) now() time.Duration { return time.Since(l.start) }

// sleepUntil waits for the run's clock to show t; false if ctx ended first.
func (l *Load) sleepUntil(ctx context.Context, t time.Duration) bool {
	return l.awaitStart(ctx) && pace.Sleep(ctx, t-l.now())
}

func (l *Load) awaitStart(ctx context.Context) bool {
	select {
	case <-l.started: // the usual case, which takes no lock
		return true
	default:
	}
	select {
	case <-l.started:
		return true
	case <-ctx.Done():
		return false
	}
}

// random returns the generator for one purpose of one client, so that none depends on how the others are scheduled.
func (l *Load) random(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(wire.HashToken(fmt.Sprint(l.seed, purpose, " ", index))))
}
