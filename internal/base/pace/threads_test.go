package pace

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestOnlyAProcessUnderASmallQuotaRunsOnOneThread(t *testing.T) {
	var threads Threads
	totals := processorTimes{at: time.Unix(1, 0), idleKnown: true}
	for _, step := range []struct {
		what       string
		starved    bool
		used, idle float64 // in cores
		pagesRead  int64
		one        bool
	}{
		{"an idle process", false, 0.01, 7, 0, false},
		{"one pause", true, 0.01, 7, 0, false},
		{"a quota", true, 0.15, 7, 0, true},
		{"a somewhat larger quota", true, 0.6, 7, 0, true},
		{"a quota that one thread fills", true, 0.9, 7, 0, false},
		{"a large quota", true, 0.6, 7, 0, false},
		{"busy neighbours", true, 0.15, 0.1, 0, false},
		{"threads that wait for pages", true, 0.15, 7, 1, false},
		{"the quota again", true, 0.15, 7, 0, true},
		{"its end", false, 0.15, 7, 0, false},
	} {
		totals.at = totals.at.Add(time.Second)
		totals.used += time.Duration(step.used * float64(time.Second))
		totals.idle += time.Duration(step.idle * float64(time.Second))
		totals.pagesRead += step.pagesRead
		threads.look(step.starved, func() processorTimes { return totals })
		if threads.One() != step.one {
			t.Errorf("%s: one thread is %v", step.what, threads.One())
		}
	}
}

func TestOnlyAQuotaThatLastsIsLogged(t *testing.T) {
	const looksAfterAPause, looksUnderAQuota = 3, 40
	for looks, want := range map[int]int{looksAfterAPause: 0, looksUnderAQuota: 2} {
		var threads Threads
		var lines strings.Builder
		log := slog.New(slog.NewTextHandler(&lines, nil))
		for look := range 2 * looks {
			threads.one.Store(look < looks)
			threads.report(log)
		}
		if got := strings.Count(lines.String(), "\n"); got != want {
			t.Errorf("%d looks on one thread are logged as %q", looks, lines.String())
		}
	}
}

// The table of health has yet to say anything, and no core is free.
func TestAQuotaShowsAtTheSecondStop(t *testing.T) {
	const ms = time.Millisecond
	var threads Threads
	totals := processorTimes{at: time.Unix(1, 0), idleKnown: true}
	for _, step := range []struct {
		what        string
		slept, used time.Duration
		one         bool
	}{
		{"a pause", time.Second, 5 * ms, false},
		{"its end", wakeEvery, 5 * ms, false},
		{"a busy process that is late", 200 * ms, 300 * ms, false},
		{"and late again", 200 * ms, 300 * ms, false},
		{"it catches up", wakeEvery, 50 * ms, false},
		{"and has caught up", wakeEvery, 50 * ms, false},
		{"a first stop", 100 * ms, 5 * ms, false},
		{"a second", 100 * ms, 5 * ms, true},
	} {
		totals.at = totals.at.Add(step.slept)
		totals.used += step.used
		threads.wake(totals.at, step.slept, false, func() processorTimes { return totals })
		if threads.One() != step.one {
			t.Errorf("%s: one thread is %v", step.what, threads.One())
		}
	}
}
