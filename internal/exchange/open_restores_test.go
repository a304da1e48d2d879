package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

func TestAnUploadForAClassFromAfterTheListDoesNotCountForAnother(t *testing.T) {
	if knownbug.Expect(t, "L-56", "the fracture counts as a hernia") {
		return
	}
	lost := newCluster(t, wire.Level2)
	backup, list := lost.backup(), lost.list()
	lost.must("x", changing(wire.ExchangeChange{AddClasses: []string{"fracture"}}))
	c := lost.restore(backup, list)
	c.must("x", changing(wire.ExchangeChange{AddClasses: []string{"hernia"}}))
	if c.sendAs(wire.HashToken("site-0"), exchange.Upload{Revision: 1, Generation: 1, Positives: []byte{1, 1, 1}}) == "" {
		t.Error("the fracture counts as a hernia")
	}
}

func TestAnUploadThatWasMutedAfterTheListStaysSoWhenTheMuteEnds(t *testing.T) {
	if knownbug.Expect(t, "REC-21", "the muted upload counts") {
		return
	}
	lost := newCluster(t, wire.Level2)
	lost.amend("site-0", mutingB(false))
	backup, list := lost.backup(), lost.list()
	lost.send("site-0", 0, 1, 1, "")
	c := lost.restore(backup, list)
	c.amend("site-0", mutingB(true))
	if c.countsInB(exchange.Upload{Revision: 1, Replaces: 1}) {
		t.Error("the muted upload counts")
	}
}

func TestAnUnscoredSiteGetsNoWeightAfterARestoreWithNoListHasUndoneTheFirstSet(t *testing.T) {
	if knownbug.Expect(t, "OPS-35", "the unscored site's weight went from 0 to 128") {
		return
	}
	lost, withoutSet := newCluster(t, wire.Level2), creating("y")
	withoutSet.Create.ValidationLabels = nil
	lost.must("y", withoutSet, enrolling(wire.RoleSite, "unscored", "unscored"))
	backup := lost.backup()
	lost.must("y", exchange.AdminOp{Validation: &wire.ValidationSet{Name: "spring", Labels: []byte{0, 1, 1, 0}}})
	weight := func(c *cluster) byte { return c.state.Exchanges[1].Weigh(0, 1).Quality[0] }
	if before, after := weight(lost), weight(lost.restore(backup, nil)); after != before {
		t.Errorf("the unscored site's weight went from %d to %d", before, after)
	}
}

func TestAModelThatAProgramDatesJustAfterARestoreWithNoListIsFresh(t *testing.T) {
	if knownbug.Expect(t, "L-44", `gets "stale" and not ""`) {
		return
	}
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.pass(8)
	c := lost.restore(backup, nil)
	told := c.x().Generation
	c.call("site-1", lost.proof())
	c.send("site-0", 0, 1, told, "")
}
