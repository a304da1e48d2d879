package exchange

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// rollOut has 14 hospitals and then 620 clinics, with generations of a second and a bound of 2. Each site has a shard of its own.
type rollOut struct {
	flipScript
	t        *testing.T
	revision uint64
}

const rollOutSites = 634

func newRollOut(t *testing.T, level wire.Level) *rollOut {
	r := &rollOut{flipScript: flipScript{State: New()}, t: t}
	r.Apply(Command{Genesis: &Genesis{AdminTokenHash: wire.HashToken("admin"), Level: level}})
	r.adminOp(AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a", "b"}, Shards: rollOutSites, ItemsPerShard: 1, GenerationPeriod: wire.Duration(time.Second), StalenessBound: new(uint32(2)),
	}}})
	for i := range rollOutSites {
		kind := wire.Clinic
		if i < 14 {
			kind = wire.Hospital
		}
		r.enrol(wire.RoleSite, fmt.Sprint("site", i), kind, fmt.Sprint("region", i%14))
	}
	r.wait(1)
	return r
}

func (r *rollOut) x() *Exchange { return r.Exchanges[0] }

// run has the sites with IDs from first up to end upload in each of so many periods, and wants so many generations to pass.
func (r *rollOut) run(first, end uint32, periods int, wantPassed uint32) {
	r.t.Helper()
	before := r.x().Generation
	for range periods {
		r.revision++
		for site := first; site < end; site++ {
			r.upload(site, site, r.revision, r.x().Generation)
		}
		r.wait(1)
	}
	if passed := r.x().Generation - before; passed != wantPassed {
		r.t.Fatalf("with sites %d to %d online for %d periods, %d generations passed; want %d", first, end-1, periods, passed, wantPassed)
	}
}

func (r *rollOut) wantOverdue(words ...string) {
	r.t.Helper()
	o, warnings := r.x().Overdue(r.x().Totals()), strings.Join(Words.Figures(r.x()).Warnings, " ")
	if o.NeedsAttention() != (len(words) > 0) {
		r.t.Fatalf("got %+v", o)
	}
	for _, word := range words {
		if !strings.Contains(o.Why, word) || !strings.Contains(warnings, word) {
			r.t.Errorf("%q is not in both %q and %q", word, o.Why, warnings)
		}
	}
}

func (r *rollOut) setParticipation(percent uint32) *wire.Refusal {
	return r.adminOp(AdminOp{Change: &wire.ExchangeChange{ParticipationPercent: &percent}}).Refusal
}

func TestSitesThatHaveNeverStartedHoldNoGeneration(t *testing.T) {
	r := newRollOut(t, wire.Level3)
	r.run(0, 0, 20, 0)
	if o := r.x().Overdue(r.x().Totals()); o.By != 0 {
		t.Errorf("before any site has started: %+v", o)
	}
	r.run(11, 17, 12, 12)
	r.wantOverdue()
	if refusal := r.upload(11, 0, 100, 1).Verdicts[0].Refusal; refusal == nil || refusal.Reason != wire.Stale {
		t.Errorf("a model of generation 1 got %v", refusal)
	}
	r.run(0, 0, 20, 0)
	r.run(11, 12, 20, 0)
	r.run(11, 13, 20, 0)
	r.wantOverdue("only 2 of the 6 sites", "revoke")
	r.run(11, 14, 1, 1)
}

func TestFinalizingFreesAPilotThatWasHeld(t *testing.T) {
	r := newRollOut(t, wire.Level2)
	r.run(11, 17, 12, 0)
	r.wantOverdue("only 6 of 634 sites", "takes 32", "The 628 sites that have never uploaded", "logitx upgrade finalize")
	if refusal := r.setParticipation(0); refusal == nil || refusal.Reason != wire.NeedsUpgrade {
		t.Errorf("at level 2, a change of the participation got %v", refusal)
	}
	r.Apply(Command{SetLevel: &SetLevel{Level: wire.Level3}})
	r.run(11, 17, 5, 5)
	r.wantOverdue()
}

// Their uploads stay live, since their shards have no others.
func TestSitesThatHaveLeftStopCountingOnceTheyAreStale(t *testing.T) {
	r := newRollOut(t, wire.Level3)
	r.run(14, rollOutSites, 1, 1)
	r.run(14, 54, 1, 1)
	r.run(14, 17, 1, 0)
	r.run(14, 54, 1, 1)
	r.run(14, 17, 3, 3)
	r.run(14, 16, 3, 3)
	r.run(14, 15, 3, 3)
}

