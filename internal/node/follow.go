package node

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/lanternway/logitx/internal/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// fewestFollowed is the length of list from which a shard's newest version is followed instead of being copied for
	// each read. It is above the 634 sites of a network whose students go through 4,000 shards in turn. So many
	// followers would not fit, whereas the blend's cache has room for all their labels.
	fewestFollowed = 1024
	// followerBytes has room for about 45 shards of 20,000 sites.
	followerBytes = 256 << 20
)

// A sharedVersion never changes, so all the readers of a version use the same one.
type sharedVersion struct {
	generation uint32
	list       *wire.SharedList
	labels     *blend.Labels // nil if its follower keeps none
}

// A follower keeps up with the newest version of one crowded shard. It moves only when a reader needs a later version
// than it has, and then takes from the state only what has changed. All the rest is done outside the state's lock.
type follower struct {
	key    followerKey
	newest atomic.Pointer[sharedVersion] // nil before the first read

	// turn is held while the follower moves, and guards running. The readers who wait for it share the next move.
	turn    chan struct{}
	running *blend.Running

	bytes int64 // guarded by followers.mu
}

type followerKey struct {
	// exchange names the very object in memory. A state that is reset, or restored from a snapshot, has new ones,
	// so the changes of one state are never applied to a version of another.
	exchange weak.Pointer[exchange.Exchange]
	shard    uint32
	// withLabels keeps the readers of lists alone from depending on payloads, which may be slow to fetch, or lost.
	withLabels bool
}

// followers keeps those that were used most recently.
type followers struct {
	limits ListThresholds

	mu     sync.Mutex
	byKey  map[followerKey]*list.Element // of *follower, in recent
	recent list.List                     // the most recently used is first
	bytes  int64
}

// find returns nil if a shard is not followed and is not crowded. It is called under the terms of Machine.View.
func (fs *followers) find(e *exchange.Exchange, shard uint32, withLabels bool) *follower {
	if e.MostReceipts(shard, true) < fs.limits.Followed {
		return nil
	}
	key := followerKey{exchange: weak.Make(e), shard: shard, withLabels: withLabels}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	element := fs.byKey[key]
	if element == nil {
		if e.MostReceipts(shard, false) < fs.limits.Followed {
			return nil
		}
		if fs.byKey == nil {
			fs.byKey = map[followerKey]*list.Element{}
		}
		element = fs.recent.PushFront(&follower{key: key, turn: make(chan struct{}, 1)})
		fs.byKey[key] = element
	}
	fs.recent.MoveToFront(element)
	return element.Value.(*follower)
}

// resize records a follower's size, and forgets those that no longer fit. One that is forgotten still serves those who have it.
func (fs *followers) resize(f *follower, bytes int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if element := fs.byKey[f.key]; element == nil || element.Value != f {
		return
	}
	fs.bytes += bytes - f.bytes
	f.bytes = bytes
	for fs.bytes > fs.limits.FollowedBytes {
		last := fs.recent.Remove(fs.recent.Back()).(*follower)
		delete(fs.byKey, last.key)
		fs.bytes -= last.bytes
	}
}

// atLeast returns the follower's version if it has this number or a later one, and otherwise nil.
func (f *follower) atLeast(number uint64) *sharedVersion {
	if v := f.newest.Load(); v != nil && v.list.Number() >= number {
		return v
	}
	return nil
}

// follow returns a version no earlier than number, which was the newest at some moment after the reader's barrier.
// A later one is as good an answer: it was the newest at a later moment, before the read was over.
func (n *Node) follow(b Barrier, c Caller, f *follower, number uint64) (*sharedVersion, error) {
	if v := f.atLeast(number); v != nil {
		return v, nil
	}
	ctx, cancel := n.inContact()
	defer cancel()
	select {
	case f.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-f.turn }()
	if v := f.atLeast(number); v != nil {
		return v, nil
	}
	return n.move(b, c, f)
}

// move brings a follower, whose turn is held, to the newest version.
func (n *Node) move(b Barrier, c Caller, f *follower) (*sharedVersion, error) {
	shard := f.key.shard
	last := new(wire.SharedList)
	if v := f.newest.Load(); v != nil {
		last = v.list
	}
	r := readings.Get().(*reading)
	defer readings.Put(r)
	var charter *exchange.Charter
	var ended []wire.Change
	err := n.readAfter(b, c, func(e *exchange.Exchange) error {
		if weak.Make(e) != f.key.exchange {
			return wire.Refuse(wire.Unavailable, "node %s has just replaced its state", n.Self.Name)
		}
		charter = &e.Charter
		e.ListedSince(shard, last.Number(), &r.version)
		ended = e.EndedSince(shard, last.Number())
		return asError(e.FindCalibrations(&r.version))
	})
	if err != nil {
		return nil, err
	}

	next := &sharedVersion{generation: r.version.Generation, list: last.Apply(r.version.Number, r.changes(ended))}
	bytes := int64(next.list.Bytes())
	if f.key.withLabels {
		if f.running == nil {
			f.running = blend.NewRunning(charter.Shape(), *charter.HalfLife)
		}
		left := make([]uint32, len(ended))
		for i := range ended {
			left[i] = ended[i].Place
		}
		fetch := func(digests []wire.Digest, use func(int, wire.Content)) error {
			return n.contents(shard, digests, use)
		}
		next.labels, err = f.running.Advance(left, r.version.Sites, r.uploadsOf(&r.version), fetch)
		if err != nil { // the sums are half changed, so the next reader starts from nothing
			f.running = nil
			f.newest.Store(nil)
			return nil, err
		}
		bytes += f.running.Bytes()
	}
	f.newest.Store(next)
	n.followers.resize(f, bytes)
	return next, nil
}

// changes joins the receipts of the reading's version to those that have ended, in the form that a SharedList applies.
// The result lasts as long as the reading.
func (r *reading) changes(ended []wire.Change) []wire.Change {
	v := &r.version
	r.edits = append(r.edits[:0], ended...)
	r.lines = r.lines[:0]
	for i := range v.List {
		start := len(r.lines)
		r.lines = v.List[i].AppendLine(r.lines)
		r.edits = append(r.edits, wire.Change{Place: v.Sites[i], Version: v.List[i].Version, Line: r.lines[start:]})
	}
	slices.SortFunc(r.edits, func(a, b wire.Change) int { return cmp.Compare(a.Place, b.Place) })
	return r.edits
}
