package torture

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// Seed 220106007 meets this only when its last challenge falls within its throttle. The labels are 5.6 MB, which is under a tenth
// of what the two healthy nodes' links can send in the time.
func TestVirtualLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) { playChallenge(t, labelsBehindNarrowLinks(20_000), noSymptom) })
}

func labelsBehindNarrowLinks(kbit float64) Schedule {
	from := NewSchedule(220106007)
	s := Schedule{Seed: from.Seed, Name: Random, Workload: from.Workload, KeepLogBytes: from.KeepLogBytes, Lists: from.Lists, MarkerOnDevice: true}
	s.Faults = []cluster.Fault{
		{At: 500 * time.Millisecond, For: 5 * time.Second, Do: cluster.Throttle, Target: cluster.All, Kbit: kbit},
		{At: time.Second, For: 200 * time.Millisecond, Do: cluster.Wipe, Target: "3"},
	}
	s.ChallengeAt = 4 * time.Second
	return s
}

// killBesideANarrowLink has a node whose link carries a fifth of the load. No receipt needs it until another node dies.
func killBesideANarrowLink(deadFor time.Duration) Schedule {
	const narrowestKbit = timing.LeastBytesPerS * 8 / 1000
	s := briefly(5*time.Second+deadFor,
		cluster.Fault{At: time.Second / 2, For: 4*time.Second + deadFor, Do: cluster.Throttle, Target: "3", Kbit: narrowestKbit},
		cluster.Fault{At: 4 * time.Second, For: deadFor, Do: cluster.Kill, Target: "1"},
	)
	s.Workload.Exchange.ItemsPerShard = 500
	return s
}

func TestVirtualOpenStallOfAKillBesideANarrowLink(t *testing.T) {
	playOpenStallVirtually(t, "STALL-10", killBesideANarrowLink(5*time.Second), gapUpTo(7*time.Second))
}

// If the connections to the narrow link were full of needless payloads, the wait would last as long as the fault.
func TestVirtualOpenStallOfALongKillBesideANarrowLink(t *testing.T) {
	playOpenStallVirtually(t, "STALL-10", killBesideANarrowLink(9*time.Second), gapUpTo(7*time.Second))
}

// playChallenge requires a challenge amid the schedule's faults. It sets no limit on gaps.
func playChallenge(t *testing.T, s Schedule, known symptom) {
	o, err := Play(t.Context(), s, Options{KeepDir: keepDir()})
	if err != nil || o.ChallengesAmidFaults == 0 {
		t.Errorf("%v, after %d challenges", err, o.ChallengesAmidFaults)
	}
	t.Logf("the cluster went on after %.1f s", o.SlowestChallengeS)
	judgeOutcome(t, o, known)
}
