package fsm

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// A node whose state hash differs stops for good, so nothing that the rules use may be lost by saving and loading.
// One machine here only applies. The other also saves, reloads and takes snapshots, through the real store.
func TestSavingAndLoadingChangeNoOutcomeAndNoHash(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const seeds, commandsPerSeed = 12, 1500
	met := map[string]bool{}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			steady, restless := newRigInMemory(t), newRigInMemory(t)
			script, probes := &randomScript{random: random}, rand.New(rand.NewPCG(seed, 1))
			for range commandsPerSeed {
				command := script.next(steady.state)
				if diff := cmp.Diff(steady.apply(command), restless.apply(command)); diff != "" {
					t.Fatalf("the outcomes of entry %d differ:\n%s", steady.index, diff)
				}
				requireSameState(t, steady, restless)
				if probes.IntN(6) == 0 {
					searchSomething(t, restless, probes)
				}
				noteWhatWasMet(steady.state, met)
				switch random.IntN(60) {
				case 0, 1, 2, 3, 4, 5:
					restless.save()
				case 6, 7:
					restless.save()
					must(0, restless.load())
				case 8:
					restless.restoreOwnSnapshot()
				}
			}
		})
	}
	for _, situation := range []string{
		"a loss", "crowding", "a forgotten era", "a full quota",
		"a dropped calibration", "a frozen score", "kept predictions", "a finding", "a trend",
	} {
		if !met[situation] {
			t.Errorf("the random commands never led to %s", situation)
		}
	}
}

func newRigInMemory(t *testing.T) *rig {
	disk, log := vfs.NewMem(), slog.New(slog.DiscardHandler)
	r := &rig{members: alone(), payloads: payload.NewFileless().Store}
	store := must(state.Open(disk, "state", log))
	t.Cleanup(func() { store.Close() })
	r.Machine = must(New("a", store, r.payloads))
	return r
}

func (r *rig) restoreOwnSnapshot() {
	_, rows, err := r.Snapshot()
	must(0, err)
	defer rows.Close()
	must(r.Restore(rows))
}

func requireSameState(t *testing.T, a, b *rig) {
	t.Helper()
	if a.state.Hashes.State != b.state.Hashes.State {
		t.Fatalf("the hashes differ at entry %d", a.index)
	}
	if a.state.Checksum() != b.state.Checksum() || a.state.CheckIntact() != nil || b.state.CheckIntact() != nil {
		t.Fatalf("the checksums differ, or a seal is broken, at entry %d", a.index)
	}
	// The stores have no payloads, so each that is in use counts as missing.
	if a.payloads.Stats().Missing != b.payloads.Stats().Missing {
		t.Fatalf("other payloads are in use at entry %d", a.index)
	}
	for i, e := range a.state.Exchanges {
		// The reference loss and the pools are not saved or hashed, so a difference would show only in a later receipt.
		if diff := cmp.Diff(e.Scorecards(), b.state.Exchanges[i].Scorecards()); diff != "" {
			t.Fatalf("the scorecards differ at entry %d:\n%s", a.index, diff)
		}
		requireCalibrationsOfLiveReceipts(t, b.state.Exchanges[i])
		for id, site := range e.Sites {
			other := b.state.Exchanges[i].Sites[id]
			if site.Usage != other.Usage || site.Activity != other.Activity {
				t.Fatalf("at entry %d a site is %+v and %+v", a.index, site, other)
			}
		}
	}
}

// searchSomething requires that an intact archive is never taken for one that has lost a row.
func searchSomething(t *testing.T, r *rig, random *rand.Rand) {
	t.Helper()
	for _, e := range r.state.Exchanges {
		trail, ok := e.Trail(random.Uint32N(scriptShards), random.Uint32N(scriptSites))
		if !ok {
			continue
		}
		_, byRevision := trail.AtRevision(r.Archive(), trail.Revision-min(trail.Revision, random.Uint64N(30)))
		_, byVersion := trail.AtVersion(r.Archive(), trail.Version-min(trail.Version, random.Uint64N(30)))
		for _, err := range []error{byRevision, byVersion} {
			if err != nil && !wire.IsRefusal(err, wire.TooOld) {
				t.Fatalf("at entry %d a search gives %v", r.index, err)
			}
		}
	}
}

