package transport

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/peer"
)

const (
	// queueLength is more than Raft has in flight to one peer. What does not fit is lost.
	queueLength = 8192
	// writeBytes are gathered at most before they are written.
	writeBytes = 256 << 10
)

// pulse is all that the receiving end of a connection sends.
const pulse = 0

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

// run keeps a link connected until it is retired.
func (t *Transport) run(to route, l *link) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	unconnected := func() {
		for len(l.queue) > 0 { // by now they are stale
			<-l.queue
		}
		if t.retire(to, l) {
			cancel()
		}
	}
	t.network.KeepConnected(ctx, peer.Address(to.Address), to.lane, func(c net.Conn) { t.pump(to, l, c) }, unconnected)
}

// pump writes queued messages until the connection fails.
func (t *Transport) pump(to route, l *link, c net.Conn) {
	pulses := peer.WithTimeout(c, silenceLimit)
	if writeFrame(c, []byte(t.self.Peer)) != nil {
		return
	}
	// The first pulse says that the peer no longer listens to any earlier connection of this route.
	if _, err := io.ReadFull(pulses, make([]byte, 1)); err != nil {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	t.running.Go(func() {
		_, _ = io.Copy(io.Discard, pulses)
		cancel()
		_ = c.Close()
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
