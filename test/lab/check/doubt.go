package check

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// These are from "One wrong column" in docs/reference/consensus.md. Its last two conditions are not checked.
const (
	doubtedBelowScale  = 8
	doubtedBelowErrors = 2
	fewestDoubtedCases = 10
	leastDoubtedLoss   = 990
)

// clearSkillErrors is well above the 3.5 standard errors at which a site bears a column out.
const clearSkillErrors = 5

// mayBeDoubted says whether a model's own values allow a class to get an offset alone, in place of the fitted scale.
func mayBeDoubted(histogram []cases, scale int) bool {
	var items, positives, mean float64
	for _, n := range histogram {
		items += float64(n.all)
		positives += float64(n.positive)
		mean += float64(n.all) * float64(n.value)
	}
	mean /= items
	var variance, excess float64
	for _, n := range histogram {
		distance := float64(n.value) - mean
		variance += float64(n.all) * distance * distance / items
		excess += float64(n.positive) * distance
	}
	standardError := math.Sqrt(variance * positives * (items - positives) / items)
	return scale < doubtedBelowScale && min(positives, items-positives) >= fewestDoubtedCases && excess <= doubtedBelowErrors*standardError
}

// fitsOrIsDoubted says whether each class of a calibration is as fitted, or else as doubted where mayDoubt allows that.
func fitsOrIsDoubted(given, fitted, doubted []byte, mayDoubt func(class int) bool) bool {
	if len(given) != len(fitted) {
		return false
	}
	classes := len(given) / 2
	for c := range classes {
		is := func(m []byte) bool { return m != nil && m[c] == given[c] && m[classes+c] == given[classes+c] }
		if !is(fitted) && (!is(doubted) || fitted[c] == doubted[c] || !mayDoubt(c)) {
			return false
		}
	}
	return true
}

// hasClearSkill says whether the AUROC of some values is clearSkillErrors above a half.
func hasClearSkill(histogram []cases) bool {
	var items, positives, rankSum float64
	for _, n := range slices.SortedFunc(slices.Values(histogram), func(a, b cases) int { return cmp.Compare(a.value, b.value) }) {
		rankSum += float64(n.positive) * (items + float64(n.all+1)/2)
		items += float64(n.all)
		positives += float64(n.positive)
	}
	return rankSum-positives*(items+1)/2 > clearSkillErrors*math.Sqrt(positives*(items-positives)*(items+1)/12)
}

// columnMayLookWrong is false if the node that fitted an upload's model certainly knew of another site's clear skill in a class.
func (c *run) columnMayLookWrong(m *scoredModel, u *upload, class int) bool {
	fittedBy := m.confirmed
	if u.receipt != nil {
		fittedBy = min(fittedBy, u.receipt.Done)
	}
	if fittedBy == never || len(c.majorityLosses) > 0 {
		return true
	}
	for site := range uint32(len(c.scores.models)) {
		// A clinic's predictions need not be kept if classes are added while they are being fitted.
		isKept := c.Sites[site].Hospital || c.FirstClasses() == c.shape.Classes
		if site != m.Site && isKept && c.certainlyBearsOut(site, class, uint64(m.Generation), fittedBy) {
			return false
		}
	}
	return true
}

// certainlyBearsOut says whether a site's newest score was live, and had clear skill in a class, from before a generation began until t.
// The node that makes a fit passes no barrier, so it may lag behind the sending. But it has reached the model's generation.
func (c *run) certainlyBearsOut(site uint32, class int, generation uint64, t time.Duration) bool {
	if c.mayBeWithdrawn(site, t) {
		return false
	}
	oldestLive := c.oldestAccepted(c.clock.atMost(t)).most
	for _, m := range slices.Backward(c.scores.models[site]) {
		switch {
		case m.first.Sent-c.Slack > t:
		case m.earliest < oldestLive || !m.fit().clearSkill[class]:
			return false
		case m.latest < generation:
			return true
		}
	}
	return false
}
