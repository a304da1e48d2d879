package exchange_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// These are the scenes that a restore from a backup and a list gets wrong, with a log backup in the list's place.

// replay gives the open cluster that is restored from a full backup and all of c's log, and so has no later payload.
func (c *cluster) replay(full backupOf) *cluster {
	c.t.Helper()
	saved := map[wire.Digest]bool{}
	c.load(full).state.EachLive(func(r exchange.Row) { saved[r.Digest] = true })
	isSaved := func(r exchange.Row) bool { return saved[r.Digest] }
	replayed := c.backup()
	replayed.log = append(replayed.log, func(h *harness) {
		h.state.EndReplay(isSaved)
		h.replica.EndReplay(isSaved)
	})
	next := c.restore(replayed, nil)
	next.must("", exchange.AdminOp{Open: &struct{}{}})
	next.must("x", changing(wire.ExchangeChange{SettleGeneration: true}))
	return next
}

// sendLostAgain sends site-0's lost upload of shard 0 as its client does, and gives the line that it gets.
func (c *cluster) sendLostAgain() (wire.Reason, wire.Listed) {
	c.t.Helper()
	site, _ := c.state.Principal(wire.HashToken("site-0"))
	lost, _ := c.x().Trail(0, site.ID)
	if lost.Status != exchange.Lost {
		c.t.Fatalf("the upload is not lost: %+v", lost.Row)
	}
	u := exchange.Upload{
		Serial: site.Serial, Revision: lost.Revision + 1, Generation: lost.Generation, Positives: []byte{1, 1}, Digest: lost.Digest,
		Replaces: lost.Version, KeepsFate: true,
	}
	reason := reasonOf(c.apply(exchange.Command{Record: &exchange.Record{StampMs: c.state.ClockMs, Uploads: []exchange.Upload{u}}}).Verdicts[0].Refusal)
	c.reload()
	return reason, c.firstLine()
}

// firstLine is that of shard 0, without what tells an upload from its repeat.
func (c *cluster) firstLine() (line wire.Listed) {
	var v exchange.Version
	if c.x().Newest(0, &v) == nil && len(v.List) > 0 {
		line = v.List[0]
		line.Version, line.Revision = 0, 0
	}
	return line
}

func sameLine(a, b wire.Listed) bool {
	return a.Site == b.Site && a.Calibration == b.Calibration && a.Pool == b.Pool && a.Group == b.Group &&
		slices.Equal(a.Positives, b.Positives) && slices.Equal(a.Quality, b.Quality)
}

func newFollowedCluster(t *testing.T) (*cluster, backupOf) {
	c := newCluster(t, wire.Level3)
	return c, c.backup()
}

func newFollowedScoredCluster(t *testing.T) (*cluster, backupOf) {
	c := newScoredCluster(t)
	c.raise(wire.Level3)
	return c, c.backup()
}

// L-8
func TestAfterAReplayAStaleUploadIsRefusedThoughNoSiteHasCalled(t *testing.T) {
	lost, full := newFollowedCluster(t)
	lost.pass(8)
	lost.replay(full).send("site-0", 0, 1, 1, wire.Stale)
}

// L-44
func TestAModelThatIsDatedJustAfterAReplayIsFresh(t *testing.T) {
	lost, full := newFollowedCluster(t)
	lost.pass(8)
	c := lost.replay(full)
	told := c.x().Generation
	c.call("site-1", lost.proof())
	c.send("site-0", 0, 1, told, "")
}

// OPS-50
func TestAfterAReplayARaisedBoundHolds(t *testing.T) {
	lost, full := newFollowedCluster(t)
	lost.must("x", changing(wire.ExchangeChange{StalenessBound: new(uint32(56))}))
	lost.pass(6)
	c := lost.replay(full)
	c.call("site-1", lost.proof())
	c.send("site-0", 0, 1, 1, "")
}

// OPS-25
func TestAfterAReplayNoSiteWaitsForAShortenedPeriod(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	lost.must("x", changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Hour)}))
	full := lost.backup()
	lost.must("x", changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Second)}))
	lost.pass(30)
	c := lost.replay(full)
	c.call("site-0", lost.proof())
	if sites, _ := c.x().AwaitingBacking(); sites != 0 || c.x().Generation != 31 || c.x().GenerationPeriod != wire.Duration(time.Second) {
		t.Errorf("%d sites wait in generation %d, whose period is %v", sites, c.x().Generation, c.x().GenerationPeriod)
	}
	c.send("site-0", 0, 1, 31, "")
}

