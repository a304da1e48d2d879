package copies

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/payload"
)

const (
	maxIdle      = 20 * time.Second
	maxIdleConns = 16
)

// fetchConn carries one fetch at a time.
type fetchConn struct {
	impatient
	buffer    []byte
	idleSince time.Time
}

// fetch asks the peer for the wanted items, and calls use with those that it has and that match their digest.
func (l *link) fetch(ctx context.Context, items []payload.Item, wanted []int, use func(i int, data []byte)) error {
	conn := l.takeIdle()
	if conn == nil {
		raw, err := l.dial(ctx, fetchService)
		if err != nil {
			return err
		}
		conn = &fetchConn{impatient: impatient{Conn: raw, patience: silence}}
	}
	disarm := context.AfterFunc(ctx, func() { _ = conn.Close() })
	var err error
	for some := range slices.Chunk(wanted, maxFetchDigests) {
		if err = conn.fetch(items, some, use); err != nil {
			break
		}
	}
	if !disarm() || err != nil || !l.keepIdle(conn) {
		_ = conn.Close()
	}
	return err
}

func (c *fetchConn) fetch(items []payload.Item, wanted []int, use func(i int, data []byte)) error {
	c.buffer = le.AppendUint32(c.buffer[:0], uint32(len(wanted)))
	for _, i := range wanted {
		c.buffer = append(c.buffer, items[i].Digest[:]...)
	}
	if _, err := c.Write(c.buffer); err != nil {
		return err
	}
	for _, i := range wanted {
		if _, err := io.ReadFull(c, c.buffer[:4]); err != nil {
			return err
		}
		size := le.Uint32(c.buffer[:4])
		if size == absent {
			continue
		} else if size > payload.MaxItemBytes {
			return errProtocol
		}
		c.buffer = slices.Grow(c.buffer[:0], int(size))[:size]
		if _, err := io.ReadFull(c, c.buffer); err != nil {
			return err
		}
		if sha256.Sum256(c.buffer) == items[i].Digest {
			use(i, c.buffer)
		}
	}
	return nil
}

func (l *link) takeIdle() (conn *fetchConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.idle); n > 0 {
		conn, l.idle = l.idle[n-1], l.idle[:n-1]
	}
	return conn
}

func (l *link) keepIdle(conn *fetchConn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.idle) >= maxIdleConns || l.ctx.Err() != nil {
		return false
	}
	conn.idleSince, l.idle = time.Now(), append(l.idle, conn)
	return true
}

func (l *link) closeIdle(age time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle = slices.DeleteFunc(l.idle, func(conn *fetchConn) bool {
		if time.Since(conn.idleSince) < age {
			return false
		}
		_ = conn.Close()
		return true
	})
}
