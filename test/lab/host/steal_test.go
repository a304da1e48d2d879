package host

import (
	"fmt"
	"testing"
	"time"
)

func TestStolenTimeIsAShareOfWhatWasWanted(t *testing.T) {
	var steals []steal
	for second, ticks := range [][2]int{{0, 0}, {100, 0}, {150, 50}, {250, 50}} {
		s, ok := parseSteal(fmt.Sprintf("cpu  %d 0 0 9000 0 0 0 %d 0 0\ncpu0 1", ticks[0], ticks[1]), time.Unix(int64(second), 0))
		if !ok {
			t.Fatal("the line was not understood")
		}
		steals = append(steals, s)
	}
	if mean, most := stolenBetween(steals, time.UnixMilli(500), time.UnixMilli(1500)); mean != 0.25 || most != 0.5 {
		t.Errorf("%v was stolen, and at most %v", mean, most)
	}
}
