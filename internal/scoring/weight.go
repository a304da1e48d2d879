package scoring

const (
	// FullQuality is the highest quality weight. Every upload has it in an exchange with no validation set.
	FullQuality = 1 << maxDoublings

	maxDoublings = 7
	// lossPerDoubling is how much better a model must be to earn twice the weight.
	lossPerDoubling = 10
	// headStart gives a model at the bar five doublings, and puts the bar in the middle of that step.
	headStart = 5*lossPerDoubling + lossPerDoubling/2
	// weakestBar keeps weak models that happen to be scored first, and so are their own bar, from a high weight.
	weakestBar = 930
	// weakestBarForSkill does the same for broken models, which would otherwise count as skilled and could outvote the sound ones.
	weakestBarForSkill = 980

	// fewestHospitalJudges is the number of hospitals from which clinics have no say in the bar.
	fewestHospitalJudges = 3
)

// Judges collects the losses that set the bar of one class. The zero value has none.
type Judges struct {
	hospitals, sites lowest
}

// Add counts the newest loss of one site. NoLoss is ignored.
func (j *Judges) Add(loss uint32, hospital bool) {
	if loss == NoLoss {
		return
	}
	j.sites.add(loss)
	if hospital {
		j.hospitals.add(loss)
	}
}

// HospitalsSuffice says whether the hospitals set the bar alone, so that no clinic's loss can move it.
func (j *Judges) HospitalsSuffice() bool { return j.hospitals.count >= fewestHospitalJudges }

// Bar returns the loss that models are measured against. Given two judges or more it is never the lowest loss,
// so a site that has learned the validation labels cannot make everybody else look bad.
func (j *Judges) Bar() uint32 {
	judges := &j.hospitals
	if !j.HospitalsSuffice() {
		judges = &j.sites
	}
	switch judges.count {
	case 0:
		return GuessLoss
	case 1:
		return judges.losses[0]
	case 2, 3, 4:
		return judges.losses[1]
	default:
		return judges.losses[2]
	}
}

// lowest counts some losses, and keeps the three lowest in ascending order.
type lowest struct {
	count  int
	losses [3]uint32
}

func (l *lowest) add(loss uint32) {
	for i := range min(l.count, len(l.losses)) {
		if loss < l.losses[i] {
			loss, l.losses[i] = l.losses[i], loss
		}
	}
	if l.count < len(l.losses) {
		l.losses[l.count] = loss
	}
	l.count++
}

// QualityWeight returns 0, or a power of two up to FullQuality. It is 0 for NoLoss, and for a model that has
// under half of the bar's advantage over a guess.
func QualityWeight(loss, bar uint32) byte {
	if loss == NoLoss {
		return 0
	}
	skill := GuessLoss - int64(loss)
	barSkill := GuessLoss - int64(min(bar, weakestBarForSkill))
	if 2*skill < barSkill {
		return 0
	}
	doublings := (int64(min(bar, weakestBar)) - int64(loss) + headStart) / lossPerDoubling
	return 1 << min(max(doublings, 0), maxDoublings)
}
