package exchange_test

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

func TestWithdrawnUploadsStayEndedAndTheirModelsLaterShardsCount(t *testing.T) {
	for _, ending := range []wire.Amendment{withdrawal, erasure} {
		for _, level := range []wire.Level{wire.Level1, wire.Level2} {
			lost := newCluster(t, level)
			lost.send("site-0", 0, 5, 1, "")
			backup := lost.backup()
			lost.send("site-0", 1, 6, 1, "")
			lost.amend("site-0", ending, admission)
			lost.send("site-0", 2, 6, 1, "")
			lost.raise(wire.Level2)
			for _, c := range []*cluster{lost.restore(backup, lost.list()), lost.override(backup, lost.list())} {
				if highest := wording.SiteStatus(c.x(), 0).HighestRevision; highest != 6 {
					t.Errorf("a new model would be numbered just above %d", highest)
				}
				c.send("site-0", 1, 6, 1, wire.Superseded)
				c.send("site-0", 2, 6, 1, "")
				if site := c.x().Sites[0]; site.Live != 1 || ending.Erase && site.Retained > 0 {
					t.Errorf("the site has %d live uploads, and the content of %d others", site.Live, site.Retained)
				}
				c.send("site-0", 1, 7, 1, "")
			}
		}
	}
}

func TestASecondWithdrawalKeepsItsMarks(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	lost.send("site-0", 0, 1, 1, "")
	lost.amend("site-0", withdrawal)
	backup, first := lost.backup(), lost.x().Describe().WithdrawalMarks
	lost.amend("site-0", admission, withdrawal)
	got, want := lost.restore(backup, lost.list()).x().Describe().WithdrawalMarks, lost.x().Describe().WithdrawalMarks
	if !slices.Equal(got, want) || slices.Equal(got, first) {
		t.Errorf("the marks went from %v to %v, and are restored as %v", first, want, got)
	}
}

func TestAListThatIsCorrectedByHandIsObeyed(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	lost.send("site-0", 0, 1, 1, "")
	list := lost.list()
	list.Exchanges[0].Members[0].Withdrawn, list.Exchanges[0].Members[1].Revoked = true, true
	c := lost.restore(lost.backup(), list)
	if site := c.x().Sites[0]; !site.Withdrawn || site.Live > 0 || c.x().WithdrawalMarks == nil || c.works("site-1") {
		t.Errorf("the withdrawn site is %+v, the marks are %v, and the revoked token works: %t", site.Profile, c.x().WithdrawalMarks, c.works("site-1"))
	}
}

func TestAListOfLevel1MarksAWithdrawalInAnAppendedClass(t *testing.T) {
	lost := newCluster(t, wire.Level1)
	lost.send("site-0", 0, 1, 1, "")
	backup := lost.backup()
	lost.must("x", changing(wire.ExchangeChange{AddClasses: []string{"c"}}))
	lost.amend("site-0", erasure, admission, wire.Amendment{TokenHash: wire.HashToken("new")})
	lost.create("y")
	lost.must("y", enrolling(wire.RoleSite, "late", "late"))
	c := lost.restore(backup, lost.list())
	if marks := c.x().Describe().WithdrawalMarks; len(marks) != 3 || marks[2] == 0 || c.x().Sites[0].Live > 0 || c.works("site-0") || !c.works("new") {
		t.Errorf("the marks are %v, and the site is %+v", marks, c.x().DescribeSite(0))
	}
	c.create("y")
	if c.try("y", enrolling(wire.RoleSite, "late", "late")) == nil {
		t.Error("a token of the exchange that was lost works in a new one")
	}
}

func TestADeletionIsRepeatedOnABackupOfLevel0(t *testing.T) {
	for _, level := range []wire.Level{wire.Level1, wire.Level2} {
		lost := newCluster(t, wire.Level0)
		lost.send("site-0", 0, 1, 1, "")
		backup := lost.backup()
		lost.must("", exchange.AdminOp{AdminTokenHash: new(wire.HashToken("rotated"))})
		lost.raise(level)
		lost.amend("site-0", erasure, revocation)
		lost.must("x", deleting)
		first := lost.restore(backup, lost.list())
		if !first.x().Deleted || first.works("site-1") {
			t.Errorf("at level %d, the exchange is back", level)
		}
		list := first.list()
		list.Deleted = nil
		if second := first.restore(backup, list); !second.works("site-1") || second.works("site-0") || second.x().Sites[0].Live > 0 {
			t.Errorf("at level %d, a second restore that undoes the deletion leaves the ended site as %+v", level, second.x().DescribeSite(0))
		}
	}
}

