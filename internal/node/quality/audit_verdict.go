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

	// The rest is kept only for single classes. The witnesses are the sites that are not blind there, and do not fail.
	witnesses   int
	ofWitnesses int64
	// leaning adds up the standard errors by which the witnesses' values go with the labels, less one for each.
	leaning float64
	// These are the most audit items of a site that fails, and of a witness.
	failedOn, passedOn uint64
	hasScoredWitness   bool
	// crude counts the sites that lose more than any labels explain.
	crude int
	// These are as in audit.lookBlind. The failures of those sites are left out.
	lookBlind []int
	onlyBlind bool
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

// bearsOut is true once one balance is beyond the luck of them all.
func (t *testimony) bearsOut() bool {
	return t.best >= supportingBalance+int64(nat*math.Log(float64(max(t.balances, 1))))
}

// isAgainst lets no number of liars discredit labels which a sound site bears out.
func (t *testimony) isAgainst() bool {
	return !t.bearsOut() && t.failing > failuresPerSupport*t.supporting
}

// hasLikeWitness says whether a site has passed on about as many items as another has failed on.
func (t *testimony) hasLikeWitness() bool { return 2*t.passedOn >= t.failedOn }

// witnessesLean says whether the witnesses' values go with the labels by over a standard error in all.
func (t *testimony) witnessesLean() bool { return t.leaning+float64(t.witnesses) > 1 }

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

// isCrude says whether a site loses more than any labels explain.
func (a *audit) isCrude(id, class int) bool {
	return float64(-a.sites[id].unshifted(class)) > mostLostToOrder(a.scales[class])*float64(a.sites[id].items)
}

// hear gathers the testimony of all classes together, and that of each.
func (a *audit) hear(e *exchange.Exchange) (all testimony, byClass []testimony) {
	byClass = make([]testimony, a.shape.Classes)
	constants := make([]float64, a.shape.Classes)
	for class, scale := range a.scales {
		constants[class] = a.gainOfAConstant(scale)
		if !scale.Fitted && scale.Labelled > 0 {
			byClass[class].lookBlind, byClass[class].onlyBlind = a.lookBlind(e, class)
		}
	}
	for id, site := range a.sites {
		blind := e.BlindClasses(uint32(id), wire.MaxRevision)
		for class := range site.balances {
			t, balance := &byClass[class], site.unshifted(class)
			if a.isCrude(id, class) {
				t.crude++
				continue
			}
			// A site that abstains or is muted has 0. A blind model's loss says nothing of the labels.
			isBlind := slices.Contains(blind, uint16(class))
			if balance == 0 || balance < 0 && isBlind {
				continue
			}
			if slices.Contains(t.lookBlind, id) {
				continue
			}
			unearned := int64(constants[class] * float64(site.items))
			if shown := min(site.sums[class].support(), balance); shown >= supportingBalance {
				unearned = min(unearned, balance-shown) // a model that is calibrated to the validation set has not gained it
			}
			if balance <= scoring.FailingBalance {
				t.failedOn = max(t.failedOn, site.items)
			} else if !isBlind {
				t.passedOn = max(t.passedOn, site.items)
				t.witnesses++
				t.hasScoredWitness = t.hasScoredWitness || !site.sums[class].hasUnscored()
				t.leaning += site.sums[class].errors() - 1
				t.ofWitnesses += balance - unearned
			}
			all.add(id, balance, unearned)
			t.add(id, balance, unearned)
		}
	}
	return all, byClass
}