func requireCalibrationsOfLiveReceipts(t *testing.T, e *exchange.Exchange) {
	t.Helper()
	for shard := range e.Shards {
		for receipt := range e.LiveRows(shard) {
			if receipt.Calibration != wire.Identity && e.Calibration(receipt.Calibration) == nil {
				t.Fatalf("calibration %d has been dropped, and shard %d lists it", receipt.Calibration, shard)
			}
		}
	}
}

func noteWhatWasMet(s *exchange.State, met map[string]bool) {
	note := func(situation string, holds bool) { met[situation] = met[situation] || holds }
	note("a loss", s.LostReceipts > 0)
	for _, e := range s.Exchanges {
		note("crowding", e.CrowdedFor >= 3)
		note("a forgotten era", e.FirstBucket > 0)
		note("a full quota", len(e.Totals().NearQuota) > 0)
		const idsPerIncarnation = 1 << 22
		note("a dropped calibration", int(e.LastCalibration%idsPerIncarnation) > e.KeptCalibrations())
		note("a trend", len(e.Trend.Points) > 1)
		note("kept predictions", len(e.Scorecards()) > 0)
		for _, site := range e.Sites {
			note("a finding", site.Findings != exchange.Findings{})
			note("a frozen score", len(site.Scores) > 0 && len(site.Scores[0].FrozenWeights) > 0)
		}
	}
}

// randomScript makes commands of every kind, for two small exchanges whose clocks run fast.
type randomScript struct {
	random *rand.Rand
	made   uint64
	level  wire.Level
}

const scriptExchanges, scriptSites, scriptShards = 2, 5, 4

// scriptHospitals is just enough to set the reference loss alone, so that acting against one or two brings the clinics in.
const scriptHospitals = 3

func (rs *randomScript) next(s *exchange.State) exchange.Command {
	rs.made++
	switch {
	case s.Admin.Name == "" || rs.random.IntN(500) == 0:
		return exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: s.Incarnation + 1, Level: rs.level}}
	case len(s.Existing()) < scriptExchanges:
		return rs.adminOp(s, exchange.AdminOp{Create: rs.newExchange(len(s.Exchanges))})
	}
	e := s.Existing()[rs.random.IntN(scriptExchanges)]
	if len(e.Sites) < scriptSites {
		name := fmt.Sprint(e.Name, "-", len(e.Sites))
		enrolment := wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)}
		if len(e.Sites) < scriptHospitals {
			enrolment.Kind = wire.Hospital
		}
		enrol := &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{enrolment}}
		return rs.adminOp(s, exchange.AdminOp{Exchange: e.Name, Enrol: enrol})
	}
	site, _ := s.Principal(e.Sites[rs.random.IntN(scriptSites)].TokenHash)
	revision := rs.made/8 + rs.random.Uint64N(3)
	generation := e.Generation - min(e.Generation-1, rs.random.Uint32N(3))
	switch roll := rs.random.IntN(110); {
	case roll < 25:
		return exchange.Command{Tick: &exchange.Tick{FromMs: s.ClockMs, StepMs: rs.random.Uint64N(exchange.MaxStepMs)}}
	case roll < 35:
		return exchange.Command{RecordTurnedAway: &exchange.RecordTurnedAway{By: site, Generation: e.Generation}}
	case roll < 38:
		return exchange.Command{OpenInquiry: &exchange.OpenInquiry{Epoch: 1, By: fmt.Sprint(roll), Payloads: rs.digests()}}
	case roll < 41:
		return exchange.Command{DeclareLost: &exchange.DeclareLost{Epoch: 1, Inquiry: s.LastInquiry, Payloads: rs.digests()}}
	case roll < 45:
		amendment := wire.Amendment{Withdraw: new(roll == 41), Erase: roll == 41 && revision%2 == 0, QuotaBytes: new(rs.random.Uint64N(3) * 2000)}
		return rs.adminOp(s, exchange.AdminOp{Exchange: e.Name, Amend: &exchange.Amend{Role: wire.RoleSite, Name: site.Name, Amendment: amendment}})
	case roll < 55:
		request := exchange.ScoreRequest{By: site, ValidationSerial: e.Validation.Serial, Revision: revision, Generation: generation, Digest: rs.digest()}
		return exchange.Command{RecordScore: &exchange.RecordScore{
			Declined:     e.Sites[site.ID].Declined,
			ScoreRequest: request, Scale: []uint8{uint8(14 + rs.random.IntN(4))}, Offset: []int8{int8(rs.random.IntN(3))},
			Losses: []uint32{800 + rs.random.Uint32N(200)}, Blind: make([]uint16, roll%2),
			Predictions: &prediction.Predictions{
				Revision: revision, Positives: []byte{1}, Values: []byte{byte(roll), byte(rs.made)}, AUROCs: rs.aurocs(),
			},
		}}
	case roll < 58:
		models := wire.Models{Models: []wire.Model{{ID: rs.random.Uint64N(50), Revision: revision, Generation: generation}}}
		return exchange.Command{RegisterModels: &exchange.RegisterModels{By: site, Models: models}}
	case roll < 59:
		set := &wire.ValidationSet{Name: fmt.Sprint("set", rs.random.IntN(3)), Labels: []byte{1, 0}}
		return rs.adminOp(s, exchange.AdminOp{Exchange: e.Name, Validation: set})
	case roll < 61:
		amendment := wire.Amendment{PositivesCap: new([]uint32{0, 8, 64, 64}[rs.random.IntN(4)])}
		return rs.adminOp(s, exchange.AdminOp{Exchange: e.Name, Amend: &exchange.Amend{Role: wire.RoleSite, Name: site.Name, Amendment: amendment}})
	case roll < 68:
		return exchange.Command{RecordQuality: rs.report(e, site.ID)}
	}
	upload := exchange.Upload{
		Exchange: e.ID, Site: site.ID, Serial: site.Serial, Shard: rs.random.Uint32N(scriptShards),
		Revision: revision, Generation: generation, Digest: rs.digest(), Positives: []byte{1},
	}
	return exchange.Command{Record: &exchange.Record{StampMs: s.ClockMs, Epoch: 1, Holders: []uint64{1}, Uploads: []exchange.Upload{upload}}}
}

