// Package idle keeps connections to one peer between calls, for services that take one call at a time on each.
package idle

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

// MaxAge is how long a connection is kept unused. The other end must wait for longer.
const MaxAge = 20 * time.Second

const maxConns = 64

// Conn is a connection with the memory that its calls use.
type Conn struct {
	net.Conn
	Buffer []byte

	idleSince time.Time
}

// Pool is safe for concurrent use. The zero value is empty.
type Pool struct {
	mu     sync.Mutex
	conns  []*Conn // the last used is last
	closed bool
}

// Call runs call on a kept connection, or else on one from dial. It closes that when ctx ends, and keeps it only
// if all went well: after a failure, nobody knows how much of an answer is still on its way.
func (p *Pool) Call(ctx context.Context, dial func() (net.Conn, error), call func(*Conn) error) error {
	c := p.take()
	if c == nil {
		raw, err := dial()
		if err != nil {
			return err
		}
		c = &Conn{Conn: raw}
	}
	disarm := context.AfterFunc(ctx, func() { _ = c.Close() })
	err := call(c)
	if !disarm() || err != nil || !p.keep(c) {
		_ = c.Close()
	}
	return err
}

func (p *Pool) take() (c *Conn) {
	p.Prune(MaxAge)
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.conns); n > 0 {
		c, p.conns = p.conns[n-1], p.conns[:n-1]
	}
	return c
}

func (p *Pool) keep(c *Conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.conns) >= maxConns {
		return false
	}
	c.idleSince, p.conns = time.Now(), append(p.conns, c)
	return true
}

// Prune closes the connections that have been unused for at least age.
func (p *Pool) Prune(age time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns = slices.DeleteFunc(p.conns, func(c *Conn) bool {
		if time.Since(c.idleSince) < age {
			return false
		}
		_ = c.Close()
		return true
	})
}

// Close closes the connections that are kept, and the others as their calls end.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.Prune(0)
}
