package check

import (
	"slices"
	"testing"
	"time"

	plain "github.com/lanternway/logitx/test/crosscheck/rule"
	"github.com/lanternway/logitx/test/lab/history"
)

func TestPlantedBugsInYieldingAreFound(t *testing.T) {
	// This seed has five clinics, and one hospital whose models are often blind.
	const seed = firstScored + 68
	for _, bug := range []string{
		"", "yields what it can see", "lets a clinic yield", "keeps a quality weight where it yields", "abstains where it yields",
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			c := newClients(seed, bug)
			result := Check(c.run(6000, false))
			if bug == "" && (len(result.Violations) > 0 || c.yielded < 10) || bug != "" && result.Broken[ruleWeights.name] == 0 {
				t.Errorf("%d classes were yielded, and the broken rules are %v", c.yielded, result.Broken)
			}
		})
	}
}

// In a random run there are nearly always five clinics that can have been better, so these limits need cases of their own.
func TestWhenAHospitalCanHaveYielded(t *testing.T) {
	const bound, generation, hospitalLoss = 4, 6, 1000
	scored := func(loss int64) *scoredModel {
		score := fitted{calibration: identityMap(1), losses: []int64{loss}, blind: []bool{true}}
		return &scoredModel{first: &history.Call{Sent: 1}, confirmed: 2, earliest: 2, latest: 2, fit: func() fitted { return score }}
	}
	lapsed, tooLate := scored(hospitalLoss), scored(900)
	lapsed.earliest, lapsed.latest = 1, 1
	tooLate.first.Sent = 31
	for name, c := range map[string]struct {
		hospital, fifthClinic *scoredModel
		want                  bool
	}{
		"the median is 21 below":      {scored(hospitalLoss), scored(979), true},
		"the median is 20 below":      {scored(hospitalLoss), scored(980), false},
		"the hospital has no score":   {lapsed, scored(900), false},
		"a clinic was scored later":   {scored(hospitalLoss), tooLate, false},
		"a clinic's score has lapsed": {scored(1100), lapsed, false},
	} {
		record := &history.Record{}
		record.Sites = []history.Site{{Hospital: true}, {}, {}, {}, {}, {}}
		record.Exchange.StalenessBound = new(uint32(bound))
		for _, at := range []time.Duration{10, 40} {
			read := history.GenerationRead{Call: history.Call{Sent: at, Done: at + 1, Outcome: history.OK}, Generation: generation}
			record.Generations = append(record.Generations, read)
		}
		x := &scores{identity: identityMap(1), models: [][]*scoredModel{
			{c.hospital}, {scored(900)}, {scored(900)}, {scored(990)}, {scored(990)}, {c.fifthClinic},
		}}
		s := &shard{run: &run{Record: record, clock: newGenerations(record, time.Hour), scores: x}}
		u := &upload{first: &history.Call{Sent: 20}, receipt: &history.Attempt{Call: history.Call{Done: 30}}}
		if got := s.mayHaveYielded(u, &history.Listed{}, []byte{hospitalCap}, []byte{oneCase}, []byte{0}); got != c.want {
			t.Errorf("%s: whether it can have yielded is judged %v", name, got)
		}
	}
}

func TestBothCheckersMeasureTheSameLosses(t *testing.T) {
	h := testHeader(firstScored + 68)
	truth, classes := h.ValidationLabels(), len(h.Exchange.Classes)
	for revision := range uint64(40) {
		predictions := h.Predictions(nil, history.Model{Site: uint32(revision) % uint32(len(h.Sites)), Revision: revision})
		got := fit(predictions, truth, h.ValidationShape())
		_, losses, blind := plain.Score(predictions.Positives(classes), predictions.Values(classes), truth)
		same := func(ours int64, theirs int) bool { return int(ours) == plain.ClinicLoss(theirs) }
		if !slices.EqualFunc(got.losses, losses, same) || !slices.Equal(got.blind, blind) {
			t.Errorf("revision %d: the losses are %v and %v, and blindness %v and %v", revision, got.losses, losses, got.blind, blind)
		}
	}
}
