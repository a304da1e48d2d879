package torture

import (
	"context"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/test/knownbug"
	"github.com/lanternway/logitx/test/lab/bench"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/workload"
)

// These tests show the open breaches of the time limits. Each shows only now and then, so each may pass. Each names the
// one symptom that its bug has, and a ceiling somewhat above the longest wait that the bug's file in journal/bugs records.
// Anything else fails it. Package suite gives them cores of their own.

func playOpenStall(t *testing.T, bug string, s Schedule, known symptom) {
	skipIfShort(t)
	t.Parallel()
	if knownbug.ExpectSometimes(t, bug, asKnown) {
		return
	}
	playInTime(t, s, known)
}

func playInTime(t *testing.T, s Schedule, known symptom) {
	skipIfShort(t)
	o, err := Play(t.Context(), s, Options{KeepDir: t.TempDir(), MaxGap: gapLimit})
	if err != nil {
		t.Fatal(err)
	}
	judgeOutcome(t, o, known)
}

func runOpenStall(t *testing.T, bug, file string, scale float64, change func(*workload.Workload), known symptom) {
	skipIfShort(t)
	if knownbug.ExpectSometimes(t, bug, asKnown) {
		return
	}
	w, err := workload.Load(filepath.Join("..", "..", "..", "workloads", file))
	if err != nil {
		t.Fatal(err)
	}
	change(w)
	var o Outcome
	r, err := bench.Run(t.Context(), w, bench.Options{Scale: scale, Finally: func(c *cluster.Cluster, _ *bench.Result) {
		for node := range w.Cluster.Nodes {
			o.requirePayloads(t.Context(), c, node+1)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	o.takeVerdict(r)
	o.limitGap(gapLimit)
	judgeOutcome(t, o, known)
}

// threeNodes has the workload of a seed that draws three nodes, with other faults.
func threeNodes(faults ...cluster.Fault) Schedule {
	from := NewSchedule(330109013)
	return Schedule{Seed: from.Seed, Name: Random, Workload: from.Workload, KeepLogBytes: from.KeepLogBytes, Lists: from.Lists, Faults: faults}
}

func TestOpenStallOfAPowerCutBehindNarrowLinks(t *testing.T) {
	playOpenStall(t, "STALL-7", NewSchedule(330108601), gapUpTo(6*time.Second))
}

func TestOpenStallOfStarvedNodesWhoseLeaderLosesLargePackets(t *testing.T) {
	playOpenStall(t, "STALL-9", NewSchedule(330109013), gapUpTo(6*time.Second))
}

func TestOpenStallOfANarrowLinkThatEveryReceiptNeeds(t *testing.T) {
	playOpenStall(t, "STALL-10", NewSchedule(940041), gapUpTo(7*time.Second))
}

// Seed 330109013 without its later faults, which would excuse the rest of the wait.
func TestOpenStallOfAnElectionAmongStarvedNodes(t *testing.T) {
	playOpenStall(t, "STALL-9", threeNodes(
		cluster.Fault{At: 1500 * time.Millisecond, For: 9 * time.Second, Do: cluster.Starve, Target: cluster.All, Cores: 0.15},
		cluster.Fault{At: 3 * time.Second, For: 9 * time.Second, Do: cluster.BlackHole, Target: "1"},
	), gapUpTo(6*time.Second))
}

func TestOpenStallOfANarrowLinkBesideAStarvedNode(t *testing.T) {
	playOpenStall(t, "STALL-10", NewSchedule(6100170), gapUpTo(9*time.Second))
}

func TestOpenStallOfLabelsBehindNarrowLinks(t *testing.T) {
	playOpenStall(t, "STALL-3", NewSchedule(220106007), labelsWithinGrace)
}

func TestOpenStallOfAPowerCutAmongStarvedNodes(t *testing.T) {
	playOpenStall(t, "STALL-11", NewSchedule(7400110), gapUpTo(6*time.Second))
}

func TestOpenStallOfAWipeAmongStarvedNodes(t *testing.T) {
	playOpenStall(t, "STALL-11", NewSchedule(550100018), gapUpTo(8*time.Second))
}

func TestOpenStallOfALeaderThatIsPausedAgainAndAgain(t *testing.T) {
	var pauses []cluster.Fault
	for at, i := time.Second, 0; at < 13*time.Second; i++ {
		pause := 400*time.Millisecond + time.Duration(i%5)*100*time.Millisecond
		pauses = append(pauses, cluster.Fault{At: at, For: pause, Do: cluster.Pause, Target: cluster.Leader})
		at += pause + 20*time.Millisecond
	}
	playOpenStall(t, "OUT-4", threeNodes(pauses...), gapUpTo(5*time.Second))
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
	playOpenStall(t, "OUT-4", s, gapUpTo(5*time.Second))
}

func TestOpenStallOfAStarvedNodeThatIsCutOff(t *testing.T) {
	playOpenStall(t, "OUT-5", threeNodes(
		cluster.Fault{At: time.Second, For: 12 * time.Second, Do: cluster.Starve, Target: "1", Cores: 0.03},
		cluster.Fault{At: 3 * time.Second, For: 10 * time.Second, Do: cluster.Isolate, Target: "1"},
	), refusalUpTo(9*time.Second))
}

func TestOpenStallOfASatelliteSiteThroughTwoFreezes(t *testing.T) {
	t.Parallel()
	const firstSatellite = 6 + 60 + 1 // after the hospitals and the mobile sites
	runOpenStall(t, "KNOWN-A9", "two-frozen.toml", 1, func(*workload.Workload) {}, gapFromSite(firstSatellite, 7*time.Second))
}

// On a machine that cannot carry 9,000 sites beside their nodes, the generator itself lags by half of the longer ceiling.
// Every site must still get a receipt before the load and its drain are over, which are 35 s.
func TestOpenStallOfCrowdedShards(t *testing.T) {
	ceiling := 10 * time.Second
	if runtime.NumCPU() < 6 {
		ceiling = 30 * time.Second
	}
	runOpenStall(t, "LOAD-2", "crowd.toml", 1, func(w *workload.Workload) { w.Duration = 15 * time.Second }, gapUpTo(ceiling))
}

func TestOpenStallOfAFailureUnderOverload(t *testing.T) {
	runOpenStall(t, "KNOWN-A10", "overload-failover.toml", 0.16, func(w *workload.Workload) { w.Cluster.DiskMBPerS = 40 }, gapUpTo(9*time.Second))
}

// These two stage what was going on when LOAD-3's longest waits were seen.
func TestOpenStallOfDisksThatAreAllSaturated(t *testing.T) {
	s := threeNodes(
		cluster.Fault{At: time.Second, For: 12 * time.Second, Do: cluster.Slow, Target: cluster.All, By: 120 * time.Millisecond},
		cluster.Fault{At: 5 * time.Second, For: time.Second, Do: cluster.Wipe, Target: cluster.Leader},
	)
	s.Workload.Cluster.DiskMBPerS = 4
	playOpenStall(t, "LOAD-3", s, gapUpTo(7*time.Second))
}

func TestOpenStallOfANodeWhoseNarrowLinkHasHealed(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectSometimes(t, "LOAD-3", asKnown) {
		return
	}
	healthyInTime(t, 3, 25*time.Second, func(ctx context.Context, c *cluster.Cluster) (node int, end func() error, err error) {
		narrow, err := c.Begin(ctx, cluster.Fault{Do: cluster.Throttle, Target: "3", Kbit: 1000})
		if err != nil {
			return 0, nil, err
		}
		pace.Sleep(ctx, 10*time.Second)
		return 3, func() error { return nil }, narrow.End()
	})
}

func TestOpenStallOfScoresOnFullDisks(t *testing.T) {
	playOpenStall(t, "STORE-6", NewSchedule(1880200014), fewReceiptsOnFullDisks)
}
