package replicate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/payload"
)

// ErrNewMembership means that the membership changed while Save waited. Save again under the new one.
var ErrNewMembership = errors.New("the membership has changed")

// ErrBeyondReach means that some of the items have come to be BeyondReach. Save the others again.
var ErrBeyondReach = errors.New("the holders of some payloads are out of reach in too many zones")

const (
	// A node that a Save still needs is tried again after retryLost if the push may not have reached its
	// disk, and after retryRefused if it said that it is full or not healthy.
	retryLost    = 10 * time.Millisecond
	retryRefused = 250 * time.Millisecond
)

// result is one holder's outcome of one try.
type result struct {
	holder  int
	replica uint64
	outcome outcome
}

// waiter is where a result goes: to the save, whose channel always has room, and to the table of health.
type waiter struct {
	results chan<- result
	holder  int
	entry   *health.Peer
	piece   health.Piece
	// flow is nil for this node's own store.
	flow  *flow
	bytes int
}

func (w waiter) tell(replica uint64, o outcome) {
	if o == lost {
		w.piece.Lost()
	} else {
		w.piece.Done()
	}
	if w.flow != nil {
		w.flow.end(w.bytes, o != lost)
	}
	if o == synced {
		w.entry.Counted()
	}
	w.results <- result{w.holder, replica, o}
}

// saving is the state of one Save.
type saving struct {
	*Copies
	stamp      uint64
	began      time.Time
	partitions ledger.Partitions // of all the items
	holders    []holder
	parcels    []*parcel
	results    chan result
}

// holder is a member that is to have some of the items.
type holder struct {
	*ledger.Member
	*parcel
	retryAt time.Time // zero while it is being tried, or once it has counted
	// full and unhealthy are why its last answer did not count, if it gave one.
	full, unhealthy bool
}

// parcel is the items in some partitions. Members that hold the same ones share it.
type parcel struct {
	partitions ledger.Partitions
	items      []payload.Item
	push       *push // nil until a peer needs it
}

// dropPush lets the links drop the encoded push once it is stale. Another try encodes it again.
func (p *parcel) dropPush() {
	if p.push != nil {
		p.push.settled.Store(true)
		p.push.release()
		p.push = nil
	}
}

func (p *parcel) matchesDigests() bool {
	return !slices.ContainsFunc(p.items, func(item payload.Item) bool { return !payload.Matches(item.Digest, item.Data) })
}

// deal finds the holders of the items.
func (s *saving) deal(m *ledger.Membership, items []payload.Item) {
	for i := range items {
		s.partitions.Add(items[i].Group)
	}
	for i := range m.Members {
		held := m.Members[i].Held().And(s.partitions)
		if held.IsZero() {
			continue
		}
		at := slices.IndexFunc(s.parcels, func(p *parcel) bool { return p.partitions == held })
		if at < 0 {
			p := &parcel{partitions: held, items: items}
			if held != s.partitions {
				p.items = slices.DeleteFunc(slices.Clone(items), func(item payload.Item) bool { return !held.Has(item.Group) })
			}
			at, s.parcels = len(s.parcels), append(s.parcels, p)
		}
		s.holders = append(s.holders, holder{Member: &m.Members[i], parcel: s.parcels[at]})
	}
	s.results = make(chan result, len(s.holders))
}

// Save returns as soon as a majority of m has synced each of the items, with the replicas that have synced
// all that they hold of them. The other holders get theirs in the background.
//
// It fails with a *NoRoom, ErrNewMembership, ErrBeyondReach or payload.ErrWrongContent, or when ctx ends.
// The items are not used once it has returned, however slow any node is.
func (c *Copies) Save(ctx context.Context, m *ledger.Membership, items []payload.Item, stamp uint64) (replicas []uint64, err error) {
	return c.SaveWatching(ctx, m, items, stamp, nil)
}

// SaveWatching is Save, but calls stalled, once, if too many of the owners have stopped syncing anything.
// If that says to give up, the error is ErrStalled. stalled may be nil.
func (c *Copies) SaveWatching(ctx context.Context, m *ledger.Membership, items []payload.Item, stamp uint64, stalled func() (giveUp bool)) (replicas []uint64, err error) {
	if len(items) == 0 || m == nil {
		return nil, errors.New("saving payloads: there are none, or there is no membership")
	}
	s := saving{Copies: c, stamp: stamp, began: time.Now()}
	s.deal(m, items)
	defer func() {
		for _, p := range s.parcels {
			p.dropPush()
		}
	}()
	for i := range s.holders {
		if err := s.try(i); err != nil {
			return nil, err
		}
	}
	timer := time.NewTimer(retryRefused)
	defer timer.Stop()
	// It takes two looks in a row, since after a pause of this process the answers have yet to be read.
	lookedStalled := false
	lookedFull := false
	for {
		select {
		case r := <-s.results:
			holder := &s.holders[r.holder]
			holder.full = r.outcome == diskFull
			holder.unhealthy = r.outcome == unhealthy || r.outcome == synced && r.replica != holder.Replica
			switch {
			case r.outcome == synced && r.replica == holder.Replica:
				if replicas = append(replicas, r.replica); m.Covers(replicas, s.partitions) {
					c.health.Carried(bytesOf(items))
					return replicas, nil
				}
			case holder.Kept().And(s.partitions).IsZero(): // cannot count, and fetches what it lacks
			case r.outcome == wrongContent && !holder.matchesDigests():
				return nil, fmt.Errorf("saving payloads at %s: %w", holder.Name, payload.ErrWrongContent)
			case r.outcome == wrongContent: // the bit has flipped at that holder, or in the encoded push
				holder.dropPush()
				holder.retryAt = time.Now().Add(retryRefused)
			case r.outcome == lost:
				holder.retryAt = time.Now().Add(retryLost)
				timer.Reset(s.untilRetry())
			default:
				holder.retryAt = time.Now().Add(retryRefused)
			}
		case now := <-timer.C:
			if current := c.cluster.Membership(); current != nil && current.Epoch > m.Epoch {
				return nil, ErrNewMembership
			}
			if !c.BeyondReach().And(s.partitions).IsZero() {
				return nil, ErrBeyondReach
			}
			looksStalled := stalled != nil && s.looksStalled(m, replicas)
			if looksStalled && lookedStalled {
				if stalled() {
					return nil, ErrStalled
				}
				stalled = nil
			}
			lookedStalled = looksStalled
			full := s.noRoom(m, replicas, true)
			if full != nil && lookedFull {
				return nil, full
			}
			lookedFull = full != nil
			for i := range s.holders {
				if at := s.holders[i].retryAt; !at.IsZero() && !at.After(now) {
					if err := s.try(i); err != nil {
						return nil, err
					}
				}
			}
			timer.Reset(s.untilRetry())
		case <-ctx.Done():
			err := fmt.Errorf("saving payloads on a majority: %d of %d nodes have them: %w", len(replicas), len(s.holders), ctx.Err())
			if s.anyFull() {
				err = fmt.Errorf("%w, and at another %w", err, payload.ErrDiskFull)
			}
			return nil, err
		case <-c.ctx.Done():
			return nil, payload.ErrClosed
		}
		if err := s.noRoom(m, replicas, false); err != nil {
			return nil, err
		}
	}
}

