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