func TestAnExchangeThatIsBroughtBackHasItsLastSettings(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.must("x", changing(wire.ExchangeChange{AddClasses: []string{"c"}, Shards: 5, StalenessBound: new(uint32(4)), ForbidFixedModels: new(true)}))
	lost.amend("site-0", wire.Amendment{Mute: &wire.MuteChange{Class: "c"}, PositivesCap: new(uint32(0))})
	lost.pass(9)
	want := describeAll(lost)
	lost.must("x", deleting)
	lost.reload()
	list := lost.list()
	list.Deleted = nil
	wantSame(t, "the exchange", want, describeAll(lost.restore(backup, list)))
}

func TestListsThatDoNotFitABackupOfLevel0(t *testing.T) {
	lost := newCluster(t, wire.Level0)
	backup := lost.load(lost.backup()).state
	lost.raise(wire.Level2)
	for want, spoil := range map[string]func(*wire.Revocations){
		"what has become": func(l *wire.Revocations) { l.Exchanges = nil },
		"lack some":       func(l *wire.Revocations) { l.Exchanges[0].Members = l.Exchanges[0].Members[1:] },
		"two exchanges":   func(l *wire.Revocations) { l.Former = l.Exchanges },
		"at odds":         func(l *wire.Revocations) { l.Exchanges[0].Members[0].Kind = wire.Clinic },
		"later release":   func(l *wire.Revocations) { l.Level = wire.NewestLevel + 1 },
		"other classes": func(l *wire.Revocations) {
			l.Exchanges[0].Record = bytes.Replace(l.Exchanges[0].Record, []byte(`"b"`), []byte(`"c"`), 1)
		},
	} {
		list := lost.list()
		spoil(list)
		if err := backup.CheckRevocations(list); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, which lacks %q", err, want)
		}
	}
	foreign := lost.list()
	for i := range foreign.Exchanges[0].Members {
		foreign.Exchanges[0].Members[i].TokenHash = digestOf(i)
	}
	if own, others := backup.CheckKinship(lost.list()), backup.CheckKinship(foreign); own != nil || others == nil {
		t.Errorf("its own list gets %v, and that of a cluster with the same names %v", own, others)
	}
}

func TestAStepOfAnOldListThatIsRefusedIsReported(t *testing.T) {
	lost := newCluster(t, wire.Level1)
	list := lost.list()
	list.Exchanges[0].Settings.Archives = new("no URL")
	s := lost.state
	s.FoundOnBackup(exchange.Genesis{Incarnation: 1, Provisional: true, Level: wire.Level2})
	s.PlanRevocations(list)
	if s.Apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: 1, Incarnation: 2}}).Refusal == nil {
		t.Error("only the audit log tells of it")
	}
}

func TestAListOfLevel0HasAnErasureThatFoundNothing(t *testing.T) {
	lost := newCluster(t, wire.Level0)
	lost.send("site-0", 0, 1, 1, "")
	backup := lost.backup()
	lost.amend("site-0", withdrawal)
	lost.pass(5)
	lost.amend("site-0", erasure, admission)
	if site := lost.restore(backup, lost.list()).x().Sites[0]; site.Live+site.Retained > 0 || site.Withdrawn {
		t.Errorf("%d uploads are live and %d are kept; withdrawn: %t", site.Live, site.Retained, site.Withdrawn)
	}
}

func TestTheAuditLogHasTheAncestorsThatLevel0DoesNotNote(t *testing.T) {
	var found [2][]wire.AuditPoint
	for level := range wire.Level2 {
		c := newCluster(t, level)
		c.must("", slices.Repeat([]exchange.AdminOp{{Note: "in place of the finalizing"}}, int(1-level))...)
		c = c.override(c.backup(), nil)
		c.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: c.state.Incarnation, Incarnation: c.state.Incarnation + 9}})
		c.saveAll()
		found[level] = c.state.Ancestors
		if level == wire.Level0 {
			found[level] = exchange.AncestorsIn(c.saved.AuditEntries)
		}
	}
	if len(found[0]) != 2 || !slices.Equal(found[0], found[1]) {
		t.Errorf("level 0's log gives %v, and level 1 notes %v", found[0], found[1])
	}
}

