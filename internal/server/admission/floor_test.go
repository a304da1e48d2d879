package admission

import (
	"testing"
	"time"
)

// Fifteen nodes need room for 4,000 uploads a second each, of 7 kB, while a busy voter makes every receipt take 0.3 s.
func TestALateLedgerDoesNotCapTheRateOfLargeZones(t *testing.T) {
	const uploadBytes, took = 7000, 300 * time.Millisecond
	for nodesPerZone, keepsRate := range map[int]bool{1: false, 5: true} {
		c := newController(128<<10, 64<<20)
		c.resize(c.maxBytes)
		c.saved(Save{Sync: time.Millisecond, PerMiB: time.Millisecond, NodesPerZone: nodesPerZone}, time.Now(), took, 0)
		for range 100_000 {
			c.answered(uploadBytes, int64(c.limitBytes), took)
		}
		if perS := c.limitBytes / uploadBytes / took.Seconds(); perS >= 4000 != keepsRate {
			t.Errorf("with %d nodes in a zone there is room for %.0f uploads a second", nodesPerZone, perS)
		}
	}
}
