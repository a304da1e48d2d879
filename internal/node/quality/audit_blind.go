package quality

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// In a class with too few validation cases for a fit, no score shows that a model is blind. But models that know
// a class agree with each other, and it takes no labels to see that.
const (
	// On fewer items, sound models often do not agree clearly.
	itemsToAgreeOn = 100
	// mostFailuresCompared bounds the work, and the agreements by chance. With more failures, none looks blind.
	mostFailuresCompared = 2 * mostCompared
)

// A peer is a scored site that answers a class.
type peer struct {
	opinion
	site int
	// showsSkill is by the few validation cases.
	showsSkill bool
	// fails is of its balance now. hasFailed says that a mute has taken that away.
	fails, hasFailed bool
}

// lookBlind gives the sites that fail in a class which is not fitted, and look blind. OnlyBlind says
// that some look blind, and that all do which have failed before.
func (a *audit) lookBlind(e *exchange.Exchange, class int) (blind []int, onlyBlind bool) {
	peers, failedBefore := a.peersIn(e, class)
	// Sound models with unrelated errors do not agree on so few cases, so it means nothing unless those that pass do.
	passing := slices.DeleteFunc(slices.Clone(peers), func(p peer) bool { return p.fails || p.hasFailed })
	if !twoAgree(passing) {
		return nil, false
	}
	blindBefore := 0
	for _, p := range peers {
		others := slices.DeleteFunc(slices.Clone(peers), func(o peer) bool { return o.site == p.site || len(o.values) != len(p.values) })
		switch {
		case !p.fails && !p.hasFailed, p.showsSkill, slices.ContainsFunc(others, p.agreesWith):
		case !slices.ContainsFunc(others, func(o peer) bool { return p.mayAsk(o.opinion) }):
		case p.fails:
			blind = append(blind, p.site)
		default:
			blindBefore++
		}
	}
	return blind, len(blind)+blindBefore > 0 && blindBefore == failedBefore
}

func (p peer) agreesWith(o peer) bool {
	return len(p.values) == len(o.values) && p.opinion.agreesWith(o.opinion)
}

func twoAgree(peers []peer) bool {
	for i, p := range peers {
		if slices.ContainsFunc(peers[:i], p.agreesWith) {
			return true
		}
	}
	return false
}

// peersIn is empty unless a site fails. It has all that fail or have failed, and then hospitals and the largest clinics.
func (a *audit) peersIn(e *exchange.Exchange, class int) (peers []peer, failedBefore int) {
	fails := func(id int) bool { return a.sites[id].unshifted(class) <= scoring.FailingBalance }
	hasFailed := func(id int) bool {
		return a.sites[id].balances[class] == 0 && a.sites[id].counted > 0 &&
			slices.ContainsFunc(e.Sites[id].Mutes, func(m exchange.Mute) bool { return int(m.Class) == class && m.Failures > 0 })
	}
	var failed, others []int
	for id := range a.sites {
		if hasFailed(id) {
			failedBefore++
		}
		if fails(id) || hasFailed(id) {
			failed = append(failed, id)
		} else {
			others = append(others, id)
		}
	}
	if !slices.ContainsFunc(failed, fails) || len(failed) > mostFailuresCompared {
		return nil, 0
	}
	size := func(id int) uint64 {
		if e.Sites[id].Kind == wire.Hospital {
			return a.sites[id].items + uint64(len(a.set.Items)) + 1
		}
		return a.sites[id].items
	}
	slices.SortStableFunc(others, func(x, y int) int { return cmp.Compare(size(y), size(x)) })
	labels := matrix{e.Validation.Labels, a.shape.Classes}.row(class)
	validation := associationOf(labels, labels)
	for _, id := range slices.Concat(failed, others) {
		if len(peers) == len(failed)+mostCompared {
			break
		}
		for _, card := range e.AppendScorecards(nil, exchange.Stretch{From: id, To: id + 1}) {
			values := matrix{card.Predictions.Values, a.shape.Classes}.row(class)
			if card.Predictions.Positives[class] != 0 && len(values) >= itemsToAgreeOn {
				showsSkill := errorsOf(card.Predictions.AUROCs[class], validation.cases, validation.items) >= failedBelowErrors
				peers = append(peers, peer{opinionOf(values), id, showsSkill, fails(id), hasFailed(id)})
			}
		}
	}
	return peers, failedBefore
}
