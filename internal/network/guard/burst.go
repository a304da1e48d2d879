package guard

import (
	"context"
	"sync"
)

// A burst gathers what is written to a connection. TLS may write from another goroutine too, as when it answers a change of keys.
type burst struct {
	mu    sync.Mutex
	bytes *[]byte // nil unless it is gathering
}

var burstBuffers = sync.Pool{New: func() any { return new([]byte) }}

// take says whether it has gathered the bytes. If not, all that it had gathered has been sent.
func (b *burst) take(bytes []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes != nil {
		*b.bytes = append(*b.bytes, bytes...)
	}
	return b.bytes != nil
}

// Together sends all that write writes to a request's connection in one system call. Otherwise an answer takes one for
// the first 4 kB that net/http has buffered, and one for each record of TLS after that.
func Together(ctx context.Context, write func()) {
	c := connOf(ctx)
	if c == nil {
		write()
		return
	}
	buffer := burstBuffers.Get().(*[]byte)
	*buffer = (*buffer)[:0]
	c.burst.mu.Lock()
	c.burst.bytes = buffer
	c.burst.mu.Unlock()

	write()

	c.burst.mu.Lock()
	defer c.burst.mu.Unlock()
	c.burst.bytes = nil
	if _, err := c.send(*buffer); err != nil {
		_ = c.Conn.Close() // TLS takes the bytes for sent, so the connection is of no more use
	}
	burstBuffers.Put(buffer)
}
