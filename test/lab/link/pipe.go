package link

import (
	"bytes"
	"os"
	"sync"
	"time"
)

// silencePoll is how soon a reader notices that a silence has ended.
const silencePoll = 10 * time.Millisecond

// smallWriteBytes fit into a packet that a link which LosesLarge still carries.
const smallWriteBytes = 1400

// A pipe carries one direction of a connection: it holds the bytes while its flow says when they arrive.
// It has no goroutine of its own; whoever waits to read moves the flow along.
type pipe struct {
	link      *Link
	direction Direction
	// sendBuffer bounds the bytes that wait to be sent. Past it the writer blocks.
	sendBuffer int

	mu   sync.Mutex
	data bytes.Buffer
	// flow is nil on a link with no limits, where all data is readable at once.
	flow *flow
	// stuck is true once a large write has been lost. Only the beforeLoss bytes that were written earlier can then be read.
	stuck      bool
	beforeLoss int
	// ending is what the reader gets after the last byte, and broken what both ends get at once.
	ending, broken error

	reader, writer side
}

// side is the waiting of one end of a pipe.
type side struct {
	// turn keeps the calls of several goroutines whole.
	turn     sync.Mutex
	wake     chan struct{}
	timer    *time.Timer
	deadline time.Time
}

func newPipe(l *Link, d Direction, seed uint64) *pipe {
	p := &pipe{link: l, direction: d, sendBuffer: 1 << 20}
	if l.spec != (Spec{}) {
		p.flow = newFlow(l, d, seed)
		p.sendBuffer = min(p.sendBuffer, max(16<<10, int(p.flow.window.limit)*segmentBytes))
	}
	p.reader.wake, p.writer.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	return p
}

func (p *pipe) Write(b []byte) (written int, err error) {
	p.writer.turn.Lock()
	defer p.writer.turn.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(b) > smallWriteBytes && !p.stuck && p.link.losesLarge(p.direction) {
		p.stuck = true
		p.beforeLoss = p.data.Len()
	}
	for written < len(b) {
		if err := p.failure(&p.writer); err != nil {
			return written, err
		}
		if p.ending != nil {
			return written, os.ErrClosed
		}
		n := min(len(b)-written, p.sendBuffer-p.unsent())
		if n <= 0 {
			p.wait(&p.writer, never)
			continue
		}
		p.data.Write(b[written : written+n])
		written += n
		if p.flow != nil {
			p.flow.write(now(), n)
		} else {
			p.link.bytes[p.direction].Add(int64(n))
		}
		p.reader.signal()
	}
	return written, nil
}

func (p *pipe) Read(b []byte) (int, error) {
	p.reader.turn.Lock()
	defer p.reader.turn.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		if err := p.failure(&p.reader); err != nil || len(b) == 0 {
			return 0, err
		}
		t := now()
		p.stuck = p.stuck && p.link.losesLarge(p.direction)
		if p.link.silent(p.direction) || p.stuck && p.beforeLoss == 0 {
			p.wait(&p.reader, t+silencePoll)
			continue
		}
		readable, ended, next := p.data.Len(), p.ending != nil, never
		if p.flow != nil {
			p.flow.advance(t)
			readable, ended, next = p.flow.readable, p.flow.ended, p.flow.next()
		}
		if p.stuck {
			readable = min(readable, p.beforeLoss)
		}
		n, _ := p.data.Read(b[:min(len(b), readable)])
		if p.stuck {
			p.beforeLoss -= n
		}
		if p.flow != nil && n > 0 {
			p.flow.read(t, n)
		}
		if p.unsent() <= p.sendBuffer/2 {
			p.writer.signal()
		}
		if n > 0 {
			return n, nil
		}
		if ended {
			return 0, p.ending
		}
		p.wait(&p.reader, next)
	}
}

// end gives err to the reader once all that was written has arrived.
func (p *pipe) end(err error) {
	p.change(func() {
		if p.ending == nil && p.flow != nil {
			p.flow.write(now(), 0)
		}
		p.ending = err
	})
}

// abort drops what is under way and gives err to both ends.
func (p *pipe) abort(err error) {
	p.change(func() {
		if p.broken == nil {
			p.broken, p.data = err, bytes.Buffer{}
		}
	})
}

func (p *pipe) change(apply func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	apply()
	p.reader.signal()
	p.writer.signal()
}

func (p *pipe) unsent() int {
	if p.flow != nil {
		return p.flow.unsent
	}
	return p.data.Len()
}

func (p *pipe) failure(s *side) error {
	if p.broken == nil && !s.deadline.IsZero() && !time.Now().Before(s.deadline) {
		return os.ErrDeadlineExceeded
	}
	return p.broken
}

// wait releases the pipe until s is signalled, its deadline passes, or the time comes.
func (p *pipe) wait(s *side, until instant) {
	d := until - now()
	if !s.deadline.IsZero() {
		d = min(d, time.Until(s.deadline))
	}
	timed := until != never || !s.deadline.IsZero()
	p.mu.Unlock()
	defer p.mu.Lock()
	if !timed {
		<-s.wake
		return
	}
	if s.timer == nil {
		s.timer = time.NewTimer(d)
	} else {
		s.timer.Reset(d)
	}
	defer s.timer.Stop()
	select {
	case <-s.wake:
	case <-s.timer.C:
	}
}

func (s *side) signal() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}
