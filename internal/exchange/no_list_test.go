package exchange_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

// call is a site's request with a proof.
func (c *cluster) call(token string, seen wire.Seen) {
	c.show(token, seen)
	p, _ := c.state.Principal(wire.HashToken(token))
	c.apply(exchange.Command{HearSite: &exchange.HearSite{By: p, HasTold: true, Seen: seen}})
}

func TestAStaleUploadWithNoProofIsRefusedAfterARestoreWithNoList(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup, first := lost.backup(), lost.proof()
	lost.pass(2)
	middling := lost.proof()
	lost.pass(6)
	c := lost.restore(backup, nil)
	c.pass(100) // in which no site can reach it
	c.call("site-0", first)
	c.send("site-0", 0, 1, 1, wire.Unavailable)
	c.call("site-1", middling)
	c.send("site-1", 0, 1, 3, wire.Unavailable)
	c.reload()
	c.call("site-2", lost.proof())
	c.send("site-0", 0, 1, 1, wire.Stale)
	c.send("site-1", 0, 1, 3, wire.Stale)
	c.send("site-2", 0, 1, 7, "")
}

func TestUploadsDoNotWaitForGoodIfTheGenerationHadStoodStill(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	lost.pass(2)
	backup := lost.backup()
	lost.now = lost.now.Add(time.Hour)
	for name, settle := range map[string]func(*cluster){
		"the other sites": func(c *cluster) {
			c.call("site-1", lost.proof())
			c.call("site-2", lost.proof())
		},
		"time":         func(c *cluster) { c.pass(1) },
		"the operator": func(c *cluster) { c.must("x", changing(wire.ExchangeChange{SettleGeneration: true})) },
	} {
		t.Log(name)
		c := lost.restore(backup, nil)
		c.call("site-0", lost.proof())
		c.pass(59)
		c.send("site-0", 0, 1, 1, wire.Unavailable)
		settle(c)
		c.send("site-0", 0, 1, 1, "") // exactly the bound
		if c.pass(2); c.x().Generation != 5 {
			t.Errorf("two periods after generation 3, it is %d", c.x().Generation)
		}
		c.reload()
	}
}

func TestNothingWaitsIfThereWasNoTimeForAnotherGeneration(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	lost.must("x", changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Hour), StalenessBound: new(uint32(0))}))
	backup := lost.backup()
	lost.pass(30)
	c := lost.restore(backup, nil)
	c.send("site-0", 0, 1, 1, "")
	c.must("x", changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Second)}))
	c.send("site-0", 0, 1, 1, "") // a retry
	c.send("site-0", 1, 1, 1, wire.Unavailable)
}

func TestWhatIsAppendedAfterARestoreWithNoListAwaitsConfirmation(t *testing.T) {
	lost := newCluster(t, wire.Level1)
	backup := lost.backup()
	lost.must("x", changing(wire.ExchangeChange{Shards: 4}))
	c := lost.restore(backup, lost.list())
	c.must("x", changing(wire.ExchangeChange{Shards: 5, AddClasses: []string{"c", "d"}, SettleGeneration: true}))
	c = c.restore(backup, c.list())
	wide := exchange.Upload{Revision: 1, Generation: 1, Positives: []byte{1, 1, 1}}
	c.send("site-0", 3, 1, 1, "")
	for _, want := range []wire.Reason{wire.Leap, ""} {
		c.send("site-0", 4, 1, 1, want)
		if got := c.sendAs(wire.HashToken("site-0"), wide); got != want {
			t.Errorf("an upload with an appended class gets %q, and not %q", got, want)
		}
		c.must("x", changing(wire.ExchangeChange{ConfirmRepeated: true}))
	}
	if counts := c.x().ClassCounts; !slices.Equal(counts, []uint32{2, 3}) {
		t.Errorf("the earlier widths are %v", counts)
	}
}