func TestAListSurvivesADeletionAndAnAppendWhileItIsTaken(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	lost.create("y")
	backup := lost.backup()
	meanwhile := []func(){
		func() {
			lost.must("x", changing(wire.ExchangeChange{AddClasses: []string{"c"}}), deleting, creating("x"))
		},
		func() { lost.must("y", deleting) },
		func() {},
	}
	list := &wire.Revocations{Time: lost.now}
	err := exchange.ListRevocations(list, func(read func(*exchange.State) error) error {
		defer meanwhile[0]()
		meanwhile = meanwhile[1:]
		return read(lost.state)
	})
	if err != nil {
		t.Fatal(err)
	}
	if left := lost.restore(backup, list).state.Existing(); len(left) > 0 {
		t.Errorf("%d exchanges are back", len(left))
	}
}

func TestAnOverrideWhoseLogIsPastTheListKeepsTheLaterActs(t *testing.T) {
	c := newCluster(t, wire.Level2)
	genesis := &exchange.Genesis{AdminTokenHash: c.state.Admin.TokenHash, Incarnation: 9}
	genesis.Apply(c.list())
	c.amend("site-0", withdrawal, wire.Amendment{TokenHash: wire.HashToken("new")})
	c.must("", exchange.AdminOp{AdminTokenHash: new(wire.HashToken("rotated"))})
	c.apply(exchange.Command{Genesis: genesis})
	if !c.x().Sites[0].Withdrawn || !c.works("new") || c.works("admin") {
		t.Errorf("the site is %+v", c.x().DescribeSite(0))
	}
}

func TestScoresWaitForAValidationSetThatWasUndone(t *testing.T) {
	giving := func(name string) exchange.AdminOp {
		return exchange.AdminOp{Validation: &wire.ValidationSet{Name: name, Labels: []byte{0, 1, 1, 0}}}
	}
	lost := newCluster(t, wire.Level2)
	backup, items := lost.backup(), digestOf("items")
	lost.must("x", giving("spring"), giving("summer"), changing(wire.ExchangeChange{ValidationManifest: &wire.ValidationManifest{Set: "summer", Digest: items}}))
	lost.create("y")
	c := lost.restore(backup, lost.list())
	c = c.restore(backup, c.list())
	want := func(id int, set string, reason wire.Reason) {
		t.Helper()
		if got := reasonOf(c.state.Exchanges[id].CheckValidationSet(set)); got != reason {
			t.Errorf("a score for %s gets %q, and not %q", set, got, reason)
		}
	}
	want(0, "summer", wire.Unavailable)
	c.must("x", giving("spring"))
	want(0, "summer", wire.Unavailable)
	waiting := c.backup()
	c.must("x", giving("summer"))
	want(0, "summer", "")
	if c.x().ValidationManifest != items {
		t.Error("the set has lost the pin of its items")
	}
	want(1, wire.InitialValidationSet, wire.Unavailable)
	c.create("y")
	want(1, wire.InitialValidationSet, "")
	c = c.load(waiting)
	c.must("x", giving("autumn"))
	want(0, "summer", wire.WrongValidationSet)
}

func TestAListBringsBackTheGeneration(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.pass(8)
	c := lost.restore(backup, lost.list())
	c.send("site-0", 0, 1, 6, wire.Stale)
	c.send("site-0", 0, 2, 9, "")
}

func TestStaleStaysStaleIfTheBoundChangesBeforeTheRecall(t *testing.T) {
	bounding := func(bound uint32) exchange.AdminOp { return changing(wire.ExchangeChange{StalenessBound: &bound}) }
	for _, level := range []wire.Level{wire.Level1, wire.Level2} {
		lost := newCluster(t, level)
		backup := lost.backup()
		lost.pass(10)
		early := lost.list()
		lost.must("x", bounding(30))
		lost.send("site-0", 0, 1, 8, wire.Stale)
		for _, list := range []*wire.Revocations{nil, early, lost.list()} {
			c := lost.restore(backup, list)
			c.must("x", bounding(20))
			c.show("site-0", lost.proof())
			c.send("site-0", 0, 1, 8, wire.Stale)
			c.call("site-0", lost.proof())
			c.call("site-1", lost.proof())
			c.send("site-0", 0, 2, 9, "")
		}
	}
}