func TestAnOutageHoldsTheGenerationUntilTheOperatorActs(t *testing.T) {
	r := newRollOut(t, wire.Level3)
	r.run(0, rollOutSites, 1, 1)
	r.run(0, 0, 100, 0)
	if o := r.x().Overdue(r.x().Totals()); o.By != 99*time.Second || o.NeedsAttention() {
		t.Errorf("in silence: %+v", o)
	}
	r.run(14, 34, 20, 0)
	r.wantOverdue("only 20 of 634 sites", "logitx exchange set x --participation 3")
	if r.setParticipation(101) == nil || r.setParticipation(4) != nil {
		t.Fatal("the participation can be set to 101%, or not to 4%")
	}
	r.run(14, 34, 1, 0)
	r.setParticipation(3)
	r.run(14, 34, 1, 1)
	r.run(14, 15, 20, 0)
}

func TestRevokedAndWithdrawnSitesHoldNoGeneration(t *testing.T) {
	r := newRollOut(t, wire.Level3)
	r.run(14, 18, 1, 1)
	r.run(14, 15, 5, 0)
	r.adminOp(AdminOp{Amend: &Amend{Role: wire.RoleSite, Name: "site15", Amendment: wire.Amendment{Revoke: true}}})
	r.adminOp(AdminOp{Amend: &Amend{Role: wire.RoleSite, Name: "site16", Amendment: wire.Amendment{Withdraw: new(true)}}})
	r.run(14, 15, 5, 5)
}

func TestWithABoundOf0TheLastGenerationsSitesAreWaitedFor(t *testing.T) {
	r := newRollOut(t, wire.Level3)
	r.adminOp(AdminOp{Change: &wire.ExchangeChange{StalenessBound: new(uint32(0))}})
	r.run(14, 114, 1, 1)
	r.run(14, 15, 5, 0)
}

// The sites' last receipts that the backup has are far behind the generation that the exchange returns to.
func TestGenerationsThatARestoreSkipsTakeNoSiteOutOfTheCount(t *testing.T) {
	r := newRollOut(t, wire.Level3)
	r.run(14, rollOutSites, 1, 1)
	r.run(14, 54, 4, 4)
	r.x().returnTo(50)
	r.x().returnTo(100)
	r.x().saveProgress()
	r.run(14, 15, 5, 0)
	r.run(14, 17, 5, 5)
	r.run(14, 16, 1, 1)
}

func TestOneSiteCannotBackItsOwnClaimWhereNobodyHasUploaded(t *testing.T) {
	r := newRollOut(t, wire.Level3)
	for id, want := range []bool{false, false, true} {
		r.x().Sites[id].ClaimedGeneration = 9
		if got := r.x().isBacked(9); got != want {
			t.Errorf("with %d claims, backed is %v", id+1, got)
		}
	}
}

// After a restore the others have no live upload, but each has work that it will send again.
func TestTheFirstSiteThatIsBackAfterARestoreAgesNobodyOut(t *testing.T) {
	for name, restore := range map[string]func(*rollOut){
		"their uploads are lost": func(r *rollOut) {
			gone := map[wire.Digest]bool{}
			r.EachLive(func(row Row) { gone[row.Digest] = true })
			r.lose(gone, time.Time{})
			r.updateMetaChecksum()
		},
		"their uploads are undone": func(r *rollOut) {
			r.x().returnTo(50)
			r.x().saveProgress()
			r.revision++
			for shard := range uint32(8) { // which ends the backup's stale uploads there
				r.upload(0, shard, r.revision, 50)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRollOut(t, wire.Level3)
			r.run(0, 8, 2, 2)
			restore(r)
			r.run(0, 1, 10, 0)
			r.run(0, 8, 2, 2)
		})
	}
}

func TestAGenerationDoesNotWaitForSitesWhoseFixedModelsAreForbidden(t *testing.T) {
	for level, passed := range map[wire.Level]uint32{wire.Level3: 0, wire.Level4: 5} {
		r := newRollOut(t, level)
		r.run(0, 10, 1, 1)
		r.revision++
		for site := uint32(2); site < 10; site++ {
			u := flipUpload(site, site, r.revision, r.x().Generation)
			u.For.Fixed = true
			r.Apply(Command{Record: &Record{StampMs: r.clockMs, Uploads: []Upload{u}}})
		}
		r.wait(1)
		r.adminOp(AdminOp{Change: &wire.ExchangeChange{ForbidFixedModels: new(true)}})
		r.run(0, 2, 5, passed)
	}
}

func TestOneSiteCannotAgeOutThoseWhoseFixedModelsHaveBeenReplaced(t *testing.T) {
	for _, isBannedFirst := range []bool{true, false} {
		r := newRollOut(t, wire.Level4)
		r.revision++
		for site := range uint32(10) {
			u := flipUpload(site, site, r.revision, r.x().Generation)
			u.For.Fixed = true
			r.Apply(Command{Record: &Record{StampMs: r.clockMs, Uploads: []Upload{u}}})
		}
		r.adminOp(AdminOp{Change: &wire.ExchangeChange{ForbidFixedModels: &isBannedFirst}})
		r.run(0, 10, 1, 1)
		r.adminOp(AdminOp{Change: &wire.ExchangeChange{ForbidFixedModels: new(true)}})
		r.run(0, 1, 5, 0)
	}
}