func TestARepeatedWithdrawalEndsOnlyWhatMayHaveHadAReceipt(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	c := lost.restore(backup, lost.list())
	c.amend("site-0", erasure, admission)
	var shard uint32
	send := func(u exchange.Upload, want wire.Reason) {
		t.Helper()
		u.Shard, u.Generation, u.Positives = shard, 1, []byte{1, 1}
		if got := c.sendAs(wire.HashToken("site-0"), u); got != want {
			t.Errorf("%+v gets %q, and not %q", u, got, want)
		}
	}
	number := func(revision uint64) {
		site, _ := c.state.Principal(wire.HashToken("site-0"))
		models := wire.Models{Models: []wire.Model{{ID: revision, Revision: revision, Generation: 1}}}
		c.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: site, Models: models, AfterRestore: true}})
	}
	send(exchange.Upload{Revision: 5, Replaces: 1}, wire.Superseded)
	send(exchange.Upload{Revision: 5, HidesReceipt: true}, wire.Superseded)
	send(exchange.Upload{Revision: 5}, "")
	shard++
	for _, revision := range []uint64{6, 7} {
		number(revision)
		send(exchange.Upload{Revision: 5, HidesReceipt: true}, wire.Superseded)
		send(exchange.Upload{Revision: 6, HidesReceipt: true}, "")
		c = c.restore(backup, c.list())
	}
}

func mutingB(undo bool) wire.Amendment {
	return wire.Amendment{Mute: &wire.MuteChange{Class: "b", Undo: undo, ReachesUndone: true}}
}

// countsInB sends an upload of site-0, and says whether it has any weight in that class.
func (c *cluster) countsInB(u exchange.Upload) bool {
	c.t.Helper()
	u.Generation, u.Positives = 1, []byte{1, 1}
	if reason := c.sendAs(wire.HashToken("site-0"), u); reason != "" {
		c.t.Fatal(reason)
	}
	for _, weights := range c.x().LiveRows(u.Shard) {
		return weights[1] != 0
	}
	return false
}

func TestAMuteAfterARestoreReachesTheUploadsThatWereUndone(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	c := lost.restore(backup, lost.list())
	c.amend("site-0", mutingB(false), mutingB(true))
	for _, c := range []*cluster{c.restore(backup, c.list()), c} {
		if c.countsInB(exchange.Upload{Revision: 1, Replaces: 1}) {
			t.Error("an upload from before the mute counts")
		}
		if !c.countsInB(exchange.Upload{Shard: 2, Revision: 1}) {
			t.Error("an upload from after the mute abstains")
		}
	}
	if c.countsInB(exchange.Upload{Shard: 1, Revision: 1, HidesReceipt: true}) {
		t.Error("an earlier client's upload from before the mute counts")
	}
}

func TestANewModelIsNumberedAboveTheMutedUploadsThatWereUndone(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.send("site-0", 0, 9, 1, "")
	lost.amend("site-0", mutingB(false), mutingB(true))
	c := lost.restore(backup, lost.list())
	if highest := wording.SiteStatus(c.x(), 0).HighestRevision; highest != 9 {
		t.Errorf("the site is told that its highest revision is %d", highest)
	}
	site, _ := c.state.Principal(wire.HashToken("site-0"))
	models := wire.Models{Models: []wire.Model{{ID: 1, Revision: 1, Generation: 1}}}
	given := c.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: site, Models: models, AfterRestore: true}}).Numbered[0]
	if !c.countsInB(exchange.Upload{Revision: given.Revision}) {
		t.Errorf("the new model abstains, as revision %d", given.Revision)
	}
}

func TestAScoreOnTheFormerSetOutlastsARestart(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	c := lost.restore(lost.backup(), nil)
	c.must("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: "spring", Labels: []byte{0, 1, 1, 0}}})
	for id, loss := range []uint32{1100, 1100, 1100} { // with the third the labels fit nobody, so its calibration is set aside
		site, _ := c.state.Principal(c.x().Sites[id].TokenHash)
		request := exchange.ScoreRequest{By: site, ValidationSerial: 1, Revision: 1, Generation: 1}
		c.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{9, 9}, Offset: []int8{1, -7}, Losses: []uint32{loss, loss}}})
		c.reload()
		if got := c.x().Weigh(uint32(id), 1); got.Generation != 1 || (got.Calibration == wire.Identity) != (id == 2) {
			t.Errorf("site %d is weighed as %+v", id, got)
		}
	}
	c.pass(2)
}

func TestNoSiteWaitsForASetThatHadBeenReplaced(t *testing.T) {
	spring := exchange.AdminOp{Validation: &wire.ValidationSet{Name: "spring", Labels: []byte{0, 1, 1, 0}}}
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.must("y", creating("y"), spring)
	c := lost.restore(backup, lost.list())
	c.must("y", spring)
	c = c.restore(c.backup(), c.list())
	if y := c.state.Exchanges[1]; y.MayHaveLostSet(wire.InitialValidationSet) || !y.MayHaveLostSet("summer") {
		t.Error("sites wait for the first set, or not for one that is newer than the list")
	}
	c.must("y", changing(wire.ExchangeChange{ConfirmRepeated: true}))
	if c.state.Exchanges[1].MayHaveLostSet("summer") {
		t.Error("the operator's word does not end the wait")
	}
}

