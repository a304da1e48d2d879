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

func newUploadSet(highest map[uint32]uint64) (set UploadSet) {
	var lastShard uint32
	var lastRevision uint64
	for _, shard := range slices.Sorted(maps.Keys(highest)) {
		set = binary.AppendUvarint(set, uint64(shard-lastShard))
		set = binary.AppendVarint(set, int64(highest[shard]-lastRevision))
		lastShard, lastRevision = shard, highest[shard]
	}
	return set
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
