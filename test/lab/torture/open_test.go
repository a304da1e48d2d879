package torture

import (
	"context"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/test/knownbug"
	"github.com/lanternway/logitx/test/lab/bench"
	"github.com/lanternway/logitx/test/lab/check"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/workload"
)

// These tests show the open breaches of the time limits. Each shows only now and then, so each may pass. None may break
// a rule of safety. The Makefile runs them apart from all other tests.

const (
	gapLimit    = 3 * time.Second
	missedLimit = "a time limit was missed"
)

// judgeLimits fails with missedLimit only if nothing worse has happened. A claim of status counts as a time limit, since
// its challenge has 20 s. The cluster must resume once the faults are lifted, unless that rule is among alsoTimed.
func judgeLimits(t *testing.T, violations []check.Violation, alsoTimed ...string) {
	t.Helper()
	timed := append(alsoTimed, "gap", "cut-off-does-not-hang", "survives")
	if slices.ContainsFunc(violations, func(v check.Violation) bool { return !slices.Contains(timed, v.Rule) }) {
		t.Fatalf("more than a time limit was broken: %+v", violations)
	}
	if len(violations) > 0 {
		t.Fatalf("%s: %+v", missedLimit, violations)
	}
}

func playWithinLimits(t *testing.T, bug string, s Schedule, alsoTimed ...string) {
	t.Parallel()
	if knownbug.ExpectSometimes(t, bug, missedLimit) {
		return
	}
	playInTime(t, s, alsoTimed...)
}

func playInTime(t *testing.T, s Schedule, alsoTimed ...string) {
	o, err := Play(t.Context(), s, Options{KeepDir: t.TempDir(), MaxGap: gapLimit})
	if err != nil {
		t.Fatal(err)
	}
	judgeLimits(t, o.Violations, alsoTimed...)
}

func runWithinLimits(t *testing.T, bug, file string, scale float64, change func(*workload.Workload)) {
	if knownbug.ExpectSometimes(t, bug, missedLimit) {
		return
	}
	w, err := workload.Load(filepath.Join("..", "..", "..", "workloads", file))
	if err != nil {
		t.Fatal(err)
	}
	change(w)
	r, err := bench.Run(t.Context(), w, bench.Options{Scale: scale})
	if err != nil {
		t.Fatal(err)
	}
	judgeLimits(t, r.Violations, "resumes") // an overload may outlast the run
	if float64(r.LongestGapS) > gapLimit.Seconds() {
		t.Fatalf("%s: %s waited %.1f s", missedLimit, r.LongestGapSite, r.LongestGapS)
	}
}

// threeNodes has the workload of a seed that draws three nodes, with other faults.
func threeNodes(faults ...cluster.Fault) Schedule {
	from := NewSchedule(330109013)
	return Schedule{Seed: from.Seed, Name: Random, Workload: from.Workload, KeepLogBytes: from.KeepLogBytes, Lists: from.Lists, Faults: faults}
}

func TestOpenStallOfAPowerCutBehindNarrowLinks(t *testing.T) {
	playWithinLimits(t, "STALL-7", NewSchedule(330108601))
}

func TestOpenStallOfStarvedNodesWhoseLeaderLosesLargePackets(t *testing.T) {
	playWithinLimits(t, "STALL-9", NewSchedule(330109013))
}

func TestOpenStallOfANarrowLinkThatEveryReceiptNeeds(t *testing.T) {
	playWithinLimits(t, "STALL-10", NewSchedule(940041))
}

// Seed 330109013 without its later faults, which would excuse the rest of the wait.
func TestOpenStallOfAnElectionAmongStarvedNodes(t *testing.T) {
	playWithinLimits(t, "STALL-9", threeNodes(
		cluster.Fault{At: 1500 * time.Millisecond, For: 9 * time.Second, Do: cluster.Starve, Target: cluster.All, Cores: 0.15},
		cluster.Fault{At: 3 * time.Second, For: 9 * time.Second, Do: cluster.BlackHole, Target: "1"},
	))
}

func TestOpenStallOfANarrowLinkBesideAStarvedNode(t *testing.T) {
	playWithinLimits(t, "STALL-10", NewSchedule(6100170))
}

func TestOpenStallOfLabelsBehindNarrowLinks(t *testing.T) {
	playWithinLimits(t, "STALL-3", NewSchedule(220106007))
}