func TestALostUploadStaysWithdrawnOrMutedWhenItIsSentAgain(t *testing.T) {
	for _, steps := range []string{"lose", "lose withdraw", "mute lose", "lose mute"} {
		c, digest := newCluster(t, wire.Level2), digestOf("content")
		site, _ := c.state.Principal(wire.HashToken("site-0"))
		counts := func(revision uint64) (does bool) {
			u := exchange.Upload{Serial: site.Serial, Revision: revision, Generation: 1, Digest: digest, Positives: []byte{1, 1}, KeepsFate: true}
			c.apply(exchange.Command{Record: &exchange.Record{StampMs: c.state.ClockMs, Uploads: []exchange.Upload{u}}})
			for _, weights := range c.x().LiveRows(0) {
				does = weights[1] != 0
			}
			return does
		}
		counts(1)
		for step := range strings.FieldsSeq(steps) {
			switch step {
			case "withdraw":
				c.amend("site-0", withdrawal, admission)
			case "mute":
				c.amend("site-0", mutingB(false), mutingB(true))
			default:
				opened := c.apply(exchange.Command{OpenInquiry: &exchange.OpenInquiry{Payloads: []wire.Digest{digest}}})
				c.apply(exchange.Command{DeclareLost: &exchange.DeclareLost{Inquiry: opened.Inquiry, Payloads: []wire.Digest{digest}}})
			}
		}
		if again, anew := counts(2), counts(9); again != (steps == "lose") || !anew {
			t.Errorf("%s: the lost upload counts: %t; a new model with the same predictions: %t", steps, again, anew)
		}
		c.reload()
	}
}

func TestAnUploadThatWasErasedAndReplacedBeforeTheUpgradeStaysOut(t *testing.T) {
	lost := newCluster(t, wire.Level1)
	backup := lost.backup()
	lost.send("site-0", 0, 1, 1, "")
	lost.amend("site-0", erasure, admission)
	lost.send("site-0", 0, 2, 1, "")
	lost.raise(wire.Level2)
	first := lost.restore(backup, lost.list())
	for _, c := range []*cluster{first, first.restore(backup, first.list()), lost.override(backup, lost.list())} {
		if highest := wording.SiteStatus(c.x(), 0).HighestRevision; highest < 1 {
			t.Errorf("a new model would be numbered just above %d", highest)
		}
		c.send("site-0", 0, 1, 1, wire.Superseded)
		c.send("site-0", 1, 1, 1, "")
		c.send("site-0", 0, 2, 1, "")
	}
}

func TestAnUploadFromAfterAnErasureStaysLiveThoughItWasReplacedBeforeTheUpgrade(t *testing.T) {
	lost := newCluster(t, wire.Level1)
	lost.send("site-0", 0, 1, 1, "")
	lost.amend("site-0", erasure, admission)
	lost.send("site-0", 0, 2, 1, "")
	backup := lost.backup()
	lost.send("site-0", 0, 3, 1, "")
	lost.raise(wire.Level2)
	c := lost.restore(backup, lost.list())
	c.send("site-0", 0, 2, 1, "")
	if live := c.x().Sites[0].Live; live != 1 {
		t.Errorf("%d uploads are live", live)
	}
}

func TestAnExchangeThatIsBroughtBackKeepsItsUploadsMuted(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.send("site-0", 0, 1, 1, "")
	lost.amend("site-0", mutingB(false), mutingB(true))
	lost.must("x", exchange.AdminOp{Delete: &struct{}{}, KeepsMuted: true})
	lost.reload()
	list := lost.list()
	list.Deleted = nil
	if lost.restore(backup, list).countsInB(exchange.Upload{Revision: 1}) {
		t.Error("the muted upload counts")
	}
}

func TestARepeatedEndOfAMuteSilencesNoUndoneUpload(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	lost.amend("site-0", mutingB(false))
	c := lost.restore(lost.backup(), lost.list())
	c.amend("site-0", mutingB(true))
	if !c.countsInB(exchange.Upload{Revision: 1, Replaces: 1}) {
		t.Error("the upload abstains")
	}
}

