package torture

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/test/knownbug"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// Each of these scenes shows an open breach of a time limit in every run. So its test fails once the bug is fixed,
// and also if the wait grows beyond its ceiling.

func playCertainStall(t *testing.T, bug string, s Schedule, known symptom) {
	skipIfShort(t)
	t.Parallel()
	if knownbug.Expect(t, bug, asKnown) {
		return
	}
	virtual.Test(t, func(t *testing.T) { playInTime(t, s, known) })
}

// Every step of an election and of a receipt waits for two syncs of the log.
func electionOnSaturatedDisks(sync time.Duration) Schedule {
	s := briefly(9*time.Second,
		cluster.Fault{At: time.Second / 2, For: 9 * time.Second, Do: cluster.Slow, Target: cluster.All, By: sync},
		cluster.Fault{At: 4 * time.Second, For: time.Second, Do: cluster.Wipe, Target: cluster.Leader},
	)
	s.Workload.Exchange.ItemsPerShard = 500
	s.Workload.Cluster.DiskMBPerS = 4
	return s
}

// This one keeps the limit now and then.
func TestVirtualOpenStallOfAnElectionOnSaturatedDisks(t *testing.T) {
	playOpenStallVirtually(t, "LOAD-3", electionOnSaturatedDisks(150*time.Millisecond), gapUpTo(8*time.Second))
}

func TestVirtualStallOfAnElectionOnSlowerDisksStill(t *testing.T) {
	playCertainStall(t, "LOAD-3", electionOnSaturatedDisks(250*time.Millisecond), gapUpTo(10*time.Second))
}

// The labels are a fifth of what these links can send in the time that is allowed.
func TestVirtualStallOfLabelsWhileEveryLinkIsNarrowerStill(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	if knownbug.Expect(t, "STALL-3", asKnown) {
		return
	}
	s := labelsBehindNarrowLinks(11_000)
	s.labelsGrace = 30 * time.Second
	virtual.Test(t, func(t *testing.T) { playChallenge(t, s, labelsWithinGrace) })
}
