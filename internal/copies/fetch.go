package copies

import (
	"context"
	"crypto/sha256"
	"io"
	"net"
	"slices"

	"github.com/lanternway/logitx/internal/idle"
	"github.com/lanternway/logitx/internal/payload"
)

// fetch asks the peer for the wanted items, and calls use with those that it has and that match their digest.
func (l *link) fetch(ctx context.Context, items []payload.Item, wanted []int, use func(i int, data []byte)) error {
	dial := func() (net.Conn, error) {
		raw, err := l.dial(ctx, fetchService)
		return &impatient{Conn: raw, patience: silence}, err
	}
	return l.fetches.Call(ctx, dial, func(c *idle.Conn) error {
		for some := range slices.Chunk(wanted, maxFetchDigests) {
			if err := fetchOver(c, items, some, use); err != nil {
				return err
			}
		}
		return nil
	})
}

func fetchOver(c *idle.Conn, items []payload.Item, wanted []int, use func(i int, data []byte)) error {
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
		} else if size > payload.MaxItemBytes {
			return errProtocol
		}
		c.Buffer = slices.Grow(c.Buffer[:0], int(size))[:size]
		if _, err := io.ReadFull(c, c.Buffer); err != nil {
			return err
		}
		if sha256.Sum256(c.Buffer) == items[i].Digest {
			use(i, c.Buffer)
		}
	}
	return nil
}
