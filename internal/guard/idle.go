package guard

import (
	"net"
	"sync"
	"time"
)

// idleTimer closes a connection that has had no request for too long.
type idleTimer struct {
	mu    sync.Mutex
	timer *time.Timer
	ended bool
}

func (t *idleTimer) start(c net.Conn, timeout time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.ended:
	case t.timer == nil:
		t.timer = time.AfterFunc(timeout, func() { _ = c.Close() })
	default:
		t.timer.Reset(timeout)
	}
}

func (t *idleTimer) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.timer != nil {
		t.timer.Stop()
	}
}

// end stops the timer for good, since a running one would keep the closed connection in memory.
func (t *idleTimer) end() {
	t.mu.Lock()
	t.ended = true
	t.mu.Unlock()
	t.stop()
}
