package copies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
)

// ErrNewMembership means that the membership changed while Save waited. Save again under the new one.
var ErrNewMembership = errors.New("the membership has changed")

const (
	// A node that a Save still needs is tried again after retryLost if the push may not have reached its
	// disk, and after retryRefused if it said that it is full or not sound.
	retryLost    = 10 * time.Millisecond
	retryRefused = 250 * time.Millisecond
)

// result is one holder's outcome of one try.
type result struct {
	holder  int
	replica uint64
	outcome outcome
}

// waiter is where a result goes. The channel always has room.
type waiter struct {
	results chan<- result
	holder  int
}

func (w waiter) tell(replica uint64, o outcome) { w.results <- result{w.holder, replica, o} }

// saving is the state of one Save.
type saving struct {
	*Copies
	items   []payload.Item
	stamp   uint64
	holders []ledger.Member
	push    *push // nil until a peer needs it
	results chan result
	retryAt []time.Time // by holder; zero while it is being tried, or once it has counted
	full    []bool
}

// Save returns as soon as a majority of m has synced the items, with the replicas that have. The other holders
// get them in the background. The items' groups must have the same holders.
//
// It fails with payload.ErrDiskFull if too many nodes are full, with ErrNewMembership, or when ctx ends.
// done is called once, when the items are no longer used: no later than the return, however slow any node is.
func (c *Copies) Save(ctx context.Context, m *ledger.Membership, items []payload.Item, stamp uint64, done func()) (replicas []uint64, err error) {
	if done != nil {
		defer done()
	}
	if len(items) == 0 || m == nil {
		return nil, errors.New("saving payloads: there are none, or there is no membership")
	}
	s := saving{Copies: c, items: items, stamp: stamp, holders: holders(m, items[0].Group)}
	s.results, s.retryAt, s.full = make(chan result, len(s.holders)), make([]time.Time, len(s.holders)), make([]bool, len(s.holders))
	defer func() {
		if s.push != nil {
			s.push.settled.Store(true)
			s.push.release()
		}
	}()
	for i := range s.holders {
		if err := s.try(i); err != nil {
			return nil, err
		}
	}
	timer := time.NewTimer(retryRefused)
	defer timer.Stop()
	for {
		select {
		case r := <-s.results:
			s.full[r.holder] = r.outcome == diskFull
			holder := &s.holders[r.holder]
			switch {
			case r.outcome == synced && r.replica == holder.Replica:
				if replicas = append(replicas, r.replica); m.IsMajority(replicas) {
					return replicas, nil
				}
			case r.outcome == diskFull && !m.IsMajority(s.notFull()):
				return nil, fmt.Errorf("saving payloads on a majority: at %s, %w", holder.Name, payload.ErrDiskFull)
			case !holder.Voter: // cannot count, and fetches what it lacks
			case r.outcome == lost:
				s.retryAt[r.holder] = time.Now().Add(retryLost)
				timer.Reset(s.untilRetry())
			default:
				s.retryAt[r.holder] = time.Now().Add(retryRefused)
			}
		case now := <-timer.C:
			if current := c.cluster.Membership(); current != nil && current.Epoch > m.Epoch {
				return nil, ErrNewMembership
			}
			for i, at := range s.retryAt {
				if !at.IsZero() && !at.After(now) {
					if err := s.try(i); err != nil {
						return nil, err
					}
				}
			}
			timer.Reset(s.untilRetry())
		case <-ctx.Done():
			err := fmt.Errorf("saving payloads on a majority: %d of %d nodes have them: %w", len(replicas), len(s.holders), ctx.Err())
			if slices.Contains(s.full, true) {
				err = fmt.Errorf("%w, and at another %w", err, payload.ErrDiskFull)
			}
			return nil, err
		case <-c.ctx.Done():
			return nil, payload.ErrClosed
		}
	}
}

// try sends the items to a holder without waiting for anything. Exactly one result follows.
func (s *saving) try(i int) (err error) {
	s.retryAt[i] = time.Time{}
	w, c := waiter{s.results, i}, s.Copies
	if s.holders[i].Name == c.self {
		tell := func(err error) { w.tell(c.outcomeOf(err)) }
		if err := c.store.TryAppend(s.items, s.stamp, tell); err != nil {
			tell(err)
		}
		return nil
	}
	if s.push == nil {
		if s.push, err = newPush(s.items, s.stamp); err != nil {
			return err
		}
	}
	c.linkTo(&s.holders[i]).offer(s.push, w)
	return nil
}

// outcomeOf is what this node says of a write to its store.
func (c *Copies) outcomeOf(err error) (replica uint64, _ outcome) {
	replica, sound := c.cluster.Replica()
	switch {
	case errors.Is(err, payload.ErrDiskFull):
		return replica, diskFull
	case err != nil, c.ctx.Err() != nil: // after Close a sync has no witness
		return replica, lost
	case !sound:
		return replica, unsound
	}
	return replica, synced
}

func (s *saving) notFull() (replicas []uint64) {
	for i := range s.holders {
		if !s.full[i] {
			replicas = append(replicas, s.holders[i].Replica)
		}
	}
	return replicas
}

func (s *saving) untilRetry() time.Duration {
	wait := retryRefused
	for _, at := range s.retryAt {
		if !at.IsZero() {
			wait = min(wait, time.Until(at))
		}
	}
	return wait
}
