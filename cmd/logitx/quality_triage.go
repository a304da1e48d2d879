package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

// notableFall is how far below its best AUROC a triage model's class must be to be named. Rounds differ by less.
const notableFall = 0.03

// printLearning shows the students, and how they and the clinics have compared with their teachers over time.
func printLearning(w io.Writer, q *wire.Quality) error {
	if len(q.Learning) == 0 {
		return nil
	}
	fmt.Fprintln(w)
	for _, s := range q.Students {
		fmt.Fprintf(w, "The student %s had an AUROC of %s in generation %d.\n", s.Name, formatFigure("%.3f", s.ValidationAUROC), s.Generation)
		if fallen := fallenClasses(q, &s); len(fallen) > 0 {
			fmt.Fprintf(w, "Warning: it is clearly worse than before: %s.\n", strings.Join(fallen, "; "))
		}
	}
	return console.PrintTable(w, "GENERATION,STUDENT,CONSENSUS,BEST HOSPITAL,MEDIAN CLINIC", evenlySpaced(q.Learning), func(p wire.LearningPoint) []any {
		cells := []any{p.Generation}
		for _, auroc := range []*float64{p.StudentAUROC, p.ConsensusAUROC, p.BestHospitalAUROC, p.MedianClinicAUROC} {
			cells = append(cells, formatFigure("%.3f", auroc))
		}
		return cells
	})
}

// printTriage sums up the triage models, and with everySite lists them.
func printTriage(w io.Writer, q *wire.Quality, everySite bool) error {
	var sum, lowest float64
	var measured, fallen int
	var lowestSite string
	for _, t := range q.Triage {
		if len(fallenClasses(q, &t)) > 0 {
			fallen++
		}
		if t.ValidationAUROC == nil {
			continue
		}
		if measured == 0 || *t.ValidationAUROC < lowest {
			lowest, lowestSite = *t.ValidationAUROC, t.Name
		}
		sum += *t.ValidationAUROC
		measured++
	}
	if measured == 0 {
		if everySite {
			fmt.Fprintln(w, "\nNo triage model has been scored on the present validation set. A site's agent has its own scored after each round of learning.")
		}
		return nil
	}
	fmt.Fprintf(w, "\nThe sites' triage models (%d scored) have a mean AUROC of %.3f. The lowest is that of %s, %.3f.\n", measured, sum/float64(measured), lowestSite, lowest)
	printGains(w, q.Triage)
	if fallen > 0 {
		fmt.Fprintf(w, "Warning: %d of them are clearly worse in a class than an earlier one of their site. --triage lists them.\n", fallen)
	}
	if !everySite {
		return nil
	}
	fmt.Fprintln(w)
	return console.PrintTable(w, "TRIAGE MODEL OF,GENERATION,AUROC,BY CLASS,GAIN OVER ALONE,NEW CLASSES,WORSE THAN BEFORE", q.Triage, func(t wire.TriageQuality) []any {
		var byClass []string
		for _, auroc := range t.ClassAUROCs {
			byClass = append(byClass, formatFigure("%.2f", auroc))
		}
		return []any{
			t.Name, t.Generation, formatFigure("%.3f", t.ValidationAUROC), strings.Join(byClass, " "),
			formatFigure("%+.3f", t.GainOverAlone), newClasses(&t), strings.Join(fallenClasses(q, &t), "; "),
		}
	})
}

// printGains sums up what the sites gain over training alone.
func printGains(w io.Writer, triage []wire.TriageQuality) {
	var sum float64
	var compared, losing int
	for _, t := range triage {
		if t.GainOverAlone == nil {
			continue
		}
		sum += *t.GainOverAlone
		compared++
		if *t.GainOverAlone < -notableFall {
			losing++
		}
	}
	if compared > 0 {
		fmt.Fprintf(w, "Their mean gain over training on a site's own cases alone is %+.3f (%d compared).\n", sum/float64(compared), compared)
	}
	if losing > 0 {
		fmt.Fprintf(w, "Warning: %d of them are clearly worse than training alone. --triage lists them.\n", losing)
	}
}

// newClasses counts those that a triage model knows, and that its site could not have learnt alone.
func newClasses(t *wire.TriageQuality) string {
	if t.AloneClassAUROCs == nil {
		return "-"
	}
	count := 0
	for class, alone := range t.AloneClassAUROCs {
		if alone == nil && t.ClassAUROCs[class] != nil {
			count++
		}
	}
	return fmt.Sprint(count)
}

// fallenClasses describes the classes that a triage model has lost, or in which it is notably below its site's best.
func fallenClasses(q *wire.Quality, t *wire.TriageQuality) (fallen []string) {
	for class, best := range t.BestClassAUROCs {
		if now := t.ClassAUROCs[class]; best != nil && (now == nil || *now < *best-notableFall) {
			fallen = append(fallen, fmt.Sprintf("%s had %.3f", q.Classes[class].Class, *best))
		}
	}
	return fallen
}