func TestAListsRaisedBoundHoldsForTheUndoneGenerations(t *testing.T) {
	for _, level := range []wire.Level{wire.Level1, wire.Level2} {
		lost := newCluster(t, level)
		backup := lost.backup()
		lost.pass(3)
		lost.must("x", changing(wire.ExchangeChange{StalenessBound: new(uint32(56))}))
		lost.pass(6)
		c := lost.restore(backup, lost.list())
		for _, site := range c.x().Sites {
			c.call(site.Name, lost.proof())
		}
		c.reload()
		c.send("site-0", 0, 1, 1, wire.Stale)
		c.send("site-0", 0, 2, 2, "")
	}
}

func TestALongerPeriodDoesNotShrinkWhatMayBeClaimed(t *testing.T) {
	lost := newCluster(t, wire.Level1)
	backup := lost.backup()
	lost.pass(20)
	lost.must("x", changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Minute)}))
	c := lost.restore(backup, lost.list())
	for _, site := range c.x().Sites {
		c.show(site.Name, wire.Seen{Generation: 21})
	}
	if c.x().Generation != 21 {
		t.Errorf("all sites claim generation 21, and the exchange stays at %d", c.x().Generation)
	}
}

func TestAProofGoesNoFurtherThanTheLostTimeAllows(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	lost.must("x", changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Hour)}))
	backup, quickening := lost.backup(), changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Second)})
	lost.must("x", quickening)
	lost.pass(30)
	proof, acts := lost.proof(), lost.restore(backup, nil).state.AuditEntries
	for _, confirm := range []func(*cluster){
		func(c *cluster) { c.show("site-1", proof) },
		func(c *cluster) { c.must("x", quickening) },
	} {
		c := lost.restore(backup, nil)
		site, _ := c.state.Principal(wire.HashToken("site-0"))
		c.show("site-0", proof)
		if c.x().Generation != 1 || c.state.CheckBacked(site, proof) == nil {
			t.Errorf("half a minute of hourly generations has led to generation %d, or the site is told an earlier one than it has seen", c.x().Generation)
		}
		confirm(c)
		c.show("site-0", proof)
		if c.x().Generation != 31 || c.state.CheckBacked(site, proof) != nil || c.state.AuditEntries == acts {
			t.Errorf("once it is confirmed, the proof leads to generation %d, or not to a line in the audit log", c.x().Generation)
		}
	}

	lost.pass(30)
	lost.now = backup.time // so no period explains the proof
	c := lost.restore(backup, nil)
	for _, site := range c.x().Sites {
		p, _ := c.state.Principal(site.TokenHash)
		c.apply(exchange.Command{RecallGeneration: &exchange.RecallGeneration{By: p, Seen: lost.proof()}})
		c.show(site.Name, lost.proof())
	}
	if c.x().Generation != 2 {
		t.Errorf("two seconds have led to generation %d", c.x().Generation)
	}
}

// undoQuickPhase restores a backup from before a shorter period, in which each site saw so many generations more than the one before.
// All the sites connect whenever refused is called, which counts those that must wait.
func undoQuickPhase(t *testing.T, steps ...int) (c *cluster, refused func() int) {
	lost := newCluster(t, wire.Level2)
	lost.must("x", changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Hour)}))
	backup := lost.backup()
	lost.must("x", changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Second)}))
	var proofs []wire.Seen
	for _, step := range steps {
		lost.pass(step)
		proofs = append(proofs, lost.proof())
	}
	c = lost.restore(backup, nil)
	return c, func() (sites int) {
		for id, proof := range proofs {
			c.show(c.x().Sites[id].Name, proof)
		}
		for id, proof := range proofs {
			if site, _ := c.state.Principal(c.x().Sites[id].TokenHash); c.state.CheckBacked(site, proof) != nil {
				sites++
			}
		}
		return sites
	}
}

func TestNoSiteWaitsOnceAllHaveShownTheirProofs(t *testing.T) {
	if _, refused := undoQuickPhase(t, 10, 10, 10); refused() > 0 {
		t.Errorf("%d of the sites must wait", refused())
	}
}

func TestOneSiteCanAtMostDoubleTheGenerationsThatOthersBack(t *testing.T) {
	c, refused := undoQuickPhase(t, 10, 0, 0)
	refused()
	forger := newCluster(t, wire.Level2) // which has the same key
	for range 60 {
		forger.pass(1)
		c.show("site-2", forger.proof())
	}
	if c.x().Generation != 21 {
		t.Errorf("ten generations were undone, and the forger has led to generation %d", c.x().Generation)
	}
}

