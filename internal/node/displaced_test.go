package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// An answer with no score tells the site that nothing was recorded. A node that stalls after its command has been
// committed must not say that, even if the site's later scores have pushed the recorded one out meanwhile.
func TestANodeDoesNotDenyAScoreThatWasPushedOutWhileItStalled(t *testing.T) {
	t.Run("and nothing else happened", func(t *testing.T) { pushScoreOutDuringStall(t, false, false) })
	t.Run("and the site was withdrawn", func(t *testing.T) { pushScoreOutDuringStall(t, true, false) })
	t.Run("and it applied them all at once", func(t *testing.T) { pushScoreOutDuringStall(t, false, true) })
	t.Run("and it applied them and a withdrawal at once", func(t *testing.T) { pushScoreOutDuringStall(t, true, true) })
}

func pushScoreOutDuringStall(t *testing.T, withdraw, stallsFirst bool) {
	const name, laterScores = "scored", 8
	nodes := startCluster(t, 3)
	leader := nodes[0]
	stalled := nodes[1]
	settings := wire.Settings{
		Name: name, Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1,
		GenerationPeriod: wire.Duration(50 * time.Millisecond), ParticipationPercent: new(uint32(0)),
		StalenessBound: new(uint32(100_000)), HalfLife: new(uint32(0)),
	}
	leader.administer("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings, ValidationLabels: []byte{0, 1}}})
	enrolment := wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)}
	leader.administer(name, exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{enrolment}}})
	site := node.Caller{Principal: stalled.principal(name), Of: name}
	set, shape, _, err := leader.ValidationSet(site, "initial")
	require(t, err)
	score := func(n *testNode, revision uint64) (wire.SiteStatus, error) {
		return n.Score(site, set, shape, wire.Frame{Revision: revision, Content: wire.NewContent(1, []byte{1}, []byte{0, 8})})
	}

	stall := &stalled.applyingScores
	if stallsFirst {
		stall = &stalled.applying
	}
	stall.shut()
	if stallsFirst {
		waitUntil(t, "the node stalls", stall.holdsSomeone)
	}
	var siteStatus wire.SiteStatus
	answered := make(chan error, 1)
	go func() {
		var err error
		siteStatus, err = score(stalled, 1)
		answered <- err
	}()
	waitUntil(t, "the score is committed", func() (committed bool) {
		leader.Machine.View(func(s *exchange.State) {
			committed = wording.SiteStatusOf(s.Exchanges[site.Exchange], site.ID, 1).ScoredRevision == 1
		})
		return committed && stall.holdsSomeone()
	})
	for later := range uint64(laterScores) {
		revision := 2 + later
		waitUntil(t, "a later model is scored", func() bool {
			got, err := score(leader, revision)
			return err == nil && got.ScoredRevision == revision
		})
	}
	amend := exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: wire.Amendment{Withdraw: &withdraw}}
	leader.administer(name, exchange.AdminOp{Amend: &amend})
	stall.open()

	err = <-answered
	if wire.IsFinal(err) || err == nil && siteStatus.ScoredRevision != 1 {
		t.Errorf("the answer names the score of revision %d, with the error %v; want revision 1, or a retryable refusal", siteStatus.ScoredRevision, err)
	}
}
