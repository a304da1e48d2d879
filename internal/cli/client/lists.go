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

// firstReadWait is how long the first read of a shard has before another is begun beside it, since it may have gone to a silent node.
const firstReadWait = 300 * time.Millisecond

// A firstRead is the latest of the reads that fetch a shard's whole list.
type firstRead struct {
	overdueAt time.Time
	ended     chan struct{}
}

// get gives the list that a read should start from, and a function to call when the read has ended.
// A read that finds the shard's first one under way waits for it, and only one goes ahead each time that the wait runs out.
// Otherwise each would fetch the whole list, and the slower that made them, the more of them there would be.
func (l *Lists) get(ctx context.Context, shard uint32) (held *wire.SharedList, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.shards[shard] == nil && ctx.Err() == nil {
		first := l.firstReads[shard]
		if first == nil || !time.Now().Before(first.overdueAt) {
			return emptyList, l.beginFirstRead(shard)
		}
		l.mu.Unlock()
		select {
		case <-first.ended:
		case <-time.After(time.Until(first.overdueAt)):
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	return cmp.Or(l.shards[shard], emptyList), func() {}
}

// beginFirstRead needs the lock. It returns the function that ends the read.
func (l *Lists) beginFirstRead(shard uint32) (end func()) {
	first := &firstRead{overdueAt: time.Now().Add(firstReadWait), ended: make(chan struct{})}
	l.firstReads[shard] = first
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.firstReads[shard] == first {
			delete(l.firstReads, shard)
		}
		close(first.ended)
	}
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
