package scoring

import (
	"slices"
)

const (
	// fewestHospitalJudges is the number of hospitals from which clinics have no say in the reference loss.
	fewestHospitalJudges = 3
	// fewestClinicsToYieldTo is the number of scored clinics from which their median loss means something.
	fewestClinicsToYieldTo = 5
	// yieldMargin is how much worse than the clinics' median a blind hospital's loss must be for it to yield.
	yieldMargin = 20
	// outclassMargin is how much worse than the best hospital's it must be for it to count as unskilled.
	outclassMargin = 20
	// beyondLuck is a loss that no model reaches in any class by chance.
	beyondLuck = 950
)

// Judges counts the newest losses of the sites in one class. The zero value has none.
//
// It keeps a count for each distinct loss. Losses are thousandths of that of a guess, so there are seldom more than
// a few hundred distinct ones, and no method takes longer for there being more sites.
type Judges struct {
	hospitals, sites tally
	// clinics has GuessLoss for a clinic that abstains. The other two leave out abstentions.
	clinics tally
}

// Add counts the newest loss of one site, which may be NoLoss.
func (j *Judges) Add(loss uint32, hospital bool) { j.count(loss, hospital, +1) }

// Remove undoes Add.
func (j *Judges) Remove(loss uint32, hospital bool) { j.count(loss, hospital, -1) }

func (j *Judges) count(loss uint32, hospital bool, by int) {
	switch {
	case loss == NoLoss && hospital:
	case loss == NoLoss:
		j.clinics.count(GuessLoss, by)
	case hospital:
		j.hospitals.count(loss, by)
		j.sites.count(loss, by)
	default:
		j.clinics.count(loss, by)
		j.sites.count(loss, by)
	}
}

// panel gives the losses that have a say in the reference loss.
func (j *Judges) panel() *tally {
	if j.hospitals.total < fewestHospitalJudges {
		return &j.sites
	}
	return &j.hospitals
}

// LabelsFitNobody says whether the validation labels look like those of other items: the best losses are no better than luck
// would make them, and the median ones are worse than a guess. Models that merely know little are as good as a guess.
func LabelsFitNobody(classes []Judges) bool {
	var bestExcess, medianExcess int64
	for i := range classes {
		j := &classes[i]
		judges := j.panel()
		if judges.total == 0 {
			continue
		}
		best := min(judges.sorted(0), j.YieldAbove()-yieldMargin)
		if best <= beyondLuck {
			return false
		}
		bestExcess += int64(best) - blindLoss
		if judges.total >= fewestHospitalJudges {
			medianExcess += int64(judges.sorted(judges.total/2)) - GuessLoss
		}
	}
	return bestExcess > 0 && medianExcess > 0
}

// LabelsUnproven says whether there are judges, but too few for LabelsFitNobody, and none of them does better than luck would.
func LabelsUnproven(classes []Judges) (unproven bool) {
	for i := range classes {
		judges := &classes[i].sites
		if judges.total == 0 {
			continue
		}
		if judges.total >= fewestHospitalJudges || judges.sorted(0) <= beyondLuck {
			return false
		}
		unproven = true
	}
	return unproven
}

// ShowsSkill says whether one of a model's losses is better than luck would make it.
func ShowsSkill(losses []uint32) bool {
	return slices.ContainsFunc(losses, func(loss uint32) bool { return loss <= beyondLuck })
}

// AnyShowsSkill is ShowsSkill for all judges together.
func AnyShowsSkill(classes []Judges) bool {
	return slices.ContainsFunc(classes, func(j Judges) bool { return j.sites.total > 0 && j.sites.sorted(0) <= beyondLuck })
}

// Count is the number of sites that have a loss.
func (j *Judges) Count() int { return j.sites.total }

// ReferenceLoss returns the loss that models are measured against. Given two judges or more it is never the lowest loss,
// so a site that has learned the validation labels cannot make everybody else look bad.
func (j *Judges) ReferenceLoss() uint32 {
	judges := j.panel()
	switch judges.total {
	case 0:
		return GuessLoss
	case 1:
		return judges.sorted(0)
	case 2, 3, 4:
		return judges.sorted(1)
	default:
		return judges.sorted(2)
	}
}

// YieldAbove returns the loss above which a hospital that is blind in the class yields it to the clinics.
// With too few clinics it is NoLoss, which no loss is above.
func (j *Judges) YieldAbove() uint32 {
	if j.clinics.total < fewestClinicsToYieldTo {
		return NoLoss
	}
	return j.clinics.sorted(j.clinics.total/2) + yieldMargin
}

// OutclassedAbove returns the loss above which a hospital that is blind in the class is unskilled there, however many
// others share its blindness and so set the reference loss. With no hospital among the judges it is NoLoss.
func (j *Judges) OutclassedAbove() uint32 {
	if j.hospitals.total == 0 {
		return NoLoss
	}
	return j.hospitals.sorted(0) + outclassMargin
}

// A tally is a collection of losses.
type tally struct {
	total int
	// distinct is rising, and counts has how often each occurs, which is never 0. Every score has them checksummed twice, so they are small.
	distinct []uint32
	counts   []int32
}

func (t *tally) count(loss uint32, by int) {
	i := t.placeOf(loss)
	if i == len(t.distinct) || t.distinct[i] != loss {
		t.distinct, t.counts = slices.Insert(t.distinct, i, loss), slices.Insert(t.counts, i, 0)
	}
	t.total += by
	t.counts[i] += int32(by)
	if t.counts[i] == 0 {
		t.distinct, t.counts = slices.Delete(t.distinct, i, i+1), slices.Delete(t.counts, i, i+1)
	}
}

// placeOf counts the distinct losses that are lower. It is a binary search with no branch to guess wrongly, since a score makes 56.
func (t *tally) placeOf(loss uint32) (place int) {
	for left := len(t.distinct); left > 0; left /= 2 {
		isLower := (int64(t.distinct[place+(left-1)/2]) - int64(loss)) >> 63
		place += (left + 1) / 2 & int(isLower)
	}
	return place
}

// sorted returns the loss that a sort would put at a position, which must be below the total.
func (t *tally) sorted(position int) uint32 {
	i := 0
	for position >= int(t.counts[i]) {
		position -= int(t.counts[i])
		i++
	}
	return t.distinct[i]
}
