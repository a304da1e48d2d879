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
func TestAQuotaShowsAtTheSecondStopAndStrainsFromTheFirst(t *testing.T) {
	var threads Threads
	totals := processorTimes{at: time.Unix(1, 0), idleKnown: true}
	used := func() time.Duration { return totals.used }
	sleep := func(lasts, uses time.Duration) (strainedOnWaking bool) {
		threads.fallAsleep(totals.at, totals.used)
		totals.at = totals.at.Add(lasts)
		totals.used += uses
		strainedOnWaking = threads.hasJustResumed(totals.at, used) // a request may run before Run does
		wantsOne, _ := threads.wake(totals.at, false, used, func() processorTimes { return totals })
		if wantsOne != strainedOnWaking {
			t.Errorf("after a sleep of %v, it wants one thread: %v", lasts, wantsOne)
		}
		threads.fallAsleep(totals.at, totals.used)
		return strainedOnWaking
	}
	const ms = time.Millisecond
	if sleep(wakeEvery, 30*ms) || threads.hasJustResumed(totals.at, used) {
		t.Error("a process that was not stopped is strained")
	}
	if sleep(200*ms, 300*ms) || threads.hasJustResumed(totals.at, used) {
		t.Error("a process that is late because it is busy is strained")
	}
	if !sleep(100*ms, 5*ms) || !threads.hasJustResumed(totals.at.Add(15*ms), used) || threads.One() {
		t.Errorf("one stop must strain, and no more; one thread is %v", threads.One())
	}
	if threads.hasJustResumed(totals.at.Add(wakeEvery), used) {
		t.Error("one stop strains for long")
	}
	if sleep(100*ms, 5*ms); !threads.One() {
		t.Error("the second stop has not shown the quota")
	}
}
