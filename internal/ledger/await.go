package ledger

import (
	"context"
	"slices"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// Applied is cheap. It gives the index of the last entry that this node has applied.
func (l *Ledger) Applied() uint64 { return l.applied.Load() }

// AwaitApplied is Barrier for a read that has passed one at another node, which had then applied the entry with this index.
func (l *Ledger) AwaitApplied(ctx context.Context, index uint64) error {
	if err := l.Ready(); err != nil || l.applied.Load() >= index {
		return err
	}
	b, err := &barrier{round: unconfirmed, index: index, done: make(chan struct{})}, ErrClosed // no round can lower its index
	l.step(func(*replica.Replica) {
		if err = l.Ready(); err == nil {
			l.barriers = slices.Insert(l.barriers, 0, b) // the last is that of the latest round
			l.releaseBarriers()
		}
	})
	if err != nil {
		return err
	}
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		l.step(func(*replica.Replica) {
			l.barriers = slices.DeleteFunc(l.barriers, func(other *barrier) bool { return other == b })
		})
		return ctx.Err()
	}
}
