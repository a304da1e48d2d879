package state

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
)

// ErrArchiveDiffers means that the archive's rows were read without an error, and are not those that the ledger's
// commands archived.
var ErrArchiveDiffers = errors.New("the archive on its disk is not the one that the ledger decided")

// errSumsDiffer is the case of ErrArchiveDiffers in which each row is intact by itself.
var errSumsDiffer = fmt.Errorf("%w", ErrArchiveDiffers)

// rowsPerPermit take a few milliseconds to verify.
const rowsPerPermit = 10_000

// VerifyArchive begins to compare the archive, as it is saved now, with the sums that were saved with it. Those sums are
// part of the state that nodes compare with each other. The result is delivered once, and is an error of another kind if
// ctx ends or the store is replaced or closed first.
func (s *Store) VerifyArchive(ctx context.Context, permit sched.Job) <-chan error {
	return s.db.verifyArchive(ctx, permit, false)
}

// verifyArchive passes over an archive that has gaps, unless those may have been filled.
func (d *database) verifyArchive(ctx context.Context, permit sched.Job, filled bool) <-chan error {
	snap := d.NewSnapshot()
	result := make(chan error, 1)
	d.readers.Go(func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(d.closing, cancel)()
		result <- errors.Join(verifyArchive(ctx, snap, permit, filled), snap.Close())
	})
	return result
}

func verifyArchive(ctx context.Context, snap *pebble.Snapshot, permit sched.Job, filled bool) error {
	h, err := readHead(snap)
	if err != nil {
		return err
	}
	if !filled && h.Gaps != nil {
		return nil
	}
	left := sumsOf(&h)
	rows := 0
	release := permit()
	defer func() { release() }()
	err = scanArchive(snap, func(a *exchange.Archived) error {
		left.takeOff(a.Bucket, &a.Row)
		rows++
		if rows%rowsPerPermit == 0 {
			release()
			release = permit()
			return ctx.Err()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err = left.check(); err != nil && len(h.lackedRows()) > 0 {
		return ErrArchiveLacking
	}
	return err
}

type bucketKey struct {
	Exchange uint32
	Bucket   uint32 `json:"Era" hash:"Era"`
}

// archiveSums has each row's hash taken off its bucket's sum, which must leave nothing.
type archiveSums map[bucketKey]uint64

func sumsOf(h *head) archiveSums {
	left := archiveSums{}
	for _, b := range h.Meta.Hashes.Archive {
		left[bucketKey{b.Exchange, b.Bucket}] = b.Sum
	}
	return left
}

func (left archiveSums) takeOff(bucket uint32, r *exchange.Row) {
	left[bucketKey{r.Exchange, bucket}] -= r.Hash()
}

func (left archiveSums) check() error {
	for b, sum := range left {
		if sum != 0 {
			return fmt.Errorf("%w (exchange %d, era %d)", errSumsDiffer, b.Exchange, b.Bucket)
		}
	}
	return nil
}

// scanArchive visits every archived row. A row lasts until the next is visited.
func scanArchive(db pebble.Reader, visit func(*exchange.Archived) error) error {
	var rows rowReader
	var archived exchange.Archived
	return scan(db, kindArchived, func(k, v []byte) (err error) {
		if archived.Row, err = rows.readArchived(k, v); err != nil {
			return fmt.Errorf("%w: %w", ErrArchiveDiffers, err)
		}
		archived.Bucket = bucketOf(k)
		return visit(&archived)
	})
}