// judge gives the verdict on the labels. Rows that are out of order show in all classes together, and a wrong column in its own.
func (a *audit) judge(e *exchange.Exchange, before exchange.AuditVerdict) (now exchange.AuditVerdict, byClass []testimony) {
	all, byClass := a.hear(e)
	canBeBorneOut := slices.ContainsFunc(a.scales, func(s exchange.AuditScale) bool { return s.Cases >= scoring.FewestCases })
	// One site is believed only if there is no other balance, or if it fails in several classes while the others lose too.
	isBelieved := all.failingSites > 1 || all.balances == 1 || all.failing > 1 && all.rest <= 0
	rowsAreWrong := canBeBorneOut && all.isAgainst() && isBelieved
	onOneWord := !rowsAreWrong && a.hasSeveralSites()
	for class, t := range byClass {
		// It is no acquittal that the uploads which spoke against the labels have gone.
		stood := slices.Contains(before.Misfits, uint16(class))
		if a.scales[class].Labelled > 0 && (rowsAreWrong || a.columnIsWrong(e, class, stood, byClass) || stood && all.supporting == 0) {
			now.Misfits = append(now.Misfits, uint16(class))
			onOneWord = onOneWord && t.failingSites == 1 && t.crude == 0 && t.ofWitnesses > -supportingBalance
		}
	}
	now.OnOneWord = onOneWord && len(now.Misfits) > 0
	now.Awaited = before.Awaited && !a.isTested(&all, byClass, now.Misfits)
	return now, byClass
}

// columnIsWrong judges one class by itself. Stood says that the last verdict was against it.
func (a *audit) columnIsWrong(e *exchange.Exchange, class int, stood bool, byClass []testimony) bool {
	t := &byClass[class]
	switch {
	case !t.isAgainst():
		return false
	case t.failingSites > 1:
		return true
	case t.onlyBlind && t.witnesses > 0:
		return false // or one liar could end the mutes of the blind
	case (stood || e.HasAuditMutes(uint16(class))) && !t.hasLikeWitness() && t.best < nat: // a mute has taken the first failure away
		return true
	case t.ofWitnesses >= nat || t.hasLikeWitness() && (t.ofWitnesses > 0 || a.isRare(class) && t.witnessesLean()):
		return false
	}
	return a.scales[class].Cases >= scoring.FewestCases && a.wrongLabelsExplain(e, t.lastFailing, class, byClass)
}

// isRare is true of a class in which sound sites often gain nothing on right labels.
func (a *audit) isRare(class int) bool { return a.scales[class].Cases < casesToShowSkill }

func (a *audit) hasSeveralSites() bool {
	hasUploads := func(s auditedSite) bool { return s.items > 0 }
	first := slices.IndexFunc(a.sites, hasUploads)
	return slices.ContainsFunc(a.sites[first+1:], hasUploads)
}

// testedItems is how many audit items the uploads must cover, if they leave some class in doubt. Half of the items are enough too.
const testedItems = 200

// isTested says whether the uploads have shown that the rows are in order, and have had the chance to show up a wrong column.
func (a *audit) isTested(all *testimony, byClass []testimony, misfits []uint16) bool {
	inDoubt, gained, leaning := false, int64(0), 0.0
	for class, t := range byClass {
		inDoubt = inDoubt || a.scales[class].Labelled > 0 && !t.bearsOut() && !slices.Contains(misfits, uint16(class))
		gained += t.ofWitnesses
		leaning += t.leaning
	}
	// With a few cases, sound sites can lose a little on right labels.
	if !all.bearsOut() && gained <= 0 && leaning <= 0 && !a.hasReversedSite() {
		return false
	}
	covered := 0
	for shard := range a.shards {
		if len(a.shards[shard].receipts) > 0 {
			first, end := a.itemsOf(uint32(shard))
			covered += end - first
		}
	}
	return !inDoubt || covered >= min(testedItems, len(a.set.Items)/2)
}

// hasReversedSite is true if some values go against the labels beyond all luck. Labels of other items would not show that.
func (a *audit) hasReversedSite() bool {
	isReversed := func(s classSums) bool { return s.cases >= casesToShowSkill && s.errors() <= -beyondLuckErrors }
	return slices.ContainsFunc(a.sites, func(s auditedSite) bool { return slices.ContainsFunc(s.sums, isReversed) })
}