func TestSitesThatAwaitBackingAreCountedUntilThePeriodIsRepeated(t *testing.T) {
	c, refused := undoQuickPhase(t, 0, 0, 30)
	want := refused()
	if sites, highest := c.x().AwaitingBacking(); sites != want || highest != 31 {
		t.Errorf("%d sites are refused, and %d are said to wait for generation %d", want, sites, highest)
	}
	for _, period := range []time.Duration{time.Second, time.Hour} {
		c.must("x", changing(wire.ExchangeChange{GenerationPeriod: wire.Duration(period)}))
	}
	if sites, _ := c.x().AwaitingBacking(); sites != 0 || refused() != 0 || c.x().Generation != 31 {
		t.Errorf("%d sites are refused in generation %d, and %d are said to wait", refused(), c.x().Generation, sites)
	}
}

func TestScoresOnAReplacedSetOutlastARestore(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	site, _ := lost.state.Principal(wire.HashToken("site-0"))
	request := exchange.ScoreRequest{By: site, ValidationSerial: 1, Revision: 1, Generation: 1}
	lost.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{9, 9}, Offset: []int8{1, -7}, Losses: []uint32{500, 500}}})
	replacing := exchange.AdminOp{Validation: &wire.ValidationSet{Name: "spring", Labels: []byte{0, 1, 1, 0}}}
	lost.must("x", replacing)
	c := lost.restore(backup, lost.list())
	c.must("x", replacing)
	got, want := c.x().Weigh(0, 1), lost.x().Weigh(0, 1)
	if calibration := c.x().Calibration(got.Calibration); calibration == nil || calibration.Offset[1] != -7 || !slices.Equal(got.Quality, want.Quality) {
		t.Errorf("the model is weighed as %+v, and was as %+v", got, want)
	}
}

func TestAWithdrawalFromBeforeTheUpgradeIsRepeatedThoughItsSlotsAreReplaced(t *testing.T) {
	lost := newCluster(t, wire.Level1)
	lost.send("site-0", 0, 1, 1, "")
	before := lost.backup()
	lost.amend("site-0", withdrawal, admission)
	lost.send("site-0", 0, 2, 1, "")
	after := lost.backup()
	lost.raise(wire.Level2)
	if bad, good := lost.restore(before, lost.list()).x().Sites[0].Live, lost.restore(after, lost.list()).x().Sites[0].Live; bad != 0 || good != 1 {
		t.Errorf("%d withdrawn uploads are live, and %d later ones", bad, good)
	}
}

func TestASecondRestoreRepeatsNoWithdrawalThatTheBackupHas(t *testing.T) {
	lost := newCluster(t, wire.Level1)
	lost.send("site-0", 0, 1, 1, "")
	lost.amend("site-0", withdrawal, admission)
	lost.send("site-0", 1, 2, 1, "")
	backup := lost.backup()
	lost.send("site-0", 0, 2, 1, "")
	lost.raise(wire.Level2)
	first := lost.restore(backup, lost.list())
	if live := first.restore(backup, first.list()).x().Sites[0].Live; live != 1 {
		t.Errorf("%d of the backup's uploads are live", live)
	}
}

func TestNoScoreIsGivenBackWithoutAValidationSet(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.must("y", creating("y"), enrolling(wire.RoleSite, "late", "late"))
	lost.pass(2)
	c := lost.restore(backup, lost.list())
	site, _ := c.state.Principal(wire.HashToken("late"))
	request := exchange.ScoreRequest{By: site, Revision: 1, Generation: 1}
	c.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{9, 9}, Offset: []int8{1, 1}, Losses: []uint32{500, 500}}})
	if scores := c.state.Exchanges[1].Sites[0].Scores; len(scores) > 0 {
		t.Errorf("the site has the scores %+v", scores)
	}
}

