package ledger

import (
	"context"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// Proposal is a command on its way.
type Proposal struct {
	done   chan struct{}
	result any
	err    error
}

func (p *Proposal) finish(result any, err error) {
	p.result, p.err = result, err
	close(p.done)
}

// Wait returns the Result that this node's machine gave the command.
func (p *Proposal) Wait(ctx context.Context) (result any, err error) {
	select {
	case <-p.done:
		return p.result, p.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Propose does not block, and keeps none of the command. In the absence of faults, one
// node's proposals are committed in the order of the calls. A proposal that seems lost
// is made again, so a command may be applied more than once, even after later ones.
func (l *Ledger) Propose(command []byte) *Proposal { return l.propose(command, false) }

// ProposeFollowing is Propose for a command that the cluster may need before any node can be in sync again.
// It is enough that this node Follows. The result is the one that every node gets, but nothing else may be
// read from this node on the strength of it.
func (l *Ledger) ProposeFollowing(command []byte) *Proposal { return l.propose(command, true) }

func (l *Ledger) propose(command []byte, followingIsEnough bool) *Proposal {
	p, err := &Proposal{done: make(chan struct{})}, ErrClosed
	l.step(func(r *replica.Replica) {
		err = l.Ready()
		if followingIsEnough && l.Follows() {
			err = nil
		}
		if err == nil {
			l.proposals[r.Propose(command)] = p
		}
	})
	if err != nil {
		p.finish(nil, err)
	}
	return p
}

// barrier is shared by the reads of one round.
type barrier struct {
	round uint64
	// index is what has to be applied, once the round is confirmed.
	index uint64
	done  chan struct{}
	err   error
}

const unconfirmed = math.MaxUint64

// Barrier returns once all that was committed before the call is applied here.
func (l *Ledger) Barrier(ctx context.Context) error {
	var b *barrier
	err := ErrClosed
	l.step(func(r *replica.Replica) {
		if err = l.Ready(); err != nil {
			return
		}
		if round, n := r.Read(), len(l.barriers); n == 0 || l.barriers[n-1].round != round {
			l.barriers = append(l.barriers, &barrier{round: round, index: unconfirmed, done: make(chan struct{})})
		}
		b = l.barriers[len(l.barriers)-1]
	})
	if err != nil {
		return err
	}
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// The rest needs the lock.

func (l *Ledger) confirm(read replica.ReadIndex) {
	for _, b := range l.barriers {
		if b.round <= read.Round {
			b.index = min(b.index, read.Index)
		}
	}
	l.releaseBarriers()
}

func (l *Ledger) releaseBarriers() {
	applied := l.applied.Load()
	l.barriers = slices.DeleteFunc(l.barriers, func(b *barrier) bool {
		if b.index <= applied {
			close(b.done)
		}
		return b.index <= applied
	})
}

// abandon refuses all who wait: hanging is not refusing.
func (l *Ledger) abandon(err error) {
	l.replica.Abandon()
	for _, p := range l.proposals {
		p.finish(nil, err)
	}
	for _, b := range l.barriers {
		b.err = err
		close(b.done)
	}
	clear(l.proposals)
	l.barriers = nil
}
