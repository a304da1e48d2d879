package node

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/node/quality"
)

func TestAStarvedLeaderInspectsSeldomButNeverStops(t *testing.T) {
	roundsInAMinute := func(starved bool, took time.Duration) (count int) {
		var rounds inspections
		began := time.Now()
		for at := quality.RoundEvery; at <= time.Minute; at += quality.RoundEvery {
			if rounds.due(began.Add(at), starved) {
				rounds.done(began.Add(at), began.Add(at+took))
				count++
			}
		}
		return count
	}
	if count := roundsInAMinute(true, time.Second); count < 5 || count > 6 {
		t.Errorf("a starved leader made %d rounds in a minute", count)
	}
	if count := roundsInAMinute(true, 10*time.Millisecond); count < 40 || count > 60 {
		t.Errorf("a starved leader whose rounds cost little made %d in a minute", count)
	}
	if count := roundsInAMinute(false, 100*time.Millisecond); count != int(time.Minute/quality.RoundEvery) {
		t.Errorf("a leader with time to spare made only %d", count)
	}
}
