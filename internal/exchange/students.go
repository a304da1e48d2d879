package exchange

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// maxStudents bounds the trend's row, which holds their scores.
const maxStudents = 64

// StudentScore is the score of a reader's model. It is kept as a site's triage score is, and has no more effect.
type StudentScore struct {
	Reader uint32
	TriageScore
}

// LearnerFigures compares, for one generation, the consensus with those who teach it and learn from it.
// Each is a mean over classes.
type LearnerFigures struct {
	Generation                                     uint32
	Student, Consensus, BestHospital, MedianClinic AUROC
}

// studentScore is empty for a reader that has none.
func (e *Exchange) studentScore(reader uint32) TriageScore {
	for _, student := range e.TestedTrend().Students {
		if student.Reader == reader {
			return student.TriageScore
		}
	}
	return TriageScore{}
}

// students leaves out those that are revoked.
func (e *Exchange) students() []StudentScore {
	return slices.DeleteFunc(slices.Clone(e.TestedTrend().Students), func(s StudentScore) bool { return e.TestedReader(s.Reader).Revoked })
}

func (e *Exchange) otherStudents(reader uint32) []StudentScore {
	return slices.DeleteFunc(e.students(), func(s StudentScore) bool { return s.Reader == reader })
}

func (e *Exchange) setStudentScore(reader uint32, score TriageScore) {
	trend := e.TestedTrend()
	trend.Students = append(e.otherStudents(reader), StudentScore{reader, score})
	e.setTrend(trend)
}

// noteLearners makes the present figures those of this generation.
func (e *Exchange) noteLearners() {
	trend := e.TestedTrend()
	trend.Learners = e.learnersUntilNow()
	e.setTrend(trend)
}

// noteLearnersOnce does so only if this generation has no figures yet, since they take a look at every site.
func (e *Exchange) noteLearnersOnce() {
	if noted := e.TestedTrend().Learners; len(noted) == 0 || noted[len(noted)-1].Generation != e.Generation {
		e.noteLearners()
	}
}

func (e *Exchange) learnersUntilNow() []LearnerFigures {
	return withPoint(e.TestedTrend().Learners, e.learnerFigures(), e.mostPoints(), func(f LearnerFigures) uint32 { return f.Generation })
}

func (e *Exchange) learnerFigures() LearnerFigures {
	var consensus []AUROC
	if points := e.TestedTrend().Points; len(points) > 0 {
		consensus = points[len(points)-1].Consensus
	}
	// From level 4 all are measured on the consensus's classes, since a model's own may be the easy ones.
	isAlike := e.state.Level >= wire.Level4 && prediction.MeanAUROC(consensus) != nil
	measured := func(aurocs []AUROC) []AUROC {
		if isAlike {
			return onClassesOf(consensus, aurocs)
		}
		return aurocs
	}
	var students, whole, hospitals, clinics ranking
	whole.add(consensus)
	for _, student := range e.students() {
		students.add(measured(student.AUROCs))
	}
	serial := e.TestedValidation().Serial
	e.testSites()
	for id, site := range e.Sites {
		switch {
		case site.Kind != wire.Hospital:
			if site.Triage.ValidationSerial == serial && prediction.MeanAUROC(site.Triage.AUROCs) != nil {
				clinics.add(measured(site.Triage.AUROCs))
			}
		case site.Active():
			if summary := e.testedSummary(site); summary != nil && (e.state.Level < wire.Level4 || e.isStandard(uint32(id), consensus)) {
				hospitals.add(measured(summary.AUROCs))
			}
		}
	}
	return LearnerFigures{e.Generation, students.best(), whole.best(), hospitals.best(), clinics.median()}
}

// isStandard says whether a site could be named as the best single one.
func (e *Exchange) isStandard(id uint32, consensus []AUROC) bool {
	summary, findings := e.currentSummary(id), &e.Sites[id].Findings
	return summary != nil && findings.Skill != wire.WarnTooGood && !findings.Fault.Accuses() && prediction.AnswersAll(summary.AUROCs, consensus)
}

// onClassesOf gives a model's figures in the classes that the consensus has. Where the model does not answer, it is as good as a guess.
func onClassesOf(consensus, aurocs []AUROC) (kept []AUROC) {
	for class, auroc := range aurocs {
		if auroc == prediction.NoAUROC {
			auroc = prediction.PerfectAUROC / 2
		}
		if consensus[class] != prediction.NoAUROC {
			kept = append(kept, auroc)
		}
	}
	return kept
}

// A ranking has the mean AUROCs of some models.
type ranking []AUROC

func (r *ranking) add(classes []AUROC) {
	if mean := prediction.MeanAUROC(classes); mean != nil {
		*r = append(*r, AUROC(math.Round(*mean*prediction.PerfectAUROC)))
	}
}

func (r ranking) best() AUROC {
	if len(r) == 0 {
		return prediction.NoAUROC
	}
	return slices.Max(r)
}

func (r ranking) median() AUROC {
	if len(r) == 0 {
		return prediction.NoAUROC
	}
	slices.Sort(r)
	return (r[(len(r)-1)/2] + r[len(r)/2]) / 2
}

// DescribeLearners adds the students, and how they and the clinics have compared with the consensus over time.
func (e *Exchange) DescribeLearners(q *wire.Quality) {
	for _, student := range e.students() {
		q.Students = append(q.Students, student.describe(e.Readers[student.Reader].Name))
	}
	if len(e.Trend.Learners) == 0 {
		return
	}
	for _, f := range e.learnersUntilNow() {
		q.Learning = append(q.Learning, wire.LearningPoint{
			Generation: f.Generation, StudentAUROC: f.Student.Fraction(), ConsensusAUROC: f.Consensus.Fraction(),
			BestHospitalAUROC: f.BestHospital.Fraction(), MedianClinicAUROC: f.MedianClinic.Fraction(),
		})
	}
}
