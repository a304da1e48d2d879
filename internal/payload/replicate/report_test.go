package replicate

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
)

func TestAReportReachesAPeerWithTheAnswersToItsPushes(t *testing.T) {
	nodes := startNodes(t, 2, "")
	nodes[1].ReportWith(func() Report {
		return Report{Backlog: 800 * time.Millisecond, Brakes: true, Sync: time.Millisecond, PerMiB: time.Hour, Crowding: 3}
	})
	want := Report{Backlog: 800 * time.Millisecond, Brakes: true, Sync: time.Millisecond, PerMiB: 0xffff * timeUnit, Crowding: 1.5}
	eventually(t, "the report has come", func() bool {
		_, err := nodes[0].save(t.Context(), newItems(1, 100))
		must(t, err)
		return nodes[0].Reports(nodes[0].Membership()) == want
	})
}

func TestOnlyAStoreThatReceiptsNeedHoldsUploadsBack(t *testing.T) {
	m := &ledger.Membership{}
	for replica := range uint64(3) {
		m.Members = append(m.Members, ledger.Member{Replica: replica + 1, Voter: true})
	}
	for name, c := range map[string]struct {
		backlogs []time.Duration
		want     time.Duration
	}{
		"one of three":          {[]time.Duration{0, 500, 0}, 0},
		"two of three":          {[]time.Duration{700, 0, 300}, 300},
		"one beside a full one": {[]time.Duration{0, 500}, 500},
		"no majority":           {[]time.Duration{500}, 0},
	} {
		var reports []membersReport
		for i, backlog := range c.backlogs {
			reports = append(reports, membersReport{uint64(i + 1), Report{Backlog: backlog}})
		}
		if got := sumUp(m, reports).Backlog; got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestANodeThatReturnsIsNoBlenderUntilItHasItsPayloads(t *testing.T) {
	t.Parallel()
	nodes, items := startNodes(t, 3, ""), newItems(2*behindBy, 20)
	asker, returned := nodes[1], nodes[0]
	isBlender := func() bool {
		return slices.ContainsFunc(asker.Blenders(0), func(m *ledger.Member) bool { return m != nil && m.Name == returned.self })
	}
	returned.fenced.Store(true)
	returned.hold(items)
	eventually(t, "it says so", asker.linkTo(&asker.Membership().Members[0]).saysReturning)
	if isBlender() {
		t.Error("it is asked to blend")
	}
	returned.fenced.Store(false)
	must(t, asker.store.Put(items, 1))
	eventually(t, "it blends again", isBlender)

	eventually(t, "it has been level", returned.hasBeenLevel)
	returned.hold(newItems(2*behindBy, 20))
	if returned.RepairLag(); returned.ownReport().returning {
		t.Error("a node that has its sums gives up its shards for a moment's lag")
	}
}

func (n *node) hasBeenLevel() bool {
	n.lag.mu.Lock()
	defer n.lag.mu.Unlock()
	return n.lag.wasLevel
}

// A node with a current disk is healthy at once, and seems to miss nothing until it has applied the entries that it has missed.
func TestANodeThatLearnsLateWhatItMissesStillSaysThatItIsReturning(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	asker, returned := nodes[1], nodes[0]
	eventually(t, "it seems to be level", returned.hasBeenLevel)
	returned.replaying.Store(true)
	returned.RepairLag()
	returned.hold(newItems(2*behindBy, 20))
	returned.replaying.Store(false)
	eventually(t, "it says so", asker.linkTo(&asker.Membership().Members[0]).saysReturning)
}