// L-56
func TestAfterAReplayAnAppendedClassKeepsItsPlace(t *testing.T) {
	lost, full := newFollowedCluster(t)
	lost.must("x", changing(wire.ExchangeChange{AddClasses: []string{"fracture"}}))
	c := lost.replay(full)
	c.must("x", changing(wire.ExchangeChange{AddClasses: []string{"hernia"}}))
	reason := c.sendAs(wire.HashToken("site-0"), exchange.Upload{Revision: 1, Generation: 1, Positives: []byte{1, 1, 1}})
	if got := c.firstLine().Positives; reason != "" || !slices.Equal(c.x().Classes, []string{"a", "b", "fracture", "hernia"}) || got[2] == 0 || got[3] != 0 {
		t.Errorf("the upload gets %q, and counts with %v in %v", reason, got, c.x().Classes)
	}
}

// REST-13
func TestAScoreOutlastsTwoReplacementsOfItsSetAndAReplay(t *testing.T) {
	lost, full := newFollowedCluster(t)
	site, _ := lost.state.Principal(wire.HashToken("site-0"))
	request := exchange.ScoreRequest{By: site, ValidationSerial: 1, Revision: 1, Generation: 1}
	lost.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{9, 9}, Offset: []int8{1, -7}, Losses: []uint32{500, 500}}})
	for _, name := range []string{"spring", "summer"} {
		lost.must("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: name, Labels: []byte{0, 1, 1, 0}}})
	}
	if got, want := lost.replay(full).x().Weigh(0, 1), lost.x().Weigh(0, 1); want.Calibration == wire.Identity || !sameLine(got, want) {
		t.Errorf("the model was weighed as %+v, and is now as %+v", want, got)
	}
}

// OPS-53 and OPS-55
func TestAfterAReplayAReplacedSetScoresNothingAndTheScoresOnTheNewOneStay(t *testing.T) {
	lost, full := newFollowedCluster(t)
	lost.must("x", givingSpring())
	site, _ := lost.state.Principal(wire.HashToken("site-0"))
	request := exchange.ScoreRequest{By: site, ValidationSerial: 2, Revision: 1, Generation: 1}
	lost.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{9, 9}, Offset: []int8{1, -7}, Losses: []uint32{500, 500}}})
	first, want := lost.replay(full), lost.x().Weigh(0, 1)
	for _, c := range []*cluster{first, first.replay(first.backup())} {
		if got := reasonOf(c.x().CheckValidationSet(wire.InitialValidationSet)); got != wire.WrongValidationSet || c.x().CheckValidationSet("spring") != nil {
			t.Errorf("predictions for the replaced set get %q, and the set is %s", got, c.x().Validation.Name)
		}
		if got := c.x().Weigh(0, 1); want.Calibration == wire.Identity || !sameLine(got, want) {
			t.Errorf("the model was weighed as %+v, and is now as %+v", want, got)
		}
	}
}

// OPS-35
func TestAfterAReplayAnUnscoredSiteHasNoWeight(t *testing.T) {
	lost, withoutSet := newCluster(t, wire.Level3), creating("y")
	withoutSet.Create.ValidationLabels = nil
	lost.must("y", withoutSet, enrolling(wire.RoleSite, "unscored", "unscored"))
	full := lost.backup()
	lost.must("y", givingSpring())
	if weight := lost.replay(full).state.Exchanges[1].Weigh(0, 1).Quality[0]; weight != 0 {
		t.Errorf("the unscored site's weight is %d", weight)
	}
}

// REC-21
func TestAfterAReplayAMutedUploadStaysSoWhenTheMuteEnds(t *testing.T) {
	lost, full := newFollowedCluster(t)
	lost.amend("site-0", mutingB(false))
	lost.send("site-0", 0, 1, 1, "")
	c := lost.replay(full)
	c.amend("site-0", mutingB(true))
	if reason, line := c.sendLostAgain(); reason != "" || line.Positives[0] == 0 || line.Positives[1] != 0 {
		t.Errorf("the upload gets %q, and counts with %v", reason, line.Positives)
	}
}

