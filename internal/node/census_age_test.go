package node

import (
	"testing"
	"time"
)

func TestOnlyARecentCountStandsInForASlowOne(t *testing.T) {
	for age, want := range map[time.Duration]bool{5 * time.Second: true, 15 * time.Second: true, time.Minute: false} {
		latest := &latestCensus{taken: time.Now().Add(-age), visited: 400_000, took: 5 * time.Second}
		latest.storedChecksum = latest.checksum()
		if got := latest.isRecent(400 * time.Millisecond); got != want {
			t.Errorf("a count from %v ago is recent: %v", age, got)
		}
	}
	if new(latestCensus).isRecent(time.Hour) {
		t.Error("a count that was never made is recent")
	}
}
