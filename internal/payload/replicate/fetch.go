package replicate

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"

	"github.com/lanternway/logitx/internal/network/idle"
	"github.com/lanternway/logitx/internal/payload"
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
	for _, i := range wanted {
		if _, err := io.ReadFull(c, c.Buffer[:4]); err != nil {
			return err
		}
		size := le.Uint32(c.Buffer[:4])
		if size == absent {
			continue
		} else if size == unreadable {
			unread = payload.ErrUnreadable
			continue
		} else if size > payload.MaxItemBytes {
			return errProtocol
		}
		c.Buffer = slices.Grow(c.Buffer[:0], int(size))[:size]
		if _, err := io.ReadFull(c, c.Buffer); err != nil {
			return err
		}
		if payload.Matches(items[i].Digest, c.Buffer) {
			use(i, c.Buffer)
		}
	}
	return unread
}
