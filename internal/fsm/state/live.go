package state

import (
	"bufio"
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// RowsWithUses is a snapshot's stream. A node has no memory for a list of all the payloads that are live in it,
// so they are read from the disk once more when their turn has come.
type RowsWithUses struct {
	io.ReadCloser
	// Uses is for ReadUses. It has those that were reported, in the same order, once the rows have been read to their end.
	Uses io.ReadCloser
}

// Close ends both streams.
func (r RowsWithUses) Close() error { return errors.Join(r.ReadCloser.Close(), r.Uses.Close()) }

// SnapshotWithUses is Snapshot, and first reports the payload of every receipt that is live in those rows, shard by shard. An error from use ends it.
// Without anyGaps, it refuses while the archive has a gap that another member may be able to fill.
func (s *Store) SnapshotWithUses(anyGaps bool, use func(exchange.Use) error) (RowsWithUses, error) {
	if !anyGaps && !s.HasArchiveWithinReach() {
		return RowsWithUses{}, ErrArchiveLacking
	}
	snap := s.db.NewSnapshot()
	if err := scanLive(snap, use); err != nil {
		return RowsWithUses{}, errors.Join(err, snap.Close())
	}
	uses, w := io.Pipe()
	_, rows, err := s.streamOf(snap, writeAllRows, func(d *database) {
		defer context.AfterFunc(d.closing, func() { w.CloseWithError(errClosed) })()
		w.CloseWithError(writeUses(w, snap))
	})
	return RowsWithUses{rows, uses}, err
}

func scanLive(snap *pebble.Snapshot, use func(exchange.Use) error) error {
	return scanSlots(snap, func(r *exchange.Row) error {
		if r.Status != exchange.Live {
			return nil
		}
		return use(exchange.Use{Digest: r.Digest, Shard: r.Shard})
	})
}

func writeUses(to io.Writer, snap *pebble.Snapshot) error {
	w := bufio.NewWriterSize(to, streamBufferBytes)
	err := scanLive(snap, func(u exchange.Use) error {
		_, err := w.Write(append(w.AvailableBuffer(), u.Digest[:]...))
		return err
	})
	if err != nil {
		return err
	}
	return w.Flush()
}

// ReadUses reads the digests of the next so many uses.
func ReadUses(from io.Reader, count int) ([]wire.Digest, error) {
	digests := make([]wire.Digest, count)
	b := make([]byte, count*len(wire.Digest{}))
	if _, err := io.ReadFull(from, b); err != nil {
		return nil, err
	}
	for i := range digests {
		b = b[copy(digests[i][:], b):]
	}
	return digests, nil
}
