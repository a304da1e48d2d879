package exchange

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
)

// An UploadSet stands for a site's uploads up to one moment: for each of some shards, all revisions up to a highest.
// One revision for the whole site would not do, because a model may go on to other shards after that moment.
//
// It has two varints for each shard, in rising order: the difference from the shard before, and that from its revision.
type UploadSet []byte

// An uploadSetBuilder takes the shards in rising order.
type uploadSetBuilder struct {
	set          UploadSet
	lastShard    uint32
	lastRevision uint64
}

func (b *uploadSetBuilder) add(shard uint32, revision uint64) {
	b.set = binary.AppendUvarint(b.set, uint64(shard-b.lastShard))
	b.set = binary.AppendVarint(b.set, int64(revision-b.lastRevision))
	b.lastShard, b.lastRevision = shard, revision
}

func newUploadSet(highest map[uint32]uint64) UploadSet {
	var b uploadSetBuilder
	for _, shard := range slices.Sorted(maps.Keys(highest)) {
		b.add(shard, highest[shard])
	}
	return b.set
}

// all yields each shard with its highest revision.
func (set UploadSet) all() iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		var shard uint32
		var revision uint64
		for rest := set; len(rest) > 0; {
			toShard, n := binary.Uvarint(rest)
			toRevision, m := binary.Varint(rest[max(n, 0):])
			shard, revision = shard+uint32(toShard), revision+uint64(toRevision)
			if n <= 0 || m <= 0 || !yield(shard, revision) {
				return
			}
			rest = rest[n+m:]
		}
	}
}

func (set UploadSet) has(shard uint32, revision uint64) bool {
	for number, highest := range set.all() {
		if number >= shard {
			return number == shard && revision <= highest
		}
	}
	return false
}

func (set UploadSet) highestRevision() (highest uint64) {
	for _, revision := range set.all() {
		highest = max(highest, revision)
	}
	return highest
}

// with gives the union.
func (set UploadSet) with(more iter.Seq2[uint32, uint64]) UploadSet {
	highest := maps.Collect(set.all())
	for shard, revision := range more {
		highest[shard] = max(highest[shard], revision)
	}
	return newUploadSet(highest)
}

// union is with for another set.
func (set UploadSet) union(other UploadSet) UploadSet {
	if len(set) == 0 {
		return other
	}
	return set.with(other.all())
}

// seatsOf yields each shard on which a site has a slot, with its seat.
func (e *Exchange) seatsOf(site uint32) iter.Seq2[uint32, int] {
	return func(yield func(uint32, int) bool) {
		for shard := range e.Shards {
			if seat, found := e.findSlot(&e.shards[shard], site); found && !yield(shard, seat) {
				return
			}
		}
	}
}
