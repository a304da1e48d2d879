package state

import (
	"iter"
	"maps"
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
)

// A place is a row's shard, site and number in one word, which sorts several times faster than a struct.
// The number is inverted, so that the latest row of a slot comes first.
const (
	numberBits = 28
	numberMask = 1<<numberBits - 1

	_ uint64 = exchange.MaxShards*exchange.MaxSites<<numberBits - 1 // they fit
)

func place(r *exchange.Row, number int) uint64 {
	return (uint64(r.Shard)*exchange.MaxSites+uint64(r.Site))<<numberBits | ^uint64(number)&numberMask
}

func numberAt(place uint64) int { return int(^place & numberMask) }

// A filing says where in its exchange's archive a row belongs. That of a slot is empty.
type filing struct{ bucket, volume uint32 }

// inKeyOrder yields the numbers of n rows by exchange, falling bucket and volume, shard and site, and then the latest first.
// With latestOnly it leaves out the earlier rows of each slot. Pebble takes rows several times faster in order.
func inKeyOrder(n int, at func(int) (*exchange.Row, filing), latestOnly bool) iter.Seq[int] {
	if n > numberMask {
		panic("too many rows to save at once")
	}
	groups := map[[3]uint32]*[]uint64{}
	var places *[]uint64
	var last [3]uint32
	for i := range n {
		r, filed := at(i)
		if group := [3]uint32{r.Exchange, ^filed.bucket, ^filed.volume}; places == nil || group != last {
			if last = group; groups[group] == nil {
				groups[group] = new([]uint64)
			}
			places = groups[group]
		}
		*places = append(*places, place(r, i))
	}
	return func(yield func(int) bool) {
		for _, group := range slices.SortedFunc(maps.Keys(groups), func(a, b [3]uint32) int { return slices.Compare(a[:], b[:]) }) {
			places := *groups[group]
			if slices.Sort(places); latestOnly {
				places = slices.CompactFunc(places, func(a, b uint64) bool { return a>>numberBits == b>>numberBits })
			}
			for some := range slices.Chunk(places, 32) {
				warm(some, at)
				for _, p := range some {
					if !yield(numberAt(p)) {
						return
					}
				}
			}
		}
	}
}

// warm reads scattered rows in a loop so short that the waits for memory overlap.
//
//go:noinline
func warm(places []uint64, at func(int) (*exchange.Row, filing)) (sum byte) {
	for _, p := range places {
		r, _ := at(numberAt(p))
		if sum += byte(r.Shard) + byte(r.End); len(r.Weights) > 0 {
			sum += r.Weights[0] + r.Weights[len(r.Weights)-1]
		}
	}
	return sum
}