func TestAnUndoneUploadKeepsAScoreThatLapsesAsTheGenerationReturns(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	site, _ := lost.state.Principal(wire.HashToken("site-0"))
	request := exchange.ScoreRequest{By: site, ValidationSerial: 1, Revision: 1, Generation: 1}
	lost.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{9, 9}, Offset: []int8{1, -7}, Losses: []uint32{500, 500}}})
	backup := lost.backup()
	lost.pass(4)
	c := lost.restore(backup, nil)
	c.call("site-1", lost.proof())
	c.call("site-2", lost.proof())
	// The first was made after the score had lapsed, and the second had never been sent.
	for shard, u := range []exchange.Upload{{Generation: 4, Replaces: 1}, {Generation: 3}, {Generation: 3, Replaces: 1}} {
		u.Shard, u.Revision, u.Positives = uint32(shard), 2, []byte{1, 1}
		if reason := c.sendAs(wire.HashToken("site-0"), u); reason != "" {
			t.Fatal(reason)
		}
		for r := range c.x().LiveRows(u.Shard) {
			if (r.Calibration != wire.Identity) != (shard == 2) {
				t.Errorf("upload %d has calibration %d", shard, r.Calibration)
			}
		}
	}
	c.reload()
	c.pass(2)
}

func TestOnlyTheFirstFixedModelsSinceARestoreMayBeOldOnes(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	c := lost.restore(lost.backup(), lost.list())
	c.amend("site-0", withdrawal, admission)
	site, _ := c.state.Principal(wire.HashToken("site-0"))
	for i, want := range []wire.Reason{wire.Superseded, ""} {
		u := exchange.Upload{Revision: uint64(i + 1), Generation: 1, Positives: []byte{1, 1}, HidesReceipt: true}
		models := wire.Models{Models: []wire.Model{{ID: u.Revision, Revision: u.Revision, Generation: 1, Fixed: true}}}
		c.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: site, Models: models, AfterRestore: true, MayBeRepeated: true}})
		if got := c.sendAs(wire.HashToken("site-0"), u); got != want {
			t.Errorf("revision %d gets %q, and not %q", u.Revision, got, want)
		}
	}
}

func TestAWithdrawalInTheBackupEndsNoLaterModelOfAnEarlierClient(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	c := lost.restore(lost.backup(), lost.list())
	c.amend("site-0", withdrawal, admission)
	c = c.restore(c.backup(), c.list())
	if !c.countsInB(exchange.Upload{Revision: 1, HidesReceipt: true}) {
		t.Error("it abstains")
	}
}

func TestAnOverrideWhoseLogIsPastTheListObeysItsCorrections(t *testing.T) {
	c := newCluster(t, wire.Level2)
	c.send("site-0", 0, 1, 1, "")
	c.amend("site-2", withdrawal)
	list := c.list()
	list.Exchanges[0].Members[0].Withdrawn, list.Exchanges[0].Members[1].Revoked = true, true
	genesis := &exchange.Genesis{AdminTokenHash: c.state.Admin.TokenHash, Incarnation: 9}
	genesis.Apply(list)
	c.amend("site-2", admission)
	c.apply(exchange.Command{Genesis: genesis})
	c.reload()
	if sites := c.x().Sites; !sites[0].Withdrawn || sites[0].Live > 0 || c.works("site-1") || sites[2].Withdrawn {
		t.Error("a correction is dropped, or the later admission is")
	}
}

func TestAnAuditsMuteThatLapsesBetweenTwoRestoresStillCoversItsUploads(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	lost.must("x", exchange.AdminOp{Audit: &wire.AuditChange{Items: []uint64{0, 1}, Labels: []byte{0, 1, 1, 0}}})
	lost.must("x", changing(wire.ExchangeChange{StalenessBound: new(uint32(9))}))
	backup := lost.backup()
	first := lost.restore(backup, lost.list())
	first.pass(1)
	first.apply(exchange.Command{RecordQuality: &exchange.RecordQuality{After: first.x().QualityRecords, Failing: []exchange.SiteClass{{Class: 1}}}})
	first.pass(2)
	second := first.restore(backup, first.list())
	if second.countsInB(exchange.Upload{Revision: 1, Replaces: 1}) {
		t.Error("an upload from before the mute counts")
	}
	if !second.countsInB(exchange.Upload{Shard: 1, Revision: 1}) {
		t.Error("an upload from after the mute abstains")
	}
}
