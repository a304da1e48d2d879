package health

import (
	"testing"
	"time"
)

func TestTwoPausesInARowMakeANodeSlowAndOneDoesNot(t *testing.T) {
	var j Judge
	pause := Sample{Elapsed: 500 * time.Millisecond, Links: []Link{{Answers: true}, {Answers: true}}}
	if why := j.Round(pause); why != "" {
		t.Errorf("after one pause: %s", why)
	}
	if why := j.Round(pause); why != SlowProcessor {
		t.Errorf("after two, the verdict is %q", why)
	}
}
