package prediction

// An AUROC is in ten-thousandths, or NoAUROC.
type AUROC uint16

// PerfectAUROC is that of predictions which rank every positive case above every negative one.
const PerfectAUROC = 10_000

// NoAUROC is for a class that a model does not answer, or whose validation labels are all alike.
const NoAUROC AUROC = 1<<16 - 1

// Fraction is nil for NoAUROC.
func (a AUROC) Fraction() *float64 {
	if a == NoAUROC {
		return nil
	}
	return new(float64(a) / PerfectAUROC)
}

// Fractions gives the Fraction of each.
func Fractions(aurocs []AUROC) []*float64 {
	all := make([]*float64, len(aurocs))
	for class, auroc := range aurocs {
		all[class] = auroc.Fraction()
	}
	return all
}

// MeanAUROC is over the classes that have one, and is nil if none has.
func MeanAUROC(aurocs []AUROC) *float64 {
	var sum, classes int
	for _, auroc := range aurocs {
		if auroc != NoAUROC {
			sum += int(auroc)
			classes++
		}
	}
	if classes == 0 {
		return nil
	}
	return AUROC((sum + classes/2) / classes).Fraction()
}

// AnswersAll says whether a model has an AUROC in every class in which the consensus has one.
func AnswersAll(model, consensus []AUROC) bool {
	for class, auroc := range consensus {
		if auroc != NoAUROC && model[class] == NoAUROC {
			return false
		}
	}
	return true
}
