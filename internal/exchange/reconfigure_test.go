package exchange_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/consensus/schedule"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func changing(c wire.ExchangeChange) exchange.AdminOp { return exchange.AdminOp{Change: &c} }

var deleting = exchange.AdminOp{Delete: &struct{}{}}

func newChangeable(t *testing.T) mutable {
	m := newMutable(t)
	m.finalize()
	return m
}

func (m mutable) pass(seconds int) {
	for range seconds {
		m.step(1000)
	}
}

// send uploads to shard 0, with a model of two classes.
func (m mutable) send(site uint32, revision uint64, generation uint32) exchange.Verdict {
	v, _ := m.submit(m.state.ClockMs, exchange.Upload{
		Site: site, Revision: revision, Generation: generation, Digest: digestOf(site, revision), Positives: []byte{1, 1},
	})
	return v
}

func reasonOf(r *wire.Refusal) wire.Reason {
	if r == nil {
		return ""
	}
	return r.Reason
}

func TestChangesThatAreRefused(t *testing.T) {
	m := newMutable(t)
	for _, a := range []exchange.AdminOp{deleting, changing(wire.ExchangeChange{Shards: 4}), changing(wire.ExchangeChange{AddClasses: []string{"c"}})} {
		if refusal := m.state.CheckLevel(&a); reasonOf(refusal) != wire.NeedsUpgrade {
			t.Errorf("at level 0, %+v gets %v", a, refusal)
		}
	}
	m.finalize()
	m.must(exchange.AdminOp{Manifest: new(digestOf("first"))})
	for name, c := range map[string]wire.ExchangeChange{
		"fewer shards":              {Shards: 2},
		"shards that have no items": {Shards: 4},
		"another manifest":          {Shards: 4, Manifest: &wire.ManifestExtension{Digest: digestOf("second"), Extends: digestOf("other")}},
		"a manifest and no shards":  {Manifest: &wire.ManifestExtension{Digest: digestOf("second"), Extends: digestOf("first")}},
		"a class twice":             {AddClasses: []string{"c", "c"}},
		"a class with no name":      {AddClasses: []string{""}},
		"a window past the horizon": {PayloadRetention: wire.Duration(1000 * time.Hour)},
		"a negative period":         {GenerationPeriod: -1},
		"too short a half-life":     {StalenessBound: new(uint32(17)), HalfLife: new(uint32(2))},
	} {
		c.SiteQuotaBytes = 1
		if refusal := m.try(changing(c)); reasonOf(refusal) != wire.Malformed || m.e().AmendedQuotaBytes != 0 {
			t.Errorf("%s: got %v, and a quota of %d", name, refusal, m.e().AmendedQuotaBytes)
		}
	}
}

func TestALowerBoundAppliesAtOnceAndAHigherOneRevivesNothing(t *testing.T) {
	m := newChangeable(t)
	first := m.send(0, 1, 1)
	m.pass(2)
	m.send(1, 1, 3)
	m.must(changing(wire.ExchangeChange{StalenessBound: new(uint32(1))}))
	if v, _ := m.version(m.e(), 0, 0); !slices.Equal(v.Sites, []uint32{1}) {
		t.Errorf("under the lower bound, the newest version lists the sites %v", v.Sites)
	}
	m.must(changing(wire.ExchangeChange{StalenessBound: new(uint32(56))}))
	m.restart()
	m.pass(10)
	if v := m.send(2, 1, 1); reasonOf(v.Refusal) != wire.Stale {
		t.Errorf("what was stale gets %+v", v)
	}
	if v := m.send(2, 2, 2); v.Refusal != nil {
		t.Errorf("what is within the higher bound gets %v", v.Refusal)
	}
	if v := m.send(0, 1, 1); v.Version != first.Version {
		t.Errorf("a retry gets %+v", v)
	}
	if x := m.e().Describe(); x.HalfLifeIn(3, *x.HalfLife) != 4 || x.HalfLifeIn(4, *x.HalfLife) != 7 {
		t.Errorf("the half-life is %d, after %+v", *x.HalfLife, x.HalfLives)
	}
}

func TestNewRetentionTimesHoldForWhatIsStillKept(t *testing.T) {
	m := newChangeable(t)
	set := func(receiptRetention, payloadRetention time.Duration) {
		m.must(changing(wire.ExchangeChange{ReceiptRetention: wire.Duration(receiptRetention), PayloadRetention: wire.Duration(payloadRetention)}))
		m.restart()
	}
	want := func(number uint64, kept string) {
		t.Helper()
		got := "nothing"
		if v, refusal := m.version(m.e(), 0, number); refusal == nil && v.PastPayloadRetention {
			got = "its list"
		} else if refusal == nil {
			got = "its content"
		}
		if inUse := m.uses[digestOf(0, number)] > 0; got != kept || inUse != (kept == "its content") {
			t.Errorf("version %d has %s, not %s; its payload is in use: %t", number, got, kept, inUse)
		}
	}
	set(8*time.Second, time.Second)
	m.send(0, 1, 1)
	m.send(0, 2, 1)
	m.pass(5)
	m.send(0, 3, m.e().Generation)
	set(time.Hour, time.Minute)
	m.pass(40)
	want(1, "its list")
	want(2, "its content")
	set(time.Hour, 10*time.Second)
	m.pass(1)
	want(2, "its list")
	set(20*time.Second, 10*time.Second)
	m.pass(1)
	m.restart() // rows are dropped as the state is saved
	want(1, "nothing")
}

