package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// These tests assert a limit: a restore undoes what came after the end of what it is given. Each has a fact that neither
// the backup, the operator nor the sites that call can bring back. A replayed log backup has them all.

func TestAnActThatIsNotRepeatedStaysUndone(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	backup, list := lost.backup(), lost.list()
	lost.amend("site-0", revocation)
	lost.eachRecovery(backup, list, func(c *cluster) {
		if c.works("site-0") || !c.open().works("site-0") {
			t.Error("the revoked token works before the opening, or not after it")
		}
	})
}

// L-8. An exchange whose generation had stood still gives the same backup, and its sites the same requests.
func TestUndoneGenerationsReturnOnlyWithASiteThatHasSeenThem(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	backup, first := lost.backup(), lost.proof()
	lost.pass(8)
	c := lost.restore(backup, nil).open()
	c.call("site-0", first)
	c.pass(59)
	c.send("site-0", 0, 1, 1, wire.Unavailable)
	c.pass(1)
	c.send("site-0", 0, 1, 1, "")
	c.call("site-1", lost.proof())
	c.send("site-0", 1, 1, 1, wire.Stale)
}

// L-44. It errs towards a refusal, as it does at a site that is offline.
func TestAModelThatIsDatedBeforeTheGenerationReturnsHasTheBackups(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	backup := lost.backup()
	lost.pass(8)
	c := lost.restore(backup, nil).open()
	told := c.x().Generation
	c.call("site-1", lost.proof())
	c.send("site-0", 0, 1, told, wire.Stale)
}

// OPS-50. Nothing says in which generation the bound was raised, and what was stale before that must stay so.
func TestTheBackupsBoundHoldsForTheUndoneGenerations(t *testing.T) {
	raising := changing(wire.ExchangeChange{StalenessBound: new(uint32(56))})
	lost := newCluster(t, wire.Level3)
	backup := lost.backup()
	lost.must("x", raising)
	lost.pass(6)
	c := lost.restore(backup, nil)
	c.must("x", raising)
	c.open().allCall(lost)
	c.send("site-0", 0, 1, 4, wire.Stale)
	c.pass(3)
	c.send("site-0", 0, 2, 5, "")
}

// REST-14. Nothing else tells that upload from one which was never sent.
func TestAnUndoneReceiptIsErasedOnlyIfItsClientNamesIt(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	backup := lost.backup()
	lost.send("site-0", 0, 1, 1, "")
	c := lost.restore(backup, lost.list())
	c.amend("site-0", erasure, admission)
	c.open().allCall(lost)
	named := exchange.Upload{Revision: 1, Generation: 1, Positives: []byte{1, 1}, Replaces: 1}
	if got := c.sendAs(wire.HashToken("site-0"), named); got != wire.Superseded {
		t.Errorf("the upload that names its receipt gets %q", got)
	}
	c.send("site-0", 0, 1, 1, "")
}

// REST-31. Nothing says whether it had first come before its site's score lapsed, or after.
func TestAnUndoneUploadGetsTheScoreThatItMayHaveHad(t *testing.T) {
	lost := newScoredClusterAt(t, wire.Level3)
	backup := lost.backup()
	lost.pass(4)
	before := lost.inherits(0)
	c := lost.restore(backup, lost.list()).open()
	c.allCall(lost)
	if after := c.inherits(1); before || !after {
		t.Errorf("calibrated before the restore: %t; after it: %t", before, after)
	}
}

// REST-13. The site's uploads count unscored until its next model.
func TestUndoneScoresAreMadeAgainOnlyOnTheLastTwoSets(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	c := lost.restore(lost.backup(), nil)
	for _, name := range []string{"spring", "summer"} {
		c.must("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: name, Labels: []byte{0, 1, 1, 0}}})
	}
	site, _ := c.open().state.Principal(wire.HashToken("site-0"))
	for i, want := range []wire.Reason{wire.WrongValidationSet, "", ""} {
		request := exchange.ScoreRequest{By: site, ValidationSerial: uint32(i + 1), Revision: 1, Generation: 1}
		if _, refusal := c.state.WouldScore(&request); reasonOf(refusal) != want {
			t.Errorf("a score on set %d gets %v", i+1, refusal)
		}
	}
}
