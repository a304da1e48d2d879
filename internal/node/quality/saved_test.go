package quality

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t *testing.T) *state.Store {
	store, err := state.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
	check(t, err)
	t.Cleanup(func() { check(t, store.Close()) })
	return store
}

func TestANodeThatIsSentASnapshotHasTheSameQualityAndHash(t *testing.T) {
	n := newNetwork(t, usualTask())
	store := openStore(t)
	wantTheSame := func(when string) {
		t.Helper()
		check(t, store.Save(n.state.TakeChanges(), state.Position{Index: 1}))
		_, snapshot, err := store.Snapshot()
		check(t, err)
		restored, _, err := openStore(t).Restore(snapshot)
		check(t, err)
		e, other := n.exchange(), restored.Exchanges[0]
		if diff := cmp.Diff(wording.Quality(e), wording.Quality(other)); diff != "" {
			t.Errorf("%s, the quality is -original +restored:\n%s", when, diff)
		}
		for site := range uint32(len(e.Sites)) {
			if !slices.Equal(e.RecentShards(site), other.RecentShards(site)) {
				t.Errorf("%s, site %d has the recent shards %v, and %v once restored", when, site, e.RecentShards(site), other.RecentShards(site))
			}
		}
		for range 10 { // more than a whole pass of the hash
			step := exchange.Command{Tick: &exchange.Tick{FromMs: n.state.ClockMs, StepMs: 1}}
			n.state.Apply(step)
			restored.Apply(step)
		}
		if n.state.Hashes.State != restored.Hashes.State {
			t.Errorf("%s, the hashes differ", when)
		}
	}
	n.publishHonest(4, 2)
	n.wait(promised)
	n.nextGeneration()
	n.publish("clinic", n.KnowsLabels(qualitytest.Inverted(n.Honest(50, 1))))
	n.want(warnings{"clinic": {wire.WarnDisagrees, wire.WarnTooGood}})
	wantTheSame("with a liar")
	n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "c0", Amendment: wire.Amendment{Withdraw: new(true)}}})
	wantTheSame("after a withdrawal")
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "other", Labels: n.Labels()}})
	wantTheSame("with another validation set")
}

// A node with a full disk still takes scores, and what they write takes the space that expiry frees for uploads.
func TestAScoreSavesOnlyOneSampleOfEarlierPredictions(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	n := newNetwork(t, usualTask())
	store := openStore(t)
	n.publishHonest(3, 1)
	var first int
	for round := range 2*exchange.KeptEarlier + 4 {
		n.nextGeneration()
		n.publish("c0", n.Honest(uint64(50+round), 1))
		if round == exchange.KeptEarlier+2 {
			n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "other", Labels: n.Labels()}})
		}
		changes := n.state.TakeChanges()
		if round > 0 && len(changes.Samples) > 1 {
			t.Fatalf("round %d saves %d samples", round, len(changes.Samples))
		}
		for _, r := range changes.Predictions {
			if r.Value == nil {
				continue
			}
			if size := len(r.Value.Append(nil)); first == 0 {
				first = size
			} else if size > 2*first {
				t.Fatalf("round %d saves %d bytes of predictions, and the first saved %d", round, size, first)
			}
		}
		check(t, store.Save(changes, state.Position{Index: 1}))
		_, snapshot, err := store.Snapshot()
		check(t, err)
		restored, _, err := openStore(t).Restore(snapshot)
		check(t, err)
		if diff := cmp.Diff(n.exchange().Scorecards(), restored.Exchanges[0].Scorecards()); diff != "" {
			t.Fatalf("in round %d the predictions are -original +restored:\n%s", round, diff)
		}
	}
}

func TestPredictionsAreSavedOnlyWhenTheyChange(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(3, 0)
	if saved := len(n.state.TakeChanges().Predictions); saved != 3 {
		t.Errorf("three scores saved %d rows of predictions", saved)
	}
	n.wait(promised)
	n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "h0", Amendment: wire.Amendment{PositivesCap: new(uint32(2))}}})
	if changes := n.state.TakeChanges(); len(changes.Sites) == 0 || len(changes.Predictions) > 0 {
		t.Errorf("%d changed profiles saved %d rows of predictions", len(changes.Sites), len(changes.Predictions))
	}
}

