package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// TriageScore is how a model that is used on patients did on the validation set. It is for the operator alone,
// and gives no voice, weight or calibration. Its count also bounds how often a site is told which of its heads is best.
type TriageScore struct {
	// Serial counts the site's triage scores.
	Serial           uint32
	ValidationSerial uint32
	// Digest is that of the predictions, and tells a retry.
	Digest wire.Digest
	// Count is how many were recorded in the generation ScoredIn.
	ScoredIn, Count uint32
	// AUROCs has one for each class. Best has the highest of each that the site has had on this validation set.
	AUROCs, Best []AUROC
}

// RecordTriage is the command that records the TriageScore of a site or a reader. It needs level 1.
type RecordTriage struct {
	By Principal
	// After is the Serial of the score that this one replaces. The command is void after any other, and so is a second copy.
	After            uint32
	ValidationSerial uint32
	Digest           wire.Digest
	AUROCs           []AUROC
	// IsAlone is for a site's Profile.Alone, and needs level 3.
	IsAlone bool `json:",omitempty"`
}

// CheckTriage says whether a site's triage score is already that of these predictions and, if not, whether one may be
// recorded now. A site has as many in a generation as it has scores for the models that it uploads.
func (s *State) CheckTriage(c *RecordTriage) (recorded, wanted bool, refusal *wire.Refusal) {
	if refusal := s.Require(wire.Level1, "scoring a triage model"); refusal != nil {
		return false, false, refusal
	}
	if refusal := s.Require(wire.Level3, "scoring what a site learns alone"); refusal != nil && c.IsAlone {
		return false, false, refusal
	}
	if refusal := s.Recognise(c.By); refusal != nil {
		return false, false, refusal
	}
	e := s.Exchanges[c.By.Exchange]
	if c.ValidationSerial != e.TestedValidation().Serial {
		return false, false, wire.Refuse(wire.WrongValidationSet, "the validation set of exchange %s has just been replaced by %q", e.Name, e.Validation.Name)
	}
	if c.By.Role == wire.RoleReader && len(e.otherStudents(c.By.ID)) >= maxStudents {
		return false, false, wire.Refuse(wire.TooLarge, "exchange %s already has %d scored students; revoke one", e.Name, maxStudents).With("limit", maxStudents)
	}
	last := e.ScoreBefore(c)
	if last.ValidationSerial == c.ValidationSerial && last.Digest == c.Digest {
		return true, false, nil
	}
	return false, last.ScoredIn != e.Generation || last.Count < ScoresPerGeneration, nil
}

func (s *State) recordTriage(c *RecordTriage) *wire.Refusal {
	_, wanted, refusal := s.CheckTriage(c)
	if !wanted {
		return refusal
	}
	e := s.Exchanges[c.By.Exchange]
	last := e.ScoreBefore(c)
	if c.After != last.Serial {
		return nil
	}
	if len(c.AUROCs) != len(e.Classes) && !e.onceHadClasses(len(c.AUROCs)) {
		return wire.Refuse(wire.WrongShape, "a triage score needs an AUROC for each of the %d classes", len(e.Classes))
	}
	score := TriageScore{
		Serial: last.Serial + 1, ValidationSerial: c.ValidationSerial, Digest: c.Digest,
		ScoredIn: e.Generation, Count: 1, AUROCs: c.AUROCs, Best: slices.Clone(c.AUROCs),
	}
	score.widen(len(e.Classes))
	if last.ScoredIn == e.Generation {
		score.Count += last.Count
	}
	if last.ValidationSerial == c.ValidationSerial {
		for class, best := range last.Best {
			if best != prediction.NoAUROC && (score.Best[class] == prediction.NoAUROC || best > score.Best[class]) {
				score.Best[class] = best
			}
		}
	}
	if c.By.Role == wire.RoleReader {
		e.setStudentScore(c.By.ID, score)
		e.noteLearners()
		return nil
	}
	if c.IsAlone {
		e.Sites[c.By.ID].Alone = score
		e.saveSite(c.By.ID)
		return nil
	}
	e.Sites[c.By.ID].Triage = score
	e.saveSite(c.By.ID)
	e.noteLearnersOnce()
	return nil
}

// ScoreBefore gives the score that a command would replace. Its site or reader must have been recognised.
func (e *Exchange) ScoreBefore(c *RecordTriage) TriageScore {
	switch {
	case c.By.Role == wire.RoleReader:
		return e.studentScore(c.By.ID)
	case c.IsAlone:
		return e.Sites[c.By.ID].Alone
	}
	return e.Sites[c.By.ID].Triage
}

// gainOver is the mean over the classes that both scores have, or nil if there are none.
func (s *TriageScore) gainOver(other *TriageScore) *float64 {
	var sum, classes int
	for class, auroc := range s.AUROCs {
		if auroc != prediction.NoAUROC && other.AUROCs[class] != prediction.NoAUROC {
			sum += int(auroc) - int(other.AUROCs[class])
			classes++
		}
	}
	if classes == 0 {
		return nil
	}
	return new(float64(sum/classes) / prediction.PerfectAUROC)
}

func (s *TriageScore) describe(name string) wire.TriageQuality {
	return wire.TriageQuality{
		Name: name, Generation: s.ScoredIn, ValidationAUROC: prediction.MeanAUROC(s.AUROCs),
		ClassAUROCs: prediction.Fractions(s.AUROCs), BestClassAUROCs: prediction.Fractions(s.Best),
	}
}

// DescribeTriage gives the triage scores that are from the present validation set, in order of enrolment.
// It has the sites that are withdrawn or revoked too, since patients may still meet their models.
func (e *Exchange) DescribeTriage() []wire.TriageQuality {
	return e.AppendTriage([]wire.TriageQuality{}, AllSites)
}

// AppendTriage is DescribeTriage for a stretch of the sites.
func (e *Exchange) AppendTriage(described []wire.TriageQuality, of Stretch) []wire.TriageQuality {
	serial := e.TestedValidation().Serial
	for id := range e.SitesIn(of) {
		site := e.TestedSite(uint32(id))
		if score := &site.Triage; score.Serial != 0 && score.ValidationSerial == serial {
			t := score.describe(site.Name)
			if site.Alone.ValidationSerial == serial {
				t.AloneClassAUROCs = prediction.Fractions(site.Alone.AUROCs)
				t.GainOverAlone = score.gainOver(&site.Alone)
			}
			described = append(described, t)
		}
	}
	return described
}
