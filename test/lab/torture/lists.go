package torture

import "math/rand/v2"

// listsStream is the stream of a seed's random numbers from which its thresholds for long lists are drawn.
const listsStream = 21

// lowerListThresholds has most schedules read their lists, which have at most 45 receipts, by the paths that are
// meant for thousands. With a threshold of several receipts a shard keeps crossing it, as uploads arrive and expire.
func (s *Schedule) lowerListThresholds() {
	d := dice{rand.New(rand.NewPCG(s.Seed, listsStream))}
	s.Lists.SentAsChanges = oneOf(d, 0, 1, 3, 8)
	s.Lists.Followed = oneOf(d, 0, 1, 4, 12)
	// The smaller figure is room for a few shards, so that they are evicted while they are being read.
	s.Lists.FollowedBytes = oneOf[int64](d, 0, 512<<10)
}
