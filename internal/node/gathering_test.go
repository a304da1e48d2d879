package node

import (
	"testing"
	"time"
)

func TestGatheringFollowsTheRate(t *testing.T) {
	var g gathering
	now := time.Now()
	for _, c := range []struct {
		perS            int
		forSites, pause time.Duration
	}{
		{500, 0, leastBatchGap},
		{20_000, longestGathering, longestGathering / batchesPerGathering},
		{3500, longestGathering * 3 / 5, longestGathering * 3 / 5 / batchesPerGathering},
		{100, 0, leastBatchGap},
	} {
		for range 300 {
			now = now.Add(10 * time.Millisecond)
			g.add(c.perS/100, now)
		}
		if forSites := time.Duration(g.forSites.Load()); forSites != c.forSites || g.betweenBatches() != c.pause {
			t.Errorf("at %d a second, sites gather for %v and batches for %v", c.perS, forSites, g.betweenBatches())
		}
	}
}
