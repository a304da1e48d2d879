package guard

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// overdraftBytes is the measured memory of the whole process at which an overdraft is called in.
	overdraftBytes = 192 << 20
	// overdraftLasts is for how long after the last token that could not be judged. In that time the sites that are
	// connected show their tokens again, and are protected.
	overdraftLasts = time.Minute
	// overdraftBarred is how long there is no overdraft after one was called in.
	overdraftBarred = 10 * time.Second
	// overdraftParsers is how many connections of an overdrawn port may parse what they have read at the same time.
	overdraftParsers = 16
)

// overdraft lets a port go beyond its limit on estimated memory while the node cannot tell its sites from strangers.
//
// The estimates are for the worst that a caller could do, and an upload costs a small part of that. So a few dozen sites
// whose tokens cannot be judged would fill the limit, and lose their connections before they had been told why to go
// elsewhere. During an overdraft the port goes by the memory that the process really has in use. It measures that whenever
// a connection has read something, because only that can make a connection grow. The port's lock guards an overdraft.
type overdraft struct {
	until       time.Time
	barredUntil time.Time
	// measure returns the memory in use.
	measure func() int64
}

func (o *overdraft) extend() {
	now := time.Now()
	if !now.Before(o.barredUntil) {
		o.until = now.Add(overdraftLasts)
	}
}

// holds is true if there is an overdraft. It calls one in that has taken too much memory.
func (o *overdraft) holds() bool {
	now := time.Now()
	if !now.Before(o.until) {
		return false
	}
	if o.measure() < overdraftBytes {
		return true
	}
	o.until = now
	o.barredUntil = now.Add(overdraftBarred)
	// The collector would otherwise let the heap grow to twice what the connections held before they were closed.
	time.AfterFunc(maxPause, runtime.GC)
	return false
}

// awaitTurnToParse follows a read at an overdrawn port. A few kilobytes of HTTP/2 can become megabytes, in other goroutines
// than the reader's. Without turns, a thousand connections could all find memory to spare before any of them had taken its own.
// A turn lasts until the connection reads again, which shows that it has parsed what it had, and at most for maxPause.
func (c *Conn) awaitTurnToParse() {
	p := c.port
	p.mu.Lock()
	mayHaveStreams := c.stage == answered && !c.isHTTP1.Load()
	p.mu.Unlock()
	if mayHaveStreams {
		select {
		case p.parsers <- struct{}{}:
		case <-c.closed:
			return
		}
		giveBack := sync.OnceFunc(func() { <-p.parsers })
		expiry := time.AfterFunc(maxPause, giveBack)
		end := func() {
			expiry.Stop()
			giveBack()
		}
		c.parsing.Store(&end)
	}
	p.apply(c, func() {}) // which measures the memory
}

func (c *Conn) endTurnToParse() {
	if c.parsing.Load() == nil {
		return
	}
	if end := c.parsing.Swap(nil); end != nil {
		(*end)()
	}
}

// memoryInUse is the heap, with its garbage, and the goroutines' stacks.
func memoryInUse() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}
