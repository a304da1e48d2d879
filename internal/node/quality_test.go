package node

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/quality"
)

func TestAStarvedLeaderInspectsSeldomButNeverStops(t *testing.T) {
	roundsInAMinute := func(starved bool) (count int) {
		var rounds inspections
		began := time.Now()
		for at := quality.RoundEvery; at <= time.Minute; at += quality.RoundEvery {
			if rounds.due(began.Add(at), starved) {
				count++
			}
		}
		return count
	}
	if count := roundsInAMinute(true); count < 5 || count > 6 {
		t.Errorf("a starved leader made %d rounds in a minute", count)
	}
	if count := roundsInAMinute(false); count != int(time.Minute/quality.RoundEvery) {
		t.Errorf("a leader with time to spare made only %d", count)
	}
}