func TestAnOverrideKeepsTheEndOfItsLogUnlessThatMayContradictTheList(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	survivor, unchanged := lost.load(lost.backup()), lost.list()
	lost.amend("site-0", erasure)
	lost.pass(5)
	list, undated := lost.list(), lost.list()
	list.LastActAt = noon
	act := func(after time.Duration) exchange.Command {
		return exchange.Command{AdminOp: &exchange.AdminOp{Time: noon.Add(after)}}
	}
	for name, c := range map[string]struct {
		list *wire.Revocations
		tail []exchange.Command
		want bool
	}{
		"only uploads":                    {list, []exchange.Command{{Record: new(exchange.Record)}}, false},
		"the list's last act and a later": {list, []exchange.Command{act(0), act(time.Hour)}, false},
		"all of the list is applied":      {unchanged, []exchange.Command{act(-time.Hour)}, false},
		"another act, by a wrong clock":   {list, []exchange.Command{act(time.Hour)}, true},
		"an act before an undated list":   {undated, []exchange.Command{act(0)}, true},
		"an act after an undated list":    {undated, []exchange.Command{act(0), act(time.Hour)}, false},
	} {
		if got := survivor.state.MayHaveBranched(c.list, c.tail); got != c.want {
			t.Errorf("%s: it is given up: %t", name, got)
		}
	}
}

func TestTheGenerationNeverWraps(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	list := lost.list()
	list.Exchanges[0].Record = bytes.Replace(list.Exchanges[0].Record, []byte(`"Generation": 1,`), []byte(`"Generation": 4294967294,`), 1)
	c := lost.restore(lost.backup(), list)
	c.pass(3)
	if c.x().Generation != math.MaxUint32 {
		t.Errorf("it is %d", c.x().Generation)
	}
}

func TestAnExchangesKeyDoesNotFollowFromTheAdministratorsToken(t *testing.T) {
	var keys [2]wire.Digest
	for i := range keys {
		h := newHarness(t)
		h.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level2}})
		h.nonce = uint64(i)
		h.apply(h.adminOp("", creating("x")))
		keys[i] = h.state.Exchanges[0].Key
	}
	if keys[0] == keys[1] {
		t.Error("the same token, name, clock and number of acts give the same key")
	}
}

func TestTheScoresOfUndoneGenerationsAreGivenBack(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.pass(3)
	for _, list := range []*wire.Revocations{nil, lost.list()} {
		c := lost.restore(backup, list)
		c.show("site-0", lost.proof())
		site, _ := c.state.Principal(wire.HashToken("site-0"))
		var revision uint64
		scored := func(generation uint32, models int) (count int) {
			for range models {
				revision++
				request := exchange.ScoreRequest{By: site, ValidationSerial: 1, Revision: revision, Generation: generation}
				c.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{9, 9}, Offset: []int8{1, 1}, Losses: []uint32{500, 500}}})
				if wording.SiteStatusOf(c.x(), 0, revision).ScoredRevision == revision {
					count++
				}
			}
			return count
		}
		// Generation 1 is stale by now, but an upload of generation 3 may have inherited its score.
		if stale, undone, present := scored(1, 2), scored(3, 7), scored(4, 9); stale != 2 || undone != 7 || present != 3 || scored(1, 1)+scored(3, 1) > 0 {
			t.Errorf("%d stale models were scored, %d of undone generations, and %d of the present one, or there is no limit", stale, undone, present)
		}
	}
}

func TestUsersOutlastASecondRestoreUnlessTheyAreRevoked(t *testing.T) {
	for _, withList := range []bool{false, true} {
		c := newCluster(t, wire.Level2)
		for _, name := range []string{"kept", "dismissed"} {
			c.must("", exchange.AdminOp{AddUser: &wire.NewUser{Name: name, Role: wire.RoleBackup, TokenHash: wire.HashToken(name)}})
		}
		backup := c.backup()
		c = c.restore(backup, nil)
		c.must("", exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: "dismissed", UserChange: wire.UserChange{Revoke: true}}})
		if withList {
			c = c.restore(backup, c.list())
		} else {
			c = c.restore(c.backup(), nil)
		}
		if users := c.state.DescribeUsers(noon)[1:]; len(users) != 1 || users[0].Name != "kept" || users[0].State != wire.UserNeedsToken {
			t.Errorf("the users are %+v", users)
		}
	}
}

