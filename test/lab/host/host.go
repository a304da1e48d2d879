// Package host records when the machine that runs a test stands still, takes long over a sync, or loses
// processor time to its own host.
// That excuses no failure, but says whether to look for its cause in the nodes.
package host

import (
	"fmt"
	"os"
	"sync"
	"time"
)

// These are how often a Watch looks. Each sync is of one small file, and so adds next to nothing to the disk's work.
const (
	napTime   = 20 * time.Millisecond
	syncEvery = 250 * time.Millisecond
)

// A Watch measures the host from Start until Stop.
type Watch struct {
	stop    chan struct{}
	running sync.WaitGroup

	mu            sync.Mutex
	pauses, syncs []sample
	steals        []steal
}

type sample struct {
	began time.Time
	took  time.Duration
}

// Start watches this process's timers, and the disk of TMPDIR, where tests keep their nodes' data.
func Start() (*Watch, error) {
	probe, err := os.CreateTemp("", "logitx-sync-probe-")
	if err != nil {
		return nil, fmt.Errorf("watching the host's disk: %w", err)
	}
	w := &Watch{stop: make(chan struct{})}
	w.running.Go(func() { w.measure(&w.pauses, 0, func() { time.Sleep(napTime) }) })
	w.running.Go(w.followSteal)
	w.running.Go(func() {
		defer os.Remove(probe.Name())
		defer probe.Close()
		w.measure(&w.syncs, syncEvery, func() {
			// Only the time matters. A disk that fails is noticed by the tests themselves.
			_, _ = probe.WriteAt([]byte{0}, 0)
			_ = probe.Sync()
		})
	})
	return w, nil
}

func (w *Watch) measure(samples *[]sample, every time.Duration, step func()) {
	for {
		began := time.Now()
		step()
		w.mu.Lock()
		*samples = append(*samples, sample{began, time.Since(began)})
		w.mu.Unlock()
		select {
		case <-w.stop:
			return
		case <-time.After(every):
		}
	}
}

// Stop ends the watch, whose figures can still be read.
func (w *Watch) Stop() {
	close(w.stop)
	w.running.Wait()
}

// Delays are the worst of some stretch of time.
type Delays struct {
	Pause, Sync     time.Duration
	PauseAt, SyncAt time.Time
	// Stolen is the share of the wanted processor time that the machine's own host has taken, and MostStolen that of the worst second.
	Stolen, MostStolen float64
}

// Between gives the worst delays that overlap a stretch of time.
func (w *Watch) Between(from, to time.Time) Delays {
	w.mu.Lock()
	defer w.mu.Unlock()
	worst := func(samples []sample) (worst sample) {
		for _, s := range samples {
			if s.took > worst.took && !s.began.After(to) && !s.began.Add(s.took).Before(from) {
				worst = s
			}
		}
		return worst
	}
	nap, synced := worst(w.pauses), worst(w.syncs)
	d := Delays{Pause: max(nap.took-napTime, 0), PauseAt: nap.began, Sync: synced.took, SyncAt: synced.began}
	d.Stolen, d.MostStolen = stolenBetween(w.steals, from, to)
	return d
}

func (d Delays) String() string {
	const clock = "15:04:05.000" // as in the nodes' logs
	return fmt.Sprintf("the host's longest pause took %v, at %s, and its slowest sync %v, at %s; %.0f%% of the processor time was stolen, and %.0f%% in the worst second",
		d.Pause.Round(time.Millisecond), d.PauseAt.Format(clock), d.Sync.Round(time.Millisecond), d.SyncAt.Format(clock), 100*d.Stolen, 100*d.MostStolen)
}
