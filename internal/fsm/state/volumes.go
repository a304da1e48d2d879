package state

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/base/sched"
)

// A volume travels in the form of a snapshot. Its first row has the key of a head, and as its value the spans that the
// receiver then no longer lacks.

// GiveVolume streams the rows of one volume of the archive that this store has, which need not be all.
func (s *Store) GiveVolume(volume uint32) (Position, io.ReadCloser, error) {
	return s.stream(func(out *rowStream, snap *pebble.Snapshot, h *head) error {
		given := volumeSpan(volume)
		if h.Gaps == nil {
			oldest, err := oldestVolume(snap, h)
			if err != nil {
				return err
			}
			if volume <= oldest { // all before it are forgotten
				given.From = 0
			}
		}
		lacked := without([]span{given}, h.heldRows())
		spans, _ := json.Marshal(without([]span{given}, lacked))
		err := out.write([]byte{kindHead}, spans)
		for _, b := range h.buckets() {
			if err == nil {
				err = scanBetween(snap, volumeKey(nil, b.Exchange, b.Bucket, volume), afterVolume(volumeKey(nil, b.Exchange, b.Bucket, volume)), out.write)
			}
		}
		return err
	})
}

var errReplaced = errors.New("the state has been replaced meanwhile")

// An ArchiveFiller fills the gaps of one database's archive, and fails once the store has another.
type ArchiveFiller struct {
	store *Store
	db    *database
	// alone keeps out saves, and whatever replaces or closes the database. It is held only briefly.
	alone sync.Locker
}

// NewArchiveFiller may be called by any goroutine at any time.
func (s *Store) NewArchiveFiller(alone sync.Locker) ArchiveFiller {
	return ArchiveFiller{s, s.inUse.Load(), alone}
}

func (f ArchiveFiller) withHead(do func(h *head) error) error {
	f.alone.Lock()
	defer f.alone.Unlock()
	h := f.db.head.Load()
	if f.db.closing.Err() != nil || h.Gaps == nil {
		return errReplaced
	}
	return do(h)
}

// TakeVolume adds the rows of a stream from GiveVolume. This store must have been saved at the giver's position or a later
// one, so that the stream has no row that is still to come here, and leaves out none that is not forgotten here.
func (f ArchiveFiller) TakeVolume(from io.Reader) error {
	var given []span
	var waiting [][2][]byte
	var memory []byte
	commit := func(h *head) error {
		b, buckets := f.db.NewBatchWithSize(2*len(memory)), h.buckets()
		defer b.Close()
		for _, row := range waiting {
			if slices.Contains(buckets, bucketKey{be.Uint32(row[0][1:]), bucketOf(row[0])}) {
				_ = b.Set(row[0], row[1], nil) // only an indexed batch can fail
			}
		}
		waiting, memory = waiting[:0], memory[:0]
		return f.db.commit(b)
	}
	err := eachStreamedRow(bufio.NewReaderSize(from, streamBufferBytes), func(k, v []byte) error {
		switch k[0] {
		case kindHead:
			return json.Unmarshal(v, &given)
		case kindArchived:
			memory = append(append(memory, k...), v...)
			row := memory[len(memory)-len(k)-len(v):]
			waiting = append(waiting, [2][]byte{row[:len(k)], row[len(k):]})
			if len(memory) < archiveBatchBytes {
				return nil
			}
			return f.withHead(commit)
		}
		return errMalformed
	})
	if err != nil {
		return err
	}
	// A crash keeps a prefix of the writes, so the head never claims a row that is not there.
	return f.withHead(func(h *head) error {
		if err := commit(h); err != nil {
			return err
		}
		return f.db.setGaps(*h, &gaps{Rows: without(h.Gaps.Rows, given), Buckets: h.Gaps.Buckets})
	})
}

// Finish compares the archive with the state's sums, and calls it whole if they match. They may although a volume counts as
// lacked, when several nodes each had a part of that. An archive that lacks none and differs has the store replaced, as a bad file would.
func (f ArchiveFiller) Finish(ctx context.Context) error {
	var verified <-chan error
	err := f.withHead(func(*head) error {
		verified = f.db.verifyArchive(ctx, sched.Unlimited, true) // the node is not counted on until this is done
		return nil
	})
	if err == nil {
		err = <-verified
	}
	if err != nil {
		f.store.condemnIfChanged(f.db, err)
		return fmt.Errorf("verifying the fetched archive: %w", err)
	}
	return f.withHead(func(h *head) error {
		if err := f.db.flush(); err != nil { // an operator may give up another disk as soon as the status allows
			return err
		}
		return f.db.setGaps(*h, nil)
	})
}
