package quality

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
)

// A balance is about the logarithm of how much likelier the labels are if they belong to the uploads' items than if they do not.
// So with labels of other items, a site reaches a balance of b nats with a chance of at most exp(-b).
const (
	// supportingBalance is 3 nats.
	supportingBalance = -scoring.FailingBalance / 2
	nat               = 65536
	// failuresPerSupport is how many failing balances it takes to outweigh a supporting one, which among many may be luck.
	failuresPerSupport = 4
)

// testimony is what some balances say of the labels.
type testimony struct {
	balances, supporting, failing int
	best                          int64
}

func (t *testimony) add(balance int64) {
	t.balances++
	t.best = max(t.best, balance)
	if balance >= supportingBalance {
		t.supporting++
	} else if balance <= scoring.FailingBalance {
		t.failing++
	}
}

// isAgainst is false once one balance is beyond the luck of them all, so that no number of liars can discredit labels which a sound site bears out.
func (t *testimony) isAgainst(fewestFailing int) bool {
	beyondLuck := supportingBalance + int64(nat*math.Log(float64(max(t.balances, 1))))
	return t.best < beyondLuck && t.failing >= fewestFailing && t.failing > failuresPerSupport*t.supporting
}

// mostLostToOrder is what a model that is right and certain of everything loses for each item, if the labels are those of other items.
func mostLostToOrder(s exchange.AuditScale) float64 {
	const certainAndWrong, leastShare = 16 * nat, 0.1 // the share in a few items can be far above the mean
	cases := float64(s.Cases) / float64(max(s.Labelled, 1))
	return certainAndWrong * max(2*cases*(1-cases), leastShare)
}

// misfits lists the classes whose labels fit no site.
//
// Rows that are out of order show in all classes together. A wrong column takes two sites to show,
// since one site that fails in one class is just what the audit is there to find.
func (a *audit) misfits(e *exchange.Exchange) (classes []uint16) {
	var all testimony
	byClass := make([]testimony, a.shape.Classes)
	for _, site := range a.sites {
		for class, balance := range site.balances {
			// A site that abstains or is muted has 0, and one that loses more than any labels explain says nothing of these.
			if balance != 0 && float64(-balance) <= mostLostToOrder(a.scales[class])*float64(site.items) {
				all.add(balance)
				byClass[class].add(balance)
			}
		}
	}
	canBeBorneOut := slices.ContainsFunc(a.scales, func(s exchange.AuditScale) bool { return s.Cases >= scoring.FewestCases })
	rowsAreWrong, before := canBeBorneOut && all.isAgainst(1), e.AuditVerdict().Misfits
	for class, muted := range e.AuditMutedSites() {
		if byClass[class].failing > 0 { // mutes alone may all have been for crude lies
			byClass[class].failing += muted
		}
		// It is no acquittal that some, or all, of the uploads which spoke against the labels have gone.
		stands := slices.Contains(before, uint16(class)) && (all.supporting == 0 || byClass[class].isAgainst(1))
		if a.scales[class].Labelled > 0 && (rowsAreWrong || stands || byClass[class].isAgainst(2)) {
			classes = append(classes, uint16(class))
		}
	}
	return classes
}