func TestOpenStallOfAPowerCutAmongStarvedNodes(t *testing.T) {
	playWithinLimits(t, "STALL-11", NewSchedule(7400110))
}

func TestOpenStallOfAWipeAmongStarvedNodes(t *testing.T) {
	playWithinLimits(t, "STALL-11", NewSchedule(550100018))
}

func TestOpenStallOfALeaderThatIsPausedAgainAndAgain(t *testing.T) {
	var pauses []cluster.Fault
	for at, i := time.Second, 0; at < 13*time.Second; i++ {
		pause := 400*time.Millisecond + time.Duration(i%5)*100*time.Millisecond
		pauses = append(pauses, cluster.Fault{At: at, For: pause, Do: cluster.Pause, Target: cluster.Leader})
		at += pause + 20*time.Millisecond
	}
	playWithinLimits(t, "OUT-4", threeNodes(pauses...))
}

// These pauses are all too short for an election, and keep to the one node.
func TestOpenStallOfALeaderThatStutters(t *testing.T) {
	s := threeNodes()
	s.script = func(s *stage) {
		pace.Sleep(s.ctx, time.Second)
		target := cluster.Leader
		for i := range 20 {
			end := s.begin(cluster.Fault{Do: cluster.Pause, Target: target})
			pace.Sleep(s.ctx, 400*time.Millisecond+time.Duration(i%5)*60*time.Millisecond)
			end()
			if len(s.spans) == 0 {
				return // the pause has failed, which the stage reports
			}
			target = strconv.Itoa(s.spans[0].Nodes[0])
			pace.Sleep(s.ctx, 20*time.Millisecond)
		}
	}
	playWithinLimits(t, "OUT-4", s)
}

func TestOpenStallOfAStarvedNodeThatIsCutOff(t *testing.T) {
	playWithinLimits(t, "OUT-5", threeNodes(
		cluster.Fault{At: time.Second, For: 12 * time.Second, Do: cluster.Starve, Target: "1", Cores: 0.03},
		cluster.Fault{At: 3 * time.Second, For: 10 * time.Second, Do: cluster.Isolate, Target: "1"},
	))
}

func TestOpenStallOfASatelliteSiteThroughTwoFreezes(t *testing.T) {
	t.Parallel()
	runWithinLimits(t, "KNOWN-A9", "two-frozen.toml", 1, func(*workload.Workload) {})
}

func TestOpenStallOfCrowdedShards(t *testing.T) {
	runWithinLimits(t, "LOAD-2", "crowd.toml", 1, func(w *workload.Workload) { w.Duration = 15 * time.Second })
}

func TestOpenStallOfAFailureUnderOverload(t *testing.T) {
	runWithinLimits(t, "KNOWN-A10", "overload-failover.toml", 0.16, func(w *workload.Workload) { w.Cluster.DiskMBPerS = 40 })
}

// These two stage what was going on when LOAD-3's longest waits were seen.
func TestOpenStallOfDisksThatAreAllSaturated(t *testing.T) {
	s := threeNodes(
		cluster.Fault{At: time.Second, For: 12 * time.Second, Do: cluster.Slow, Target: cluster.All, By: 120 * time.Millisecond},
		cluster.Fault{At: 5 * time.Second, For: time.Second, Do: cluster.Wipe, Target: cluster.Leader},
	)
	s.Workload.Cluster.DiskMBPerS = 4
	playWithinLimits(t, "LOAD-3", s)
}

func TestOpenStallOfANodeWhoseNarrowLinkHasHealed(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectSometimes(t, "LOAD-3", missedLimit) {
		return
	}
	soundInTime(t, 3, func(ctx context.Context, c *cluster.Cluster) (node int, end func() error, err error) {
		narrow, err := c.Begin(ctx, cluster.Fault{Do: cluster.Throttle, Target: "3", Kbit: 1000})
		if err != nil {
			return 0, nil, err
		}
		pace.Sleep(ctx, 10*time.Second)
		return 3, func() error { return nil }, narrow.End()
	})
}

func TestOpenStallOfScoresOnFullDisks(t *testing.T) {
	playWithinLimits(t, "STORE-6", NewSchedule(1880200014), "resumes")
}
