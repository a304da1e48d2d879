package readpath

import "testing"

func TestOnlyALargeMachineThatSharesAZoneTakesMoreMemoryForSums(t *testing.T) {
	for name, test := range map[string]struct {
		Thresholds
		ownShare float64
		want     int64
	}{
		"one of five in a zone":     {Thresholds{MemoryBytes: 32 << 30}, 0.2, 2 << 30},
		"a small machine":           {Thresholds{MemoryBytes: 4 << 30}, 0.2, followedBytes},
		"with every shard":          {Thresholds{MemoryBytes: 32 << 30}, 1, followedBytes},
		"with a limit from the lab": {Thresholds{MemoryBytes: 32 << 30, FollowedBytes: 1 << 20}, 0.2, 1 << 20},
	} {
		if got := test.withDefaults().warmSumsBytes(test.ownShare); got != test.want {
			t.Errorf("%s: %d bytes, not %d", name, got, test.want)
		}
	}
}