// REST-31
func TestAfterAReplayAnUploadReturnsWithTheScoreThatItHadOrWithNone(t *testing.T) {
	for _, scene := range []struct{ before, after int }{{4, 0}, {2, 2}} {
		lost, full := newFollowedScoredCluster(t)
		lost.pass(scene.before)
		wasCalibrated := lost.inherits(0)
		want := lost.firstLine()
		lost.pass(scene.after)
		if reason, got := lost.replay(full).sendLostAgain(); reason != "" || !sameLine(got, want) || wasCalibrated != (scene.before == 2) {
			t.Errorf("the upload had the line %+v, and gets %q with %+v", want, reason, got)
		}
	}
}

// REST-31, for an upload that came after the end of the saved log.
func TestAnUploadFromAfterTheLogsEndGetsNoScoreThatHadLapsedByThen(t *testing.T) {
	lost, full := newFollowedScoredCluster(t)
	lost.pass(4)
	c := lost.replay(full)
	if before, after := lost.inherits(0), c.inherits(1); before || after {
		t.Errorf("calibrated before the restore: %t; after it: %t", before, after)
	}
}

// REST-14
func TestAfterAReplayAnErasureEndsTheLostUploadAndSparesTheUnsentShards(t *testing.T) {
	lost, full := newFollowedCluster(t)
	lost.send("site-0", 0, 1, 1, "")
	c := lost.replay(full)
	c.amend("site-0", erasure, admission)
	c.send("site-0", 0, 1, 1, "") // a retry, from a client that names no receipt
	if reason, line := c.sendLostAgain(); reason != wire.Superseded || line.Site != "" {
		t.Errorf("the erased upload gets %q, and the shard lists %+v", reason, line)
	}
	c.send("site-0", 1, 1, 1, "")
}

func TestALostUploadReturnsWithItsLineWhateverHasChangedSince(t *testing.T) {
	c, _ := newFollowedScoredCluster(t)
	c.pass(2)
	c.inherits(0)
	want := c.firstLine()
	c.pass(2) // its score lapses
	c.amend("site-0", wire.Amendment{Kind: wire.Clinic, Region: new("north")})
	lost := []wire.Digest{digestOf("site-0", uint32(0), uint64(2))}
	inquiry := c.apply(exchange.Command{OpenInquiry: &exchange.OpenInquiry{By: "node1", Payloads: lost}}).Inquiry
	c.apply(exchange.Command{DeclareLost: &exchange.DeclareLost{Inquiry: inquiry, Payloads: lost}})
	if reason, got := c.sendLostAgain(); reason != "" || !sameLine(got, want) || want.Quality[0] == 0 {
		t.Errorf("the upload had the line %+v, and gets %q with %+v", want, reason, got)
	}
}

func TestUnsavedPayloadsAreDeclaredLostInTheNewIncarnationAndBrieflyInTheAuditLog(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	lost.must("x", changing(wire.ExchangeChange{Shards: 150}))
	lost.send("site-1", 0, 1, 1, "")
	full := lost.backup()
	for shard := range uint32(150) {
		lost.send("site-0", shard, 1, 1, "")
	}
	c := lost.replay(full)
	var v exchange.Version
	if c.x().Newest(0, &v) != nil || len(v.List) != 1 || v.List[0].Site != "site-1" || v.Number != uint64(c.state.Incarnation)<<22+1 {
		t.Errorf("history %d has the version %+v", c.state.Incarnation, v)
	}
	c.saveAll()
	i := slices.IndexFunc(c.saved.AuditEntries, func(e wire.AuditEntry) bool { return strings.HasPrefix(e.What, "site-0: lost") })
	if len(c.x().LostSlots(0)) != 150 || c.state.LostReceipts != 150 || i < 0 || !strings.HasSuffix(c.saved.AuditEntries[i].What, " and 50 more") {
		t.Errorf("%d receipts are lost, and the audit log is %+v", c.state.LostReceipts, c.saved.AuditEntries)
	}
}

func TestNoInquiryOpensInAProvisionalIncarnation(t *testing.T) {
	c := newCluster(t, wire.Level3)
	c.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("new"), Incarnation: 9, Provisional: true}})
	if inquiry := c.apply(exchange.Command{OpenInquiry: &exchange.OpenInquiry{By: "node1"}}).Inquiry; inquiry != 0 {
		t.Errorf("inquiry %d has opened, and its losses would number versions", inquiry)
	}
}
