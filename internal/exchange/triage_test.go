package exchange

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

func TestTriageScores(t *testing.T) {
	s := newFlipScript().State
	e := s.Exchanges[0]
	site := e.Sites[0]
	command := func(digest byte, aurocs ...AUROC) Command {
		by := Principal{Role: wire.RoleSite, Serial: site.Serial}
		encoded := Command{RecordTriage: &RecordTriage{
			By: by, After: site.Triage.Serial, ValidationSerial: e.Validation.Serial, Digest: wire.Digest{digest}, AUROCs: aurocs,
		}}.Encode()
		decoded, err := Decode(encoded)
		if err != nil {
			t.Fatal(err)
		}
		return decoded
	}
	expect := func(what string, aurocs, best []AUROC) {
		t.Helper()
		if !slices.Equal(site.Triage.AUROCs, aurocs) || !slices.Equal(site.Triage.Best, best) {
			t.Fatalf("%s: the score is %+v, want %v and the best %v", what, site.Triage, aurocs, best)
		}
	}
	if refusal := New().Apply(command(1, 9000, prediction.NoAUROC)).Refusal; refusal == nil || refusal.Reason != wire.NeedsUpgrade {
		t.Fatalf("at level 0: %v", refusal)
	}

	ScoresLeft := e.ScoresLeft(0)
	first := command(1, 9000, prediction.NoAUROC)
	s.Apply(first)
	s.Apply(command(1, 9000, prediction.NoAUROC)) // a retry uses no score
	s.Apply(command(2, 7000, 8000))
	s.Apply(first)
	expect("after a late copy", []AUROC{7000, 8000}, []AUROC{9000, 8000})
	if refusal := s.Apply(command(3, 7000)).Refusal; refusal == nil || refusal.Reason != wire.WrongShape {
		t.Fatalf("with too few classes: %v", refusal)
	}
	s.Apply(command(3, prediction.NoAUROC, 8500))
	s.Apply(command(4, 9900, 9900))
	expect("past the limit", []AUROC{prediction.NoAUROC, 8500}, []AUROC{9000, 8500})
	if e.ScoresLeft(0) != ScoresLeft {
		t.Error("the triage scores were taken from the site's others")
	}
	if described := e.DescribeTriage(); len(described) != 1 || *described[0].ValidationAUROC != 0.85 {
		t.Errorf("described %+v", described)
	}
	if refusal := s.CheckIntact(); refusal != nil {
		t.Error(refusal)
	}
}

func TestAStudentIsScoredUnderASitesLimits(t *testing.T) {
	s := newFlipScript().State
	e := s.Exchanges[0]
	e.addReader(Account{Name: "pupil", TokenHash: wire.Digest{77}})
	by := Principal{Role: wire.RoleReader, ID: uint32(len(e.Readers) - 1)}
	e.saveReader(by.ID)
	score := func(by Principal, auroc AUROC) {
		s.Apply(Command{RecordTriage: &RecordTriage{
			By: by, After: e.ScoreBefore(&RecordTriage{By: by}).Serial, ValidationSerial: e.Validation.Serial, Digest: wire.Digest{byte(auroc / 100)}, AUROCs: []AUROC{auroc, prediction.NoAUROC},
		}})
	}
	for _, auroc := range []AUROC{6000, 7000, 8000, 9000} {
		score(by, auroc)
	}
	e.Generation++
	e.saveProgress()
	score(by, 8500)
	for i, auroc := range []AUROC{5000, 9000, 6000} {
		e.addSite(Profile{Account: Account{Name: string(rune('p' + i)), TokenHash: wire.Digest{78, byte(i)}}, Kind: wire.Clinic})
		score(Principal{Role: wire.RoleSite, ID: uint32(len(e.Sites) - 1)}, auroc)
	}
	var q wire.Quality
	e.DescribeLearners(&q)
	if len(q.Students) != 1 || q.Students[0].Name != "pupil" || len(e.DescribeTriage()) != 3 || len(q.Learning) != 2 {
		t.Fatalf("described %+v", q)
	}
	if first, last := q.Learning[0], q.Learning[1]; *first.StudentAUROC != 0.8 || first.MedianClinicAUROC != nil || *last.StudentAUROC != 0.85 || *last.MedianClinicAUROC != 0.6 {
		t.Errorf("the figures are %+v", e.learnersUntilNow())
	}
}
