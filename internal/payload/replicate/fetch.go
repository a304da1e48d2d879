package replicate

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/multisha"
	"github.com/lanternway/logitx/internal/network/idle"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// fetch asks the peer for the wanted items, and calls use with the stored form of those that it has and that match their digest.
// If it returns nil, the peer lacks the rest. If the peer could not read one, the error is payload.ErrUnreadable.
func (l *link) fetch(ctx context.Context, items []payload.Item, wanted []int, use func(i int, data []byte)) error {
	dial := func() (net.Conn, error) {
		raw, err := l.dial(ctx, fetchService)
		return &idleTimeoutConn{Conn: raw, idleTimeout: silenceTimeout}, err
	}
	var unread error
	err := l.fetches.Call(ctx, dial, func(c *idle.Conn) error {
		for some := range slices.Chunk(wanted, maxFetchDigests) {
			err := fetchOver(c, items, some, use)
			if errors.Is(err, payload.ErrUnreadable) {
				unread = err // the whole reply has been read, so the connection is still good
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	return cmp.Or(err, unread)
}

func fetchOver(c *idle.Conn, items []payload.Item, wanted []int, use func(i int, data []byte)) (unread error) {
	c.Buffer = le.AppendUint32(c.Buffer[:0], uint32(len(wanted)))
	for _, i := range wanted {
		c.Buffer = append(c.Buffer, items[i].Digest[:]...)
	}
	if _, err := c.Write(c.Buffer); err != nil {
		return err
	}
	came := arrivals{items: items, use: use, since: time.Now(), memory: c.Buffer[:0]}
	defer func() {
		came.deliver() // even after an error
		c.Buffer = came.memory
	}()
	var head [4]byte
	for _, i := range wanted {
		if _, err := io.ReadFull(c, head[:]); err != nil {
			return err
		}
		switch size := le.Uint32(head[:]); {
		case size == absent:
		case size == unreadable:
			unread = payload.ErrUnreadable
		case size > payload.MaxItemBytes:
			return errProtocol
		default:
			if err := came.read(c, i, int(size)); err != nil {
				return err
			}
		}
	}
	return unread
}

const (
	// Payloads are hashed side by side, up to mostBytesTogether, while they come so fast that none waits long for the others.
	togetherWithin    = 2 * time.Millisecond
	mostBytesTogether = 256 << 10
)

// arrivals are the payloads of a reply that have yet to be compared with their digests.
type arrivals struct {
	items []payload.Item
	use   func(i int, data []byte)

	since   time.Time
	waiting []arrival
	memory  []byte
}

type arrival struct{ index, start, end int }

func (a *arrivals) read(from io.Reader, index, size int) error {
	start := len(a.memory)
	a.memory = slices.Grow(a.memory, size)[:start+size]
	if _, err := io.ReadFull(from, a.memory[start:]); err != nil {
		return err
	}
	a.waiting = append(a.waiting, arrival{index, start, start + size})
	if len(a.waiting) == multisha.Lanes || len(a.memory) >= mostBytesTogether || time.Since(a.since) > togetherWithin {
		a.deliver()
	}
	return nil
}

func (a *arrivals) deliver() {
	stored := func(at int) []byte { return a.memory[a.waiting[at].start:a.waiting[at].end] }
	payload.CompareEach(len(a.waiting),
		func(at int) (*wire.Digest, []byte) { return &a.items[a.waiting[at].index].Digest, stored(at) },
		func(at int, _ uint32) { a.use(a.waiting[at].index, stored(at)) })
	a.since, a.waiting, a.memory = time.Now(), a.waiting[:0], a.memory[:0]
}
