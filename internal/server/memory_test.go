package server

import "testing"

func TestAStarvedNodeCollectsSeldomOnlyWhileItsHeapIsSmall(t *testing.T) {
	const small, goroutines = 4 << 20, 100
	if usual, starved := garbagePercent(small, goroutines, false), garbagePercent(small, goroutines, true); starved < 4*usual {
		t.Errorf("a small heap may grow by %d%%, and on a starved node by %d%%", usual, starved)
	}
	if usual, starved := garbagePercent(heapBytes, goroutines, false), garbagePercent(heapBytes, goroutines, true); starved != usual {
		t.Errorf("a full heap may grow by %d%%, and on a starved node by %d%%", usual, starved)
	}
}

func TestALargeHeapKeepsLessGarbageNearItsLimit(t *testing.T) {
	for _, c := range []struct{ memoryMiB, liveMiB, want int64 }{
		{0, 3300, minPercent}, {16384, 3300, minPercent}, {3866, 3000, minPercent}, {3866, 3200, 5}, {3866, 3600, tightPercent}, {300, 290, minPercent},
	} {
		if got := percentWithin(c.memoryMiB<<20, c.liveMiB<<20, minPercent); got != c.want {
			t.Errorf("%d MiB of %d may grow by %d%%, want %d%%", c.liveMiB, c.memoryMiB, got, c.want)
		}
	}
}
