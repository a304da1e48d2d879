package pace

import (
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"
)

func TestOnlyAProcessThatRunsIntoASmallQuotaRunsOnOneThread(t *testing.T) {
	var threads Threads
	now := time.Unix(1, 0)
	none := math.Inf(1)
	for _, step := range []struct {
		what    string
		after   time.Duration
		isShort bool
		quota   float64
		one     bool
	}{
		{"an idle process", time.Second, false, none, false},
		{"one pause", time.Second, true, none, false},
		{"busy neighbours", wakeEvery, true, none, false},
		{"busy neighbours that go on", wakeEvery, true, none, false},
		{"a large quota", time.Second, true, 0.6, false},
		{"a small quota that is not used up", time.Second, false, 0.15, false},
		{"its first stop", wakeEvery, true, 0.15, true},
		{"a period with no stop", 2 * wakeEvery, false, 0.15, true},
		{"the end of the load", time.Second, false, 0.15, false},
		{"the load again", wakeEvery, true, 0.15, true},
		{"the end of the quota", wakeEvery, true, none, false},
	} {
		now = now.Add(step.after)
		threads.look(now, step.isShort, func() float64 { return step.quota }, slog.New(slog.DiscardHandler))
		if threads.One() != step.one {
			t.Errorf("%s: one thread is %v", step.what, threads.One())
		}
	}
}

func TestOnlyAQuotaThatLastsIsLogged(t *testing.T) {
	for short, want := range map[time.Duration]int{time.Second: 0, 10 * time.Second: 2} {
		var threads Threads
		var lines strings.Builder
		log := slog.New(slog.NewTextHandler(&lines, nil))
		for passed := time.Duration(0); passed < 2*short; passed += wakeEvery {
			threads.look(time.Unix(1, 0).Add(passed), passed < short, func() float64 { return 0.15 }, log)
		}
		if got := strings.Count(lines.String(), "\n"); got != want {
			t.Errorf("%v on one thread is logged as %q", short, lines.String())
		}
	}
}
