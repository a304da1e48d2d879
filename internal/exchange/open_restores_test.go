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

func TestAWithdrawalAfterARestoreSparesTheUnsentShardsOfAnEarlierClient(t *testing.T) {
	if knownbug.Expect(t, "REST-14", "the unsent shard gets superseded") {
		return
	}
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.send("site-0", 0, 1, 1, "")
	c := lost.restore(backup, lost.list())
	c.amend("site-0", withdrawal, admission)
	unsent := exchange.Upload{Shard: 1, Revision: 1, Generation: 1, Positives: []byte{1, 1}, HidesReceipt: true}
	if reason := c.sendAs(wire.HashToken("site-0"), unsent); reason != "" {
		t.Errorf("the unsent shard gets %s", reason)
	}
}

func TestAnErasedUploadStaysOutThoughItsClientNamesNoReceipt(t *testing.T) {
	if knownbug.Expect(t, "REST-14", `gets "" and not "superseded"`) {
		return
	}
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.send("site-0", 0, 1, 1, "")
	c := lost.restore(backup, lost.list())
	c.amend("site-0", erasure, admission)
	c.send("site-0", 0, 1, 1, wire.Superseded)
}

func TestAnOverrideWhoseLogIsPastAListOfLevel1ObeysAWithdrawalInIt(t *testing.T) {
	if knownbug.Expect(t, "REST-37", "the site is not withdrawn") {
		return
	}
	c := newCluster(t, wire.Level1)
	list := c.list()
	list.Exchanges[0].Members[0].Withdrawn = true
	genesis := &exchange.Genesis{AdminTokenHash: c.state.Admin.TokenHash, Incarnation: 9}
	genesis.Apply(list)
	c.amend("site-2", revocation)
	c.apply(exchange.Command{Genesis: genesis})
	if !c.x().Sites[0].Withdrawn {
		t.Error("the site is not withdrawn")
	}
}

// newScoredCluster has a score of site-0's revision 1.
func newScoredCluster(t *testing.T) *cluster {
	c := newCluster(t, wire.Level2)
	site, _ := c.state.Principal(wire.HashToken("site-0"))
	request := exchange.ScoreRequest{By: site, ValidationSerial: 1, Revision: 1, Generation: 1}
	c.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{9, 9}, Offset: []int8{1, -7}, Losses: []uint32{500, 500}}})
	return c
}

// inherits sends an upload of site-0's next model, which is of generation 3, and says whether it is calibrated.
func (c *cluster) inherits(replaces uint64) bool {
	c.t.Helper()
	if reason := c.sendAs(wire.HashToken("site-0"), exchange.Upload{Revision: 2, Generation: 3, Positives: []byte{1, 1}, Replaces: replaces}); reason != "" {
		c.t.Fatal(reason)
	}
	for r := range c.x().LiveRows(0) {
		return r.Calibration != wire.Identity
	}
	return false
}

func TestAFrozenScoreThatHasLapsedReturnsWithNoList(t *testing.T) {
	lost := newScoredCluster(t)
	lost.must("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: "spring", Labels: []byte{0, 1, 1, 0}}})
	backup := lost.backup()
	lost.pass(2)
	before := lost.inherits(0)
	lost.pass(2)
	c := lost.restore(backup, nil)
	c.call("site-1", lost.proof())
	c.call("site-2", lost.proof())
	if after := c.inherits(1); !before || !after {
		t.Errorf("calibrated before the restore: %t; after it: %t", before, after)
	}
}

func TestAnUploadThatCameAfterItsScoreHadLapsedReturnsWithoutIt(t *testing.T) {
	if knownbug.Expect(t, "REST-31", "calibrated before the restore: false; after it: true") {
		return
	}
	lost := newScoredCluster(t)
	backup := lost.backup()
	lost.pass(4)
	before := lost.inherits(0)
	if after := lost.restore(backup, lost.list()).inherits(1); after != before {
		t.Errorf("calibrated before the restore: %t; after it: %t", before, after)
	}
}

func TestARaisedBoundThatIsRepeatedHoldsForTheUndoneGenerations(t *testing.T) {
	if knownbug.Expect(t, "OPS-50", `gets "stale" and not ""`) {
		return
	}
	raising := changing(wire.ExchangeChange{StalenessBound: new(uint32(56))})
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.must("x", raising)
	lost.pass(6)
	c := lost.restore(backup, nil)
	c.must("x", raising)
	for _, site := range c.x().Sites {
		c.call(site.Name, lost.proof())
	}
	c.send("site-0", 0, 1, 1, "")
}

func TestAStaleUploadIsRefusedAfterTheRestoreOfABackupThatIsDatedTooLate(t *testing.T) {
	if knownbug.Expect(t, "OPS-62", `gets "" and not "stale"`) {
		return
	}
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.pass(8)
	backup.time = lost.now
	c := lost.restore(backup, nil)
	c.call("site-1", lost.proof())
	c.pass(60)
	c.send("site-0", 0, 1, 1, wire.Stale)
}

func TestARevocationByHandEndsATokenThatWasRotatedAfterTheList(t *testing.T) {
	if knownbug.Expect(t, "OPS-72", "the correction is not carried") {
		return
	}
	c := newCluster(t, wire.Level2)
	list := c.list()
	list.Exchanges[0].Members[0].Revoked = true
	c.amend("site-0", wire.Amendment{TokenHash: wire.HashToken("rotated")})
	if own, _, _ := c.state.CarryCorrections(list); own == nil {
		t.Error("the correction is not carried")
	}
}