func TestALateOrRepeatedReportUndoesNothing(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(1, 0)
	accusation := &exchange.RecordQuality{Sites: []exchange.SiteFindings{{Findings: exchange.Findings{Skill: wire.WarnNoSkill}}}}
	n.apply(exchange.Command{RecordQuality: accusation})
	n.want(warnings{})
	if refusal := n.state.RecordQuality(accusation); refusal == nil || len(n.warnings()) > 0 {
		t.Errorf("the repeat was answered with %v, and left the warnings %v", refusal, n.warnings())
	}
}

func TestTheTrendIsBoundedAndKeepsItsBeginningAndItsRecentPast(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	n := newNetwork(t, usualTask())
	n.publishHonest(1, 0)
	const generations = 20_000 // over a year, at 30 minutes each
	aurocs := make([]prediction.AUROC, n.Classes)
	for generation := range uint32(generations) {
		report := &exchange.RecordQuality{
			After:     n.exchange().QualityRecords,
			Figures:   &exchange.Figures{Generation: generation + 1, Consensus: aurocs, Best: aurocs},
			BestSites: make([]uint32, n.Classes+1),
		}
		if refusal := n.state.RecordQuality(report); refusal != nil {
			t.Fatal(refusal)
		}
		n.state.TakeChanges()
	}
	points := n.exchange().Trend.Points
	if len(points) != 256 || points[0].Generation != 1 {
		t.Fatalf("the trend has %d points, from generation %d", len(points), points[0].Generation)
	}
	for i, point := range points[1:] {
		gap, age := point.Generation-points[i].Generation, generations-points[i].Generation
		if gap > 1+age/10 {
			t.Errorf("there are no points for %d generations, %d generations ago", gap, age)
		}
	}
}

// Only a cut between two items cannot be told from a smaller sample. The checksums of the files are there for that.
func TestASampleThatIsCutShortIsRefused(t *testing.T) {
	const classes = 3
	sample := prediction.EarlierPredictions{Row: 1, Revision: 300, Calibration: 1 << 40, Positives: []byte{1, 0, 2}, Values: []byte{1, 2, 3, 4, 5, 6}}
	sample.Bounds = prediction.Bounds{Items: 2000, Lowest: []byte{0, 2, 4}, Highest: []byte{3, 5, 7}}
	encoded := sample.Append(nil)
	for length := range len(encoded) {
		p := &prediction.Predictions{Positives: make([]byte, classes)}
		if err := p.LoadEarlier(encoded[:length], exchange.KeptEarlier); length != len(encoded)-classes && (err == nil || len(p.Earlier) > 0) {
			t.Errorf("the first %d bytes of %d were taken for a sample", length, len(encoded))
		}
	}
	p := &prediction.Predictions{Positives: make([]byte, classes)}
	check(t, p.LoadEarlier(encoded, exchange.KeptEarlier))
	if diff := cmp.Diff([]prediction.EarlierPredictions{sample}, p.Earlier); diff != "" {
		t.Error(diff)
	}
}

func TestPredictionsThatAreCutShortAreRefused(t *testing.T) {
	p := &prediction.Predictions{Revision: 300, Positives: []byte{1, 0}, AUROCs: []prediction.AUROC{7000, prediction.NoAUROC}, ShiftThousandths: 1200, Values: []byte{1, 2}}
	encoded := exchange.Command{RecordScore: &exchange.RecordScore{Predictions: p}}.Encode()
	decoded, err := exchange.Decode(encoded)
	check(t, err)
	if diff := cmp.Diff(p, decoded.RecordScore.Predictions); diff != "" {
		t.Error(diff)
	}
	for length := range len(encoded) - len(p.Values) { // the rules check how many values there are
		if _, err := exchange.Decode(encoded[:length]); err == nil {
			t.Errorf("the first %d bytes were taken for a command", length)
		}
	}
}
