package load

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

// lagEvery is how often the generator measures its own lag.
const lagEvery = 20 * time.Millisecond

// lagMeter measures how long work that is ready waits inside this process. The clients' waits include that, and the
// cluster is not to blame for it.
type lagMeter struct {
	mu sync.Mutex
	// longest is the longest wait since the last sample.
	longest time.Duration
	samples []Wait
}

func (m *lagMeter) note(wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.longest = max(m.longest, wait)
}

// watchLag takes samples for the run's duration. Each stands for the time since the one before.
func (l *Load) watchLag(ctx context.Context) {
	m := &l.lag
	for began := l.now(); began < l.w.Duration && pace.Sleep(ctx, lagEvery); began = l.now() {
		runtime.Gosched() // a timer's goroutine goes first, while one whose answer has come joins the queue
		took := l.now() - began
		m.mu.Lock()
		m.samples = append(m.samples, Wait{S: max(m.longest, took-lagEvery).Seconds(), Weight: int(took / lagEvery)})
		m.longest = 0
		m.mu.Unlock()
	}
}
