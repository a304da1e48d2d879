package ledger

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

// beginsWithin allows for a large save. A machine saves itself before a snapshot, and on a full disk that waits for room.
const beginsWithin = timing.Refuse

// beginSnapshot asks the machine for a snapshot. One that is long in coming counts as crawling, so that another voter may try.
func (l *Ledger) beginSnapshot(offer replica.Offer) (Mark, io.ReadCloser, error) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	watching.Go(func() {
		for wait := beginsWithin; pace.Sleep(ctx, wait); wait = timing.Undelivered {
			l.step(func(r *replica.Replica) { r.SnapshotMoves(offer, false) })
		}
	})
	return l.cfg.Machine.Snapshot()
}

// streamSnapshot sends a snapshot, and tells the replica meanwhile whether it only crawls. One that does is broken off
// once another node leads, whose own would wait behind it. Otherwise it goes on, since every link may be as narrow.
func (l *Ledger) streamSnapshot(offer replica.Offer, header []byte, body io.Reader) error {
	const leastBytes = int64(timing.LeastBytesPerS * timing.Undelivered / time.Second)
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	counted := &countingReader{from: body}
	watching.Go(func() {
		for pace.Sleep(ctx, timing.Undelivered) {
			// After the last byte, the receiver is loading the state.
			moves := counted.bytes.Swap(0) >= leastBytes || counted.ended.Load()
			l.step(func(r *replica.Replica) { r.SnapshotMoves(offer, moves) })
			if !moves && !l.Leads() && l.Leader() != "" {
				cancel()
			}
		}
	})
	return l.transport.Stream(ctx, offer.Address, header, counted)
}

type countingReader struct {
	from  io.Reader
	bytes atomic.Int64
	ended atomic.Bool
}

func (r *countingReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.bytes.Add(int64(n))
	r.ended.Store(err == io.EOF)
	return n, err
}
