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
)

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