func TestAuditLabelsThatWereRemovedStayRemoved(t *testing.T) {
	loading := exchange.AdminOp{Audit: &wire.AuditChange{Items: []uint64{0, 1}, Labels: []byte{0, 1, 1, 0}}}
	for _, level := range []wire.Level{wire.Level1, wire.Level2} {
		lost := newCluster(t, level)
		lost.must("x", loading)
		wrong := lost.backup()
		lost.must("x", exchange.AdminOp{Audit: &wire.AuditChange{Clear: true}}, loading)
		mended := lost.backup()
		lost.raise(wire.Level2)
		first := lost.restore(wrong, lost.list())
		for _, c := range []*cluster{first, first.restore(wrong, first.list()), lost.override(wrong, lost.list())} {
			if items := c.x().TestedAudit().Items; len(items) > 0 {
				t.Errorf("the labels of %d items are back", len(items))
			}
		}
		first.must("x", loading)
		for _, c := range []*cluster{lost.restore(mended, lost.list()), first.restore(first.backup(), first.list())} {
			if len(c.x().TestedAudit().Items) != 2 {
				t.Error("the labels from after the removal are gone")
			}
		}
	}
}

func TestAnExchangeThatIsBroughtBackLacksTheAuditLabelsThatWereRemoved(t *testing.T) {
	loading := exchange.AdminOp{Audit: &wire.AuditChange{Items: []uint64{0, 1}, Labels: []byte{0, 1, 1, 0}}}
	lost := newCluster(t, wire.Level2)
	lost.must("x", loading)
	wrong := lost.backup()
	lost.must("x", exchange.AdminOp{Audit: &wire.AuditChange{Clear: true}}, loading)
	mended := lost.backup()
	lost.must("x", deleting)
	itemsAfterARestore := func(b backupOf) int {
		list := lost.list()
		list.Deleted = nil
		return len(lost.restore(b, list).x().TestedAudit().Items)
	}
	if removed, later := itemsAfterARestore(wrong), itemsAfterARestore(mended); removed != 0 || later != 2 {
		t.Errorf("%d items have the labels that were removed, and %d the later ones", removed, later)
	}

	lost.create("x")
	lost.must("x", loading)
	if namesake := lost.restore(lost.backup(), lost.list()).state.Exchanges[1]; len(namesake.TestedAudit().Items) != 2 {
		t.Error("the removal has reached a later exchange of the name")
	}
}

func TestOnlyCorrectionsAreCarriedFromAListThatTheStateIsPast(t *testing.T) {
	c := newCluster(t, wire.Level2)
	c.amend("site-0", withdrawal, revocation)
	list := c.list()
	c.amend("site-0", admission, wire.Amendment{TokenHash: wire.HashToken("new")})
	carried := func(c *cluster) []string {
		_, words, err := c.state.CarryCorrections(list)
		if err != nil {
			t.Fatal(err)
		}
		return words
	}
	if words := carried(c); words != nil {
		t.Errorf("acts that have been undone pass for corrections: %q", words)
	}
	list.Exchanges[0].Members[1].Withdrawn = true
	if words := carried(c); !slices.Equal(words, []string{"site site-1 of x is withdrawn"}) {
		t.Errorf("the corrections are %q", words)
	}
	if words := carried(c.override(c.backup(), nil)); words != nil {
		t.Errorf("a list of an earlier incarnation gives %q", words)
	}
	c.must("x", deleting)
	c.create("x")
	if words := carried(c); words != nil {
		t.Errorf("a later exchange of the name gets %q", words)
	}
}

func TestAnOverrideThatIsPastItsListEndsAUserWhoIsRevokedInIt(t *testing.T) {
	for _, hasAppliedTheLaterAct := range []bool{false, true} {
		c := newCluster(t, wire.Level2)
		for _, name := range []string{"dismissed", "deputy"} {
			c.must("", exchange.AdminOp{AddUser: &wire.NewUser{Name: name, Role: wire.RoleAdmin, TokenHash: wire.HashToken(name)}})
		}
		list := c.list()
		list.Users[0].Revoked = true
		c.amend("site-0", withdrawal)
		if hasAppliedTheLaterAct {
			if list, _, _ = c.state.CarryCorrections(list); list == nil {
				t.Fatal("the correction is not carried")
			}
		}
		genesis := &exchange.Genesis{AdminTokenHash: c.state.Admin.TokenHash, Incarnation: 9}
		genesis.Apply(list)
		c.apply(exchange.Command{Genesis: genesis})
		c.reload()
		if c.works("dismissed") || !c.works("deputy") {
			t.Errorf("the revoked token works: %t, and the other: %t", c.works("dismissed"), c.works("deputy"))
		}
	}
}
