package scoring

const (
	// FullQuality is the highest quality weight. Every upload has it in an exchange with no validation set.
	FullQuality = 1 << maxDoublings
	// WeakestSkill is the highest loss that can earn a quality weight.
	WeakestSkill = (GuessLoss + weakestReferenceLossForSkill) / 2

	maxDoublings = 7
	// lossPerDoubling is how much better a model must be to earn twice the weight.
	lossPerDoubling = 10
	// headStart gives a model at the reference loss five doublings, and puts the reference loss in the middle of that step.
	headStart = 5*lossPerDoubling + lossPerDoubling/2
	// weakestReferenceLoss keeps weak models that happen to be scored first, and so set their own reference loss, from a high weight.
	weakestReferenceLoss = 930
	// weakestReferenceLossForSkill does the same for broken models, which would otherwise count as skilled and could outvote the sound ones.
	weakestReferenceLossForSkill = 980
)

// QualityWeight returns 0, or a power of two up to FullQuality. It is 0 for NoLoss, and for a model that has
// under half of the reference's advantage over a guess.
func QualityWeight(loss, referenceLoss uint32) byte {
	if loss == NoLoss {
		return 0
	}
	skill := GuessLoss - int64(loss)
	referenceSkill := GuessLoss - int64(min(referenceLoss, weakestReferenceLossForSkill))
	if 2*skill < referenceSkill {
		return 0
	}
	doublings := (int64(min(referenceLoss, weakestReferenceLoss)) - int64(loss) + headStart) / lossPerDoubling
	return 1 << min(max(doublings, 0), maxDoublings)
}
