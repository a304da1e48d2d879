package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// Lists keeps the latest list that was read of each shard of one exchange, as far as its memory allows.
// It is safe for concurrent use, and its lists serve at any node.
type Lists struct {
	maxBytes int

	mu sync.Mutex
	// shards has the empty list for a shard whose last list came whole, or was too large to keep.
	shards     map[uint32]*wire.SharedList
	bytes      int
	firstReads map[uint32]*firstRead // by shard
}

// NewLists makes room for about so many bytes of lists.
func NewLists(maxBytes int) *Lists {
	return &Lists{maxBytes: maxBytes, shards: map[uint32]*wire.SharedList{}, firstReads: map[uint32]*firstRead{}}
}

var emptyList = new(wire.SharedList)

const (
	// firstReadWait is how long the first read of a shard has before another is begun beside it, since it may have gone to a silent node.
	firstReadWait = 300 * time.Millisecond
	// firstListWait is how long it has once its answer has begun. A second copy of a long list would only slow the first.
	firstListWait = time.Second
	// From the third read on, both double, up to so many times. Busy nodes would otherwise be sending dozens of copies.
	mostDoublings = 3
)

// A firstRead is the latest of the reads that fetch a shard's whole list.
type firstRead struct {
	overdueAt time.Time // guarded by the lock of the Lists
	ended     chan struct{}
	// earlier counts those that were overdue before it began.
	earlier int
}

func (r *firstRead) allow(wait time.Duration) {
	r.overdueAt = time.Now().Add(wait << min(max(r.earlier-1, 0), mostDoublings))
}

// A listRead is one read of a shard that may be sent only changes.
type listRead struct {
	lists *Lists
	shard uint32
	// held is the list that it starts from.
	held  *wire.SharedList
	first *firstRead // nil unless others may be waiting for it
}

// begin begins a read, which must then be ended.
// A read that finds the shard's first one under way waits for it, and only one goes ahead each time that the wait runs out.
// Otherwise each would fetch the whole list, and the slower that made them, the more of them there would be.
func (l *Lists) begin(ctx context.Context, shard uint32) *listRead {
	l.mu.Lock()
	defer l.mu.Unlock()
	read := &listRead{lists: l, shard: shard}
	for l.shards[shard] == nil && ctx.Err() == nil {
		first := l.firstReads[shard]
		if first == nil || !time.Now().Before(first.overdueAt) {
			read.first = &firstRead{ended: make(chan struct{})}
			if first != nil {
				read.first.earlier = first.earlier + 1
			}
			read.first.allow(firstReadWait)
			l.firstReads[shard] = read.first
			break
		}
		overdue := time.After(time.Until(first.overdueAt))
		l.mu.Unlock()
		select {
		case <-first.ended:
		case <-overdue:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	return read
}

// noteAnswering is for when the node has begun to send the version.
func (r *listRead) noteAnswering() {
	if r.first == nil {
		return
	}
	r.lists.mu.Lock()
	defer r.lists.mu.Unlock()
	r.first.allow(firstListWait)
}

func (r *listRead) end() {
	if r.first == nil {
		return
	}
	r.lists.mu.Lock()
	defer r.lists.mu.Unlock()
	if r.lists.firstReads[r.shard] == r.first {
		delete(r.lists.firstReads, r.shard)
	}
	close(r.first.ended)
}

// latest gives the list that is kept of a shard, or else the empty one.
func (l *Lists) latest(shard uint32) *wire.SharedList {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.shards[shard], emptyList)
}

func (l *Lists) forget(shard uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(shard)
}

func (l *Lists) remove(shard uint32) {
	if list := l.shards[shard]; list != nil {
		l.bytes -= list.Bytes()
		delete(l.shards, shard)
	}
}

// note keeps the list of a version that has just been read.
func (l *Lists) note(v *wire.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// Answers overtake each other, so an earlier list is usually of no use. But one that the node built from nothing
	// is kept anyway: after a restore, the list with the higher number is the one that has been undone.
	kept := l.shards[v.Shard]
	if kept != nil && v.Shared != nil && v.Changes.Base != 0 && v.Number <= kept.Number() {
		return
	}
	l.remove(v.Shard)
	if v.Shared == nil || v.Shared.Bytes() > l.maxBytes {
		l.shards[v.Shard] = emptyList
		return
	}
	// A map's order is random, which suits a reader that goes through more shards than fit.
	for shard := range l.shards {
		if l.bytes+v.Shared.Bytes() <= l.maxBytes {
			break
		}
		l.remove(shard)
	}
	l.shards[v.Shard] = v.Shared
	l.bytes += v.Shared.Bytes()
}
