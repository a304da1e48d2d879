package quality

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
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
	// rest adds up the balances that do not fail.
	rest int64
	// failingSites counts the sites that fail, of which lastFailing is the last.
	failingSites, lastFailing int
}

// add takes the balances in order of site. Unearned is the part of one that takes no knowledge of any item.
func (t *testimony) add(site int, balance, unearned int64) {
	t.balances++
	if balance <= scoring.FailingBalance {
		if t.failing == 0 || site != t.lastFailing {
			t.failingSites++
		}
		t.failing++
		t.lastFailing = site
		return
	}
	balance -= unearned
	t.best = max(t.best, balance)
	t.rest += balance
	if balance >= supportingBalance {
		t.supporting++
	}
}

// isAgainst is false once one balance is beyond the luck of them all, so that no number of liars can discredit labels which a sound site bears out.
func (t *testimony) isAgainst() bool {
	beyondLuck := supportingBalance + int64(nat*math.Log(float64(max(t.balances, 1))))
	return t.best < beyondLuck && t.failing > failuresPerSupport*t.supporting
}

// gainOfAConstant is what a model gains for each audit item by knowing only the share of cases among the audit's labels.
func (a *audit) gainOfAConstant(s exchange.AuditScale) float64 {
	if s.Labelled < 2 {
		return 0
	}
	constant := scoring.Guess(s.Cases, s.Labelled)
	gain := func(positive bool) float64 {
		entry := scoring.Entry{Guess: s.Guess, Scale: wire.IdentityScale}
		entry.Add(constant, positive)
		return float64(entry.Total())
	}
	return max(gain(true)*float64(s.Cases)+gain(false)*float64(s.Labelled-s.Cases), 0) / float64(len(a.set.Items))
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
	// For each class, these are the most audit items of a site that is not blind there, and that fails or passes.
	failedOn, passedOn := make([]uint64, a.shape.Classes), make([]uint64, a.shape.Classes)
	constants := make([]float64, a.shape.Classes)
	for class, scale := range a.scales {
		constants[class] = a.gainOfAConstant(scale)
	}
	for id, site := range a.sites {
		blind := e.BlindClasses(uint32(id), wire.MaxRevision)
		for class, balance := range site.balances {
			// A site that abstains or is muted has 0. A loss says nothing of the labels if the model is blind, or if no labels explain it.
			tooLow := float64(-balance) > mostLostToOrder(a.scales[class])*float64(site.items)
			isBlind := slices.Contains(blind, uint16(class))
			if balance == 0 || tooLow || balance < 0 && isBlind {
				continue
			}
			if balance <= scoring.FailingBalance {
				failedOn[class] = max(failedOn[class], site.items)
			} else if !isBlind {
				passedOn[class] = max(passedOn[class], site.items)
			}
			unearned := int64(constants[class] * float64(site.items))
			all.add(id, balance, unearned)
			byClass[class].add(id, balance, unearned)
		}
	}
	canBeBorneOut := slices.ContainsFunc(a.scales, func(s exchange.AuditScale) bool { return s.Cases >= scoring.FewestCases })
	// One site is believed only if there is no other balance, or if it fails in several classes while the others lose too.
	isBelieved := all.failingSites > 1 || all.balances == 1 || all.failing > 1 && all.rest <= 0
	rowsAreWrong, before := canBeBorneOut && all.isAgainst() && isBelieved, e.AuditVerdict().Misfits
	for class, t := range byClass {
		// A mute takes a site's balance away. So one failure is enough after another, unless a site has passed a like test.
		stood := slices.Contains(before, uint16(class))
		nobodyPasses := 2*passedOn[class] < failedOn[class] && t.best < nat
		columnIsWrong := t.isAgainst() && (t.failingSites > 1 || nobodyPasses && (stood || e.HasAuditMutes(uint16(class))))
		// It is no acquittal that the uploads which spoke against the labels have gone.
		if a.scales[class].Labelled > 0 && (rowsAreWrong || columnIsWrong || stood && all.supporting == 0) {
			classes = append(classes, uint16(class))
		}
	}
	return classes
}
