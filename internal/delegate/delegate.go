// Package delegate has a version's labels blended by a node that holds its payloads, which are a hundred times
// the size of its list. Labels are a pure function of the list, so that node's own ledger plays no part.
package delegate

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/blend"
	"github.com/lanternway/logitx/internal/peer"
)

const (
	// patience bounds one job. The caller can always fetch the payloads instead.
	patience     = time.Second
	maxIdle      = 20 * time.Second
	maxIdleConns = 16
)

// Delegates does peers' jobs, and gives them this node's.
type Delegates struct {
	network *peer.Network

	mu   sync.Mutex
	idle map[address][]*conn
}

type address struct{ name, peer string }

type conn struct {
	net.Conn
	buffer    []byte
	idleSince time.Time
}

// New serves peers with do, which must not keep the job. All connections end with the network.
func New(network *peer.Network, do func(*Job) (*blend.Labels, error)) *Delegates {
	network.Handle(service, func(_ string, c net.Conn) {
		var job Job
		var buffer []byte
		for err := error(nil); err == nil && c.SetDeadline(time.Now().Add(2*maxIdle)) == nil; {
			var labels *blend.Labels
			if buffer, err = job.read(c, buffer); err == nil {
				labels, err = do(&job)
			}
			if err == nil {
				buffer = append(append(buffer[:0], labels.Present...), labels.Exact...)
				_, err = c.Write(buffer)
			}
		}
	})
	return &Delegates{network: network, idle: map[address][]*conn{}}
}

// Ask has the named node do a job.
func (d *Delegates) Ask(ctx context.Context, name, peer string, job *Job) (*blend.Labels, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	to := address{name, peer}
	c := d.take(to)
	if c == nil {
		raw, err := d.network.Dial(ctx, name, peer, service)
		if err != nil {
			return nil, err
		}
		c = &conn{Conn: raw}
	}
	disarm := context.AfterFunc(ctx, func() { _ = c.Close() })
	c.buffer = job.append(c.buffer[:0])
	answer := make([]byte, int(job.Classes)+2*job.Shape().Values())
	_, err := c.Write(c.buffer)
	if err == nil {
		_, err = io.ReadFull(c, answer)
	}
	if !disarm() || err != nil || !d.keep(to, c) {
		_ = c.Close()
	}
	if err != nil {
		return nil, err
	}
	return &blend.Labels{Present: answer[:job.Classes:job.Classes], Exact: answer[job.Classes:]}, nil
}

func (d *Delegates) take(to address) (c *conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	idle := slices.DeleteFunc(d.idle[to], func(c *conn) bool {
		if time.Since(c.idleSince) < maxIdle {
			return false
		}
		_ = c.Close()
		return true
	})
	if n := len(idle); n > 0 {
		c, idle = idle[n-1], idle[:n-1]
	}
	d.idle[to] = idle
	return c
}

func (d *Delegates) keep(to address, c *conn) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.idle[to]) >= maxIdleConns {
		return false
	}
	c.idleSince, d.idle[to] = time.Now(), append(d.idle[to], c)
	return true
}
