package copies

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// Fetches are frequent, so the memory of both ends is used again.
var (
	fetchBuffers = sync.Pool{New: func() any { return new([]byte) }}
	fetchWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
)

// fetch asks the peer for the wanted items, and calls use with the stored form of those that it has and that match their digest.
// If it returns nil, the peer lacks the rest. If the peer could not read one, the error is payload.ErrUnreadable.
func (l *link) fetch(ctx context.Context, items []payload.Item, wanted []int, use func(i int, data []byte)) (unread error) {
	buffer := fetchBuffers.Get().(*[]byte)
	defer fetchBuffers.Put(buffer)
	for some := range slices.Chunk(wanted, maxFetchDigests) {
		digests := make([]wire.Digest, len(some))
		for at, i := range some {
			digests[at] = items[i].Digest
		}
		err := l.network.Call(ctx, l.to, fetchEndpoint, appendList(nil, digests), func(answer io.Reader) error {
			for _, i := range some {
				err := readFetched(answer, buffer)
				switch {
				case errors.Is(err, payload.ErrMissing):
				case errors.Is(err, payload.ErrUnreadable):
					unread = err
				case err != nil:
					return err
				case payload.Matches(items[i].Digest, *buffer):
					use(i, *buffer)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return unread
}

// readFetched reads the next payload of an answer into data, or fails with the peer's reason for not giving it.
func readFetched(answer io.Reader, data *[]byte) error {
	const sizeBytes = 4
	*data = slices.Grow((*data)[:0], sizeBytes)[:sizeBytes]
	if _, err := io.ReadFull(answer, *data); err != nil {
		return err
	}
	size := le.Uint32(*data)
	switch {
	case size == absent:
		return payload.ErrMissing
	case size == unreadable:
		return payload.ErrUnreadable
	case size > payload.MaxItemBytes:
		return errProtocol
	}
	*data = slices.Grow((*data)[:0], int(size))[:size]
	_, err := io.ReadFull(answer, *data)
	return err
}

// fetchRequest is what serveFetch needs of a peer.Request.
type fetchRequest interface {
	io.ReadWriter
	Flush() error
	InFlight() bool
}

// serveFetch asks nothing of the ledger: a cluster that all lost power needs its fenced nodes' payloads.
func (c *Copies) serveFetch(from string, request fetchRequest) error {
	digests, err := readList(request, maxFetchDigests)
	if err != nil {
		return err
	}
	w := fetchWriters.Get().(*bufio.Writer)
	defer fetchWriters.Put(w)
	w.Reset(request) // its Flush reports any error of the writes below
	defer w.Reset(nil)
	for _, digest := range digests {
		sent := 0
		err := c.store.ViewStored(digest, func(data []byte) {
			sent = len(data)
			_, _ = w.Write(le.AppendUint32(w.AvailableBuffer(), uint32(len(data))))
			_, _ = w.Write(data)
		})
		if errors.Is(err, payload.ErrMissing) {
			_, _ = w.Write(le.AppendUint32(w.AvailableBuffer(), absent))
		} else if errors.Is(err, payload.ErrUnreadable) {
			_, _ = w.Write(le.AppendUint32(w.AvailableBuffer(), unreadable))
		} else if err != nil {
			return err
		}
		// The peer takes a long silence for a broken connection, so what is in the buffers does not wait.
		if c.health.Limited() {
			written := c.health.GiveWayBriefly(c.ctx, from, sent, request.InFlight)
			err := cmp.Or(w.Flush(), request.Flush())
			written()
			if err != nil {
				return err
			}
		}
	}
	return w.Flush()
}
