package torture

import (
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/test/knownbug"
	"github.com/lanternway/logitx/test/lab/bench"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/virtual"
	"github.com/lanternway/logitx/test/lab/workload"
)

// These tests show the open breaches of the time limits. Each shows only now and then, so each may pass. Each names the
// one symptom that its bug has, and a ceiling somewhat above the longest wait that the bug's file in journal/bugs records.
// Anything else fails it. Those that depend on processor time run on real processes, and package suite gives them cores
// of their own. certain_test.go has scenes in which the same bugs show every time.

// keepDir gets the nodes' logs of each run that breaks a promise. It is beside the logs of make test.
func keepDir() string { return filepath.Join("..", "..", "..", "out", "test", "failures") }

func playOpenStall(t *testing.T, bug string, s Schedule, known symptom) {
	skipIfShort(t)
	t.Parallel()
	if knownbug.ExpectSometimes(t, bug, asKnown) {
		return
	}
	playInTime(t, s, known)
}

func playOpenStallVirtually(t *testing.T, bug string, s Schedule, known symptom) {
	skipIfShort(t)
	t.Parallel()
	if knownbug.ExpectSometimes(t, bug, asKnown) {
		return
	}
	virtual.Test(t, func(t *testing.T) { playInTime(t, s, known) })
}

// playVirtually holds a schedule to every promise and limit.
func playVirtually(t *testing.T, s Schedule) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) { playInTime(t, s, noSymptom) })
}

func playInTime(t *testing.T, s Schedule, known symptom) {
	skipIfShort(t)
	o, err := Play(t.Context(), s, Options{KeepDir: keepDir(), MaxGap: gapLimit})
	if err != nil {
		t.Fatal(err)
	}
	judgeOutcome(t, o, known)
}

func runOpenStall(t *testing.T, bug, file string, scale float64, change func(*workload.Workload), known symptom) {
	skipIfShort(t)
	if !knownbug.ExpectSometimes(t, bug, asKnown) {
		runInTime(t, file, scale, change, known)
	}
}

func runInTime(t *testing.T, file string, scale float64, change func(*workload.Workload), known symptom) {
	w, err := workload.Load(filepath.Join("..", "..", "..", "workloads", file))
	if err != nil {
		t.Fatal(err)
	}
	change(w)
	var o Outcome
	r, err := bench.Run(t.Context(), w, bench.Options{Scale: scale, Finally: func(c *cluster.Cluster, r *bench.Result) {
		if r == nil || len(r.Violations) > 0 || float64(r.LongestGapS) > gapLimit.Seconds() {
			if err := c.SaveLogs(filepath.Join(keepDir(), t.Name())); err != nil {
				t.Log(err)
			}
		}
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

func TestVirtualOpenStallOfAPowerCutBehindNarrowLinks(t *testing.T) {
	playOpenStallVirtually(t, "STALL-7", NewSchedule(330108601), gapUpTo(6*time.Second))
}

func TestOpenStallOfStarvedNodesWhoseLeaderLosesLargePackets(t *testing.T) {
	playOpenStall(t, "STALL-9", NewSchedule(330109013), gapUpTo(6*time.Second))
}

func TestVirtualOpenStallOfANarrowLinkThatEveryReceiptNeeds(t *testing.T) {
	playOpenStallVirtually(t, "STALL-10", NewSchedule(940041), gapUpTo(7*time.Second))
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

// The labels are a seventh of what these links can send in the time that is allowed, and take about that time.
func TestVirtualOpenStallOfLabelsWhileEveryLinkIsNarrower(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	if knownbug.ExpectSometimes(t, "STALL-3", asKnown) {
		return
	}
	s := labelsBehindNarrowLinks(14_000)
	s.labelsGrace = 20 * time.Second
	virtual.Test(t, func(t *testing.T) { playChallenge(t, s, labelsWithinGrace) })
}

func TestOpenStallOfAPowerCutAmongStarvedNodes(t *testing.T) {
	playOpenStall(t, "STALL-11", NewSchedule(7400110), gapUpTo(6*time.Second))
}

func TestOpenStallOfAWipeAmongStarvedNodes(t *testing.T) {
	playOpenStall(t, "STALL-11", NewSchedule(550100018), gapUpTo(8*time.Second))
}

// Between distant nodes, a leader that stutters breaks the limit now and then, and mostly comes close to it.
func TestVirtualOpenStallOfADistantLeaderThatStutters(t *testing.T) {
	s := briefly(7 * time.Second)
	w := s.Workload
	w.Cluster.Link = workload.Link{RTT: timing.Heartbeat}
	w.Exchange.Shards = 8
	w.Exchange.Prefill = 0
	w.Readers = nil
	w.Sites = []workload.Sites{{Name: "steady", Count: 30, Rate: 5, Pick: workload.Pick{Order: workload.Uniform}}}
	s.script = stutter(slices.Repeat([]time.Duration{580 * time.Millisecond}, 10))
	playOpenStallVirtually(t, "OUT-4", s, gapUpTo(5*time.Second))
}

// In virtual time a starved leader does all its work whenever it runs, and the scene keeps the limit. On a slow host the wait
// can last for as long as the fault, so the ceiling is that and a failover on slow disks.
func TestOpenStallOfALeaderThatAloneIsStarved(t *testing.T) {
	s := briefly(11*time.Second,
		cluster.Fault{At: time.Second / 2, For: 11 * time.Second, Do: cluster.Slow, Target: cluster.All, By: 60 * time.Millisecond},
		cluster.Fault{At: 3 * time.Second, For: 8 * time.Second, Do: cluster.Starve, Target: cluster.Leader, Cores: 0.05},
	)
	s.Workload.Cluster.Link = workload.Link{RTT: 30 * time.Millisecond}
	playOpenStall(t, "STALL-35", s, gapUpTo(12*time.Second))
}

func TestOpenStallOfAStarvedNodeThatIsCutOff(t *testing.T) {
	playOpenStall(t, "OUT-5", threeNodes(
		cluster.Fault{At: time.Second, For: 12 * time.Second, Do: cluster.Starve, Target: "1", Cores: 0.03},
		cluster.Fault{At: 3 * time.Second, For: 10 * time.Second, Do: cluster.Isolate, Target: "1"},
	), refusalUpTo(9*time.Second))
}

func TestVirtualOpenStallOfASatelliteSiteThroughTwoFreezes(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	if knownbug.ExpectSometimes(t, "KNOWN-A9", asKnown) {
		return
	}
	const firstSatellite = 6 + 60 + 1 // after the hospitals and the mobile sites
	virtual.Test(t, func(t *testing.T) {
		runInTime(t, "two-frozen.toml", 1, func(*workload.Workload) {}, gapFromSite(firstSatellite, 7*time.Second))
	})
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

// This stages what was going on when LOAD-3's longest wait was seen.
func TestVirtualOpenStallOfDisksThatAreAllSaturated(t *testing.T) {
	s := threeNodes(
		cluster.Fault{At: time.Second, For: 12 * time.Second, Do: cluster.Slow, Target: cluster.All, By: 120 * time.Millisecond},
		cluster.Fault{At: 5 * time.Second, For: time.Second, Do: cluster.Wipe, Target: cluster.Leader},
	)
	s.Workload.Cluster.DiskMBPerS = 4
	playOpenStallVirtually(t, "LOAD-3", s, gapUpTo(7*time.Second))
}

func TestVirtualOpenStallOfScoresOnFullDisks(t *testing.T) {
	playOpenStallVirtually(t, "STORE-6", NewSchedule(1880200014), fewReceiptsOnFullDisks)
}
