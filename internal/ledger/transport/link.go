package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

const (
	// queueLength is more than Raft has in flight to one peer. What does not fit is lost.
	queueLength = 8192
	redialPause = timing.Heartbeat
	// writeBytes are gathered at most before they are written.
	writeBytes = 256 << 10
)

// What the receiving end of a connection sends.
const (
	pulse = iota
	done
	// correction is followed by a frame; see correctRetired.
	correction
)

// link sends on one route, over as many connections as it takes.
type link struct {
	queue  chan replica.Message
	usedAt time.Time // guarded by Transport.mu
}

// Send never blocks.
func (t *Transport) Send(envelopes []replica.Envelope) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	for _, e := range envelopes {
		if e.ToRemoved {
			t.enqueue(route{e.To, noticeLane}, now, &e.Message)
			continue
		}
		to := route{e.To, controlLane}
		if e.Bulk() {
			to.lane = bulkLane
		}
		t.enqueue(to, now, &e.Message)
		if e.Report != nil { // so that a new leader finds the bulk lane open
			t.enqueue(route{e.To, bulkLane}, now, nil)
		}
	}
}

func (t *Transport) enqueue(to route, now time.Time, m *replica.Message) {
	l := t.links[to]
	if l == nil {
		l = &link{queue: make(chan replica.Message, queueLength)}
		t.links[to] = l
		t.running.Go(func() { t.run(to, l) })
	}
	if l.usedAt = now; m != nil {
		select {
		case l.queue <- *m:
		default:
		}
	}
}

// retire removes a link that has not been used for long, and says whether it is gone.
func (t *Transport) retire(to route, l *link) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[to] == l && time.Since(l.usedAt) > idleLimit {
		delete(t.links, to)
	}
	return t.links[to] != l || t.ctx.Err() != nil
}

func (t *Transport) run(to route, l *link) {
	var took time.Duration // to reach the machine, in the last dial that worked
	for failures := 0; !t.retire(to, l); {
		// Short, to notice a healed network soon; but now and then long, in case the way is merely slow.
		timeout := 500*time.Millisecond + 2*took
		if took == 0 && failures%2 == 1 || failures%20 == 19 {
			timeout += 3 * time.Second
		}
		if c, reachedIn, err := t.dial(to, timeout); err == nil {
			failures, took = 0, reachedIn
			t.pump(to, l, c)
		} else {
			failures++
		}
		for len(l.queue) > 0 { // by now they are stale
			<-l.queue
		}
		select {
		case <-time.After(redialPause):
		case <-t.ctx.Done():
		}
	}
}

// pump writes queued messages until the connection fails.
func (t *Transport) pump(to route, l *link, c net.Conn) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = c.Close() })
	t.running.Go(func() {
		t.awaitCorrection(to, c)
		cancel()
	})
	ticker := time.NewTicker(pulseInterval)
	defer ticker.Stop()
	var buffer []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if t.retire(to, l) {
				return
			}
			buffer = append(buffer[:0], 0, 0, 0, 0)
		case m := <-l.queue:
			buffer = appendFrame(buffer[:0], m)
			for len(l.queue) > 0 && len(buffer) < writeBytes {
				buffer = appendFrame(buffer, <-l.queue)
			}
		}
		if _, err := c.Write(buffer); err != nil {
			return
		}
	}
}

func appendFrame(b []byte, m replica.Message) []byte {
	start := len(b)
	b, err := m.AppendBinary(append(b, 0, 0, 0, 0))
	if err != nil {
		panic(err) // every message can be encoded
	}
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start-4))
	return b
}

// awaitDone reads pulses until the other end says that it is done, or falls silent.
func awaitDone(c net.Conn, silenceTimeout time.Duration) error {
	buffer := make([]byte, 64)
	for {
		n, err := 0, c.SetReadDeadline(time.Now().Add(silenceTimeout))
		if err == nil {
			n, err = c.Read(buffer)
		}
		if n > 0 && buffer[n-1] == done {
			return nil
		}
		if err != nil {
			return errors.Join(errors.New("the peer has fallen silent"), err)
		}
	}
}
