// Package transport carries the ledger's messages between nodes. It may lose any, but
// keeps those of one lane in order, also across connections and restarts of the sender.
package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/network/peer"
)

const (
	// pulseInterval is how often each end of a connection shows that it is there.
	pulseInterval = timing.Pulse
	// silenceTimeout without a pulse ends a connection. TCP itself would go on for minutes,
	// and take as long again to notice that the way is clear.
	silenceTimeout = timing.DeadConnection
	// idleLimit ends a link that nothing is sent on, and a connection whose sender has gone.
	idleLimit     = 30 * time.Second
	maxFrameBytes = 256 << 20
)

// Each lane has a connection of its own, so that heartbeats never queue behind entries.
const (
	controlLane = "ledger/control/2"
	bulkLane    = "ledger/bulk/2"
	// noticeLane leads to machines that have been removed.
	noticeLane = "ledger/notice/1"
)

// Receiver takes what arrives.
type Receiver interface {
	Receive(from roster.Address, m replica.Message)
	// Disconnected says that a peer has closed its control connection, as a dying process does.
	Disconnected(name string)
	// Correction takes a report of a machine that has been removed or replaced, and believes none of it.
	// It returns what to tell that machine, unless it knows already.
	Correction(report replica.Message) (replica.Message, bool)
	// Notice returns what to tell a machine that asks which incarnation this node has. shutOut says that its certificate has been revoked.
	Notice(shutOut bool) (replica.Message, bool)
}

type route struct {
	roster.Address
	lane string
}

// Transport is one node's end.
type Transport struct {
	self     roster.Address
	network  *peer.Network
	receiver Receiver
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup

	mu      sync.Mutex
	links   map[route]*link
	inbound map[route]*inbound
}

// inbound is the one connection of a route that is listened to.
type inbound struct {
	mu   sync.Mutex
	conn net.Conn
}

// New returns a transport that can send. Listen has it receive too.
func New(self roster.Address, network *peer.Network) *Transport {
	t := &Transport{self: self, network: network, links: map[route]*link{}, inbound: map[route]*inbound{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Listen starts to hand messages to the receiver.
func (t *Transport) Listen(receiver Receiver) {
	t.receiver = receiver
	for _, lane := range []string{controlLane, bulkLane, noticeLane} {
		t.handle(lane, func(from roster.Address, c net.Conn) { t.receive(route{from, lane}, c) })
		t.network.HandleRetired(lane, func(_ string, c net.Conn) { t.correctRetired(lane, c) })
	}
	t.network.Handle(incarnationService, func(_ string, c net.Conn) { t.giveNotice(c, false) })
	t.network.HandleRetired(incarnationService, func(_ string, c net.Conn) { t.giveNotice(c, true) })
}

// Close ends every connection, and waits until nothing more is being handed over.
func (t *Transport) Close() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.running.Wait()
}

// handle serves connections that open with the caller's address, until Close.
func (t *Transport) handle(service string, h func(from roster.Address, c net.Conn)) {
	t.network.Handle(service, func(name string, c net.Conn) {
		t.mu.Lock()
		if t.ctx.Err() != nil {
			t.mu.Unlock()
			return
		}
		t.running.Add(1)
		t.mu.Unlock()
		defer t.running.Done()
		defer context.AfterFunc(t.ctx, func() { _ = c.Close() })()
		_ = c.SetReadDeadline(time.Now().Add(idleLimit))
		if address, err := readFrame(c, nil); err == nil {
			h(roster.Address{Name: name, Peer: string(address)}, c)
		}
	})
}

// dial returns a connection whose other end has sent its first pulse, and how long it took to reach its machine.
func (t *Transport) dial(to route, timeout time.Duration) (_ net.Conn, reachedIn time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	began := time.Now()
	raw, err := t.network.Reach(ctx, to.Name, to.Peer)
	if err != nil {
		return nil, 0, err
	}
	reachedIn = time.Since(began)
	// The way is clear, so the process is at worst busy. Calling again would only put us at the back of its queue.
	c, err := t.greet(raw, to, timeout+silenceTimeout)
	return c, reachedIn, err
}

func (t *Transport) greet(raw net.Conn, to route, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	greet := t.network.Greet
	if to.lane == noticeLane {
		t.network.RereadCertificate() // the receiver may take no word from the one that was in the file a moment ago
		greet = t.network.GreetRetired
	}
	c, err := greet(ctx, raw, to.Name, to.lane)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	if err = writeFrame(c, []byte(t.self.Peer)); err == nil {
		_, err = io.ReadFull(c, make([]byte, 1))
	}
	if !stop() || err != nil {
		return nil, errors.Join(err, ctx.Err(), c.Close())
	}
	return c, nil
}

// receive makes c the route's connection before its sender may send. A process that
// has died sends nothing more, so no message of its can follow one of its successor's.
func (t *Transport) receive(from route, c net.Conn) {
	t.mu.Lock()
	in := t.inbound[from]
	if in == nil {
		in = new(inbound)
		t.inbound[from] = in
	}
	t.mu.Unlock()
	in.mu.Lock()
	if in.conn != nil {
		_ = in.conn.Close()
	}
	in.conn = c
	in.mu.Unlock()

	r := bufio.NewReaderSize(&pulsingReader{conn: c}, 64<<10)
	var frame []byte
	for current := true; current; {
		var m replica.Message
		var err error
		if frame, err = readFrame(r, frame); err == nil && len(frame) == 0 {
			continue
		} else if err == nil {
			err = m.UnmarshalBinary(frame)
		}
		in.mu.Lock()
		if current = in.conn == c; current && err == nil {
			t.receiver.Receive(from.Address, m)
		} else if current && from.lane == controlLane && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.receiver.Disconnected(from.Name)
		}
		in.mu.Unlock()
		current = current && err == nil
	}
}

// pulsingReader answers what arrives with pulses, which so vouch for both directions.
type pulsingReader struct {
	conn    net.Conn
	pulseAt time.Time
}

func (r *pulsingReader) Read(p []byte) (int, error) {
	if now := time.Now(); now.Sub(r.pulseAt) >= pulseInterval/2 {
		r.pulseAt = now
		_ = r.conn.SetDeadline(now.Add(idleLimit))
		if _, err := r.conn.Write([]byte{pulse}); err != nil {
			return 0, err
		}
	}
	return r.conn.Read(p)
}

func writeFrame(w io.Writer, data []byte) error {
	_, err := w.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...))
	return err
}

// readFrame reuses the buffer if it can.
func readFrame(r io.Reader, buffer []byte) ([]byte, error) {
	return readFrameUpTo(r, buffer, maxFrameBytes)
}

func readFrameUpTo(r io.Reader, buffer []byte, maxBytes int) ([]byte, error) {
	buffer = append(buffer[:0], 0, 0, 0, 0)
	if _, err := io.ReadFull(r, buffer); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(buffer))
	if size > maxBytes {
		return nil, errors.New("the frame is too large")
	}
	if size > cap(buffer) {
		buffer = make([]byte, size)
	}
	_, err := io.ReadFull(r, buffer[:size])
	return buffer[:size], err
}