// try sends the items to a holder without waiting for anything. Exactly one result follows.
func (s *saving) try(i int) (err error) {
	h := &s.holders[i]
	c := s.Copies
	w := waiter{results: s.results, holder: i, entry: c.health.Peer(h.Name)}
	isFirstTry := h.retryAt.IsZero()
	h.retryAt = time.Time{}
	if h.Name == c.self {
		w.piece = c.health.Store.Begin()
		tell := func(err error) { w.tell(c.outcomeOf(err)) }
		if err := c.store.TryAppend(h.items, s.stamp, tell); err != nil {
			tell(err)
		}
		return nil
	}
	l := c.linkTo(h.Member)
	if c.health.Limited() && (l.knownUnhealthy() || w.entry.SaysOutOfSync()) { // no receipt needs this copy, so it is left to the peer's repair
		s.results <- result{holder: i, outcome: unhealthy}
		return nil
	}
	if isFirstTry && l.flow.isFull() && w.entry.SaysItsLinkIsSlow() && s.othersAreWell(h) { // a save that comes to a second try needs this copy after all
		s.results <- result{holder: i, outcome: heldBack}
		return nil
	}
	if h.push == nil {
		if h.push, err = newPush(h.items, s.stamp); err != nil {
			return err
		}
	}
	w.piece = w.entry.Pushes.Begin()
	w.flow = &l.flow
	w.bytes = len(h.push.data)
	l.flow.begin(w.bytes)
	l.offer(h.push, w)
	return nil
}

// othersAreWell says whether every holder but h answers and is in sync. Otherwise readers may soon need the copy at h.
func (s *saving) othersAreWell(h *holder) bool {
	return !slices.ContainsFunc(s.holders, func(other holder) bool {
		entry := s.health.Peer(other.Name)
		return other.Name != h.Name && other.Name != s.self && (entry.Rank() >= health.Quiet || entry.SaysOutOfSync())
	})
}

func bytesOf(items []payload.Item) (bytes int) {
	for i := range items {
		bytes += len(items[i].Data)
	}
	return bytes
}

// outcomeOf is what this node says of a write to its store.
func (c *Copies) outcomeOf(err error) (replica uint64, _ outcome) {
	replica, healthy := c.cluster.Replica()
	switch {
	case errors.Is(err, payload.ErrDiskFull):
		return replica, diskFull
	case errors.Is(err, payload.ErrWrongContent):
		return replica, wrongContent
	case err != nil, c.ctx.Err() != nil: // after Close a sync is not noted in the rollback marker
		return replica, lost
	case !healthy:
		return replica, unhealthy
	}
	return replica, synced
}

func (s *saving) anyFull() bool {
	return slices.ContainsFunc(s.holders, func(h holder) bool { return h.full })
}

func (s *saving) untilRetry() time.Duration {
	wait := retryRefused
	for i := range s.holders {
		if at := s.holders[i].retryAt; !at.IsZero() {
			wait = min(wait, time.Until(at))
		}
	}
	return wait
}

// BeyondReach is the partitions whose owners have long been silent in half of the zones or more. It is empty with no zones.
func (c *Copies) BeyondReach() ledger.Partitions {
	m := c.cluster.Membership()
	if m == nil || !m.Zoned() {
		return ledger.Partitions{}
	}
	var heard []uint64
	for i := range m.Members {
		if member := &m.Members[i]; c.hears(member) {
			heard = append(heard, member.Replica)
		}
	}
	return m.Uncovered(heard)
}

// Unheard names the members that this node would not ask for a payload now, because its link to them is silent.
func (c *Copies) Unheard() []string {
	m := c.cluster.Membership()
	if m == nil {
		return nil
	}
	var names []string
	for i := range m.Members {
		if !c.hears(&m.Members[i]) {
			names = append(names, m.Members[i].Name)
		}
	}
	return names
}

func (c *Copies) hears(member *ledger.Member) bool {
	return member.Name == c.self || c.linkTo(member).health.Rank() != health.Silent
}