// report is now and then out of date.
func (rs *randomScript) report(e *exchange.Exchange, site uint32) *exchange.RecordQuality {
	var findings exchange.Findings
	if rs.random.IntN(2) == 0 {
		findings.Fault = exchange.Fault{Kind: wire.WarnDisagrees, Shard: rs.random.Uint32N(scriptShards), Thousandths: rs.random.Uint32N(3000)}
	}
	if rs.random.IntN(2) == 0 {
		findings.Skill = wire.WarnNoSkill
	}
	return &exchange.RecordQuality{
		Exchange: e.ID, After: e.QualityRecords - rs.random.Uint64N(4)/3,
		Figures:   &exchange.Figures{Generation: e.Generation, Consensus: rs.aurocs(), Best: rs.aurocs()},
		BestSites: []uint32{site, site},
		Sites:     []exchange.SiteFindings{{Site: site, Findings: findings}},
	}
}

func (rs *randomScript) aurocs() []prediction.AUROC {
	return []prediction.AUROC{prediction.AUROC(rs.random.IntN(prediction.PerfectAUROC))}
}

func (rs *randomScript) newExchange(number int) *wire.NewExchange {
	settings := wire.Settings{
		Name: fmt.Sprint("x", number), Classes: []string{"a"}, Shards: scriptShards, ItemsPerShard: 1,
		StalenessBound:   new(rs.random.Uint32N(4)),
		GenerationPeriod: wire.Duration(2 * time.Second),
		PayloadRetention: wire.Duration(time.Duration(1+rs.random.IntN(5000)) * time.Millisecond),
		ReceiptRetention: wire.Duration(12 * time.Second),
	}
	return &wire.NewExchange{Settings: settings, ValidationLabels: []byte{0, 1}}
}

func (rs *randomScript) adminOp(s *exchange.State, a exchange.AdminOp) exchange.Command {
	a.By, _ = s.Principal(wire.HashToken("admin"))
	a.AdminOpID = exchange.AdminOpID{StampMs: s.ClockMs, Nonce: rs.made}
	return exchange.Command{AdminOp: &a}
}

// digest is one of so few that receipts of different sites, shards and exchanges often share a payload.
func (rs *randomScript) digest() wire.Digest { return wire.HashToken(fmt.Sprint(rs.random.IntN(20))) }

func (rs *randomScript) digests() []wire.Digest {
	digests := make([]wire.Digest, 8)
	for i := range digests {
		digests[i] = rs.digest()
	}
	return digests
}