func TestAppendingEndsProtectionAndKeepsPlans(t *testing.T) {
	for name, c := range map[string]wire.ExchangeChange{"a class": {AddClasses: []string{"c"}}, "shards": {Shards: 200}} {
		m := newChangeable(t)
		m.must(auditing(400))
		site, _ := m.state.Principal(wire.HashToken("site-0"))
		plan := schedule.Plan{Capacity: 1, Shards: schedule.NewSet(3, 2), Past: schedule.NewSet(3, 2)}
		m.apply(exchange.Command{SetPlan: &exchange.SetPlan{By: site, Plan: plan.Encode()}})
		wasProtected := m.e().Protected
		m.must(changing(c))
		auditEntries := m.state.AuditEntries
		m.must(changing(c))
		if !wasProtected || m.e().Protected || m.state.AuditEntries != auditEntries {
			t.Errorf("%s: protected %t and then %t; the repeat logged %d acts", name, wasProtected, m.e().Protected, m.state.AuditEntries-auditEntries)
		}
		if kept := schedule.DecodePlan(m.e().Shards, m.e().Sites[0].Plan); kept.Capacity != 1 || !kept.Shards.Has(2) {
			t.Errorf("%s: the plan is %+v", name, kept)
		}
	}
}

func TestNoChangesAreSentSinceAVersionWithFewerClasses(t *testing.T) {
	m := newChangeable(t)
	m.send(0, 1, 1)
	m.must(changing(wire.ExchangeChange{AddClasses: []string{"c"}}))
	m.send(1, 1, 1)
	m.send(2, 1, 1)
	if narrow, wide := m.e().CommonBase(0, 1), m.e().CommonBase(0, 2); narrow != 0 || wide != 2 {
		t.Errorf("the bases are %d and %d", narrow, wide)
	}
	m.restart()
	if narrow := m.e().CommonBase(0, 1); narrow != 0 {
		t.Errorf("after a restart the base is %d", narrow)
	}
}

func (h *harness) revocations() (list wire.Revocations) {
	if err := exchange.ListRevocations(&list, func(read func(*exchange.State) error) error { return read(h.state) }); err != nil {
		h.t.Fatal(err)
	}
	return list
}

// restoredWith restores a backup that was taken before any change.
func restoredWith(t *testing.T, list wire.Revocations) mutable {
	m := newChangeable(t)
	if err := m.state.CheckRevocations(&list); err != nil {
		t.Fatal(err)
	}
	m.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1, Provisional: true}})
	m.state.PlanRevocations(&list)
	m.replica.PlanRevocations(&list)
	m.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: 1, Incarnation: 2}})
	return m
}

func TestARestoreKeepsEveryWidthAndWhatWasStale(t *testing.T) {
	lost := newChangeable(t)
	lost.must(changing(wire.ExchangeChange{AddClasses: []string{"c"}}))
	lost.pass(9)
	lost.must(changing(wire.ExchangeChange{AddClasses: []string{"d"}, StalenessBound: new(uint32(56))}))
	m := restoredWith(t, lost.revocations())
	if x := m.e().Describe(); x.OldestAccepted > x.Generation.Generation || !slices.Equal(x.ClassCounts, []uint32{2, 3}) {
		t.Errorf("the restored exchange is %+v", x)
	}
	m.restart()
	m.pass(12)
	if got, want := m.e().Clock().OldestAccepted, lost.e().Clock().OldestAccepted; got != want || want < 5 {
		t.Errorf("the oldest accepted generation is %d, and was %d", got, want)
	}
}

func TestUndoingADeletionBringsNoEndedAccessBack(t *testing.T) {
	lost := newChangeable(t)
	lost.must(amendingFirstSite(wire.Amendment{Revoke: true, Withdraw: new(true), Erase: true}))
	lost.must(deleting)
	lost.restart()
	list := lost.revocations()
	list.Deleted = nil
	m := restoredWith(t, list)
	if site := m.e().Sites[0]; m.admits("site-0") || !site.Withdrawn || site.ReleasedBeforeS == 0 || m.send(1, 1, 1).Refusal != nil {
		t.Errorf("the ended site is %+v, or another cannot upload", site.Profile)
	}
}

func TestARestoreRepeatsLaterChangesAndDeletions(t *testing.T) {
	restored := func(later ...exchange.AdminOp) mutable {
		lost := newChangeable(t)
		for _, a := range later {
			lost.must(a)
		}
		return restoredWith(t, lost.revocations())
	}
	small := wire.SmallCopy{Manifest: digestOf("small")}
	extension := &wire.ManifestExtension{Digest: digestOf("second"), Extends: digestOf("first")}
	m := restored(exchange.AdminOp{Manifest: &extension.Extends}, changing(wire.ExchangeChange{AddClasses: []string{"c"}, Shards: 5, Manifest: extension, SmallCopy: &small}))
	if x := m.e().Describe(); x.SmallCopy != small || len(x.Classes) != 3 || x.Shards != 5 || x.Manifest != extension.Extends || x.WholeManifest() != extension.Digest {
		t.Errorf("the restored exchange is %+v", x)
	}
	successor := &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"z"}, Shards: 1, ItemsPerShard: 1}}
	m = restored(deleting, exchange.AdminOp{Create: successor})
	if v := m.send(0, 1, 1); reasonOf(v.Refusal) != wire.UnknownExchange || len(m.state.Existing()) > 0 {
		t.Errorf("a site of the deleted exchange gets %+v", v)
	}
}
