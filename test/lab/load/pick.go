package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/test/lab/workload"
)

// curve holds the cumulative share of each rank of a Zipf curve; it is nil for any other pick.
type curve []float64

func newCurve(p workload.Pick, shards int) curve {
	if p.Order != workload.Zipf {
		return nil
	}
	c, sum := make(curve, shards), 0.0
	for rank := range c {
		sum += math.Pow(float64(rank+1), -p.Exponent)
		c[rank] = sum
	}
	for rank := range c {
		c[rank] /= sum
	}
	return c
}

// picker chooses one client's shards.
type picker struct {
	order  workload.Order
	curve  curve
	ranks  []uint32
	random *rand.Rand
	// assigned holds the site's latest assignment. A client with none takes the shards in turn.
	assigned *atomic.Pointer[[]uint32]

	round []uint32 // what is left of the assignment that is being worked through
	turn  int
}

// startApart spreads count readers that take the shards in turn evenly over them; index is from 0.
// Readers that moved in step would find the labels already made for one another.
func (p *picker) startApart(index, count int) {
	p.turn = index * len(p.ranks) / count
}

func (p *picker) next() uint32 {
	switch p.order {
	case workload.Uniform:
		return uint32(p.random.IntN(len(p.ranks)))
	case workload.Zipf:
		rank, _ := slices.BinarySearch(p.curve, p.random.Float64())
		return p.ranks[rank]
	case workload.Assigned:
		if len(p.round) == 0 && p.assigned != nil {
			p.round = *p.assigned.Load()
		}
		if len(p.round) > 0 {
			shard := p.round[0]
			p.round = p.round[1:]
			return shard
		}
	}
	p.turn++
	return uint32((p.turn - 1) % len(p.ranks))
}

// dueAt is when the nth event of an open loop is due: anywhere in its own slot, so that the rate is
// exact over any long stretch and yet no two clients march in step. It is false at or after the end.
func dueAt(n int, rate float64, end time.Duration, random *rand.Rand) (time.Duration, bool) {
	seconds := (float64(n) + random.Float64()) / rate
	return time.Duration(seconds * float64(time.Second)), seconds < end.Seconds()
}
