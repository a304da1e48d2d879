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
	site  int
	items uint64
	// fails is of its balance now. hasFailed says that a mute has taken that away.
	fails, hasFailed bool
}

// lookBlind gives the sites that fail in a class which is not fitted, and whose models agree with no other.
// Seconded says that a site fails whose model agrees with one that has failed before.
func (a *audit) lookBlind(e *exchange.Exchange, class int) (blind []int, seconded bool) {
	peers := a.peersIn(e, class)
	for _, p := range peers {
		others := slices.DeleteFunc(slices.Clone(peers), func(o peer) bool { return o.site == p.site || len(o.values) != len(p.values) })
		if !p.fails {
			continue
		}
		if slices.ContainsFunc(others, p.agreesWith) {
			seconded = seconded || slices.ContainsFunc(others, func(o peer) bool { return o.hasFailed && p.agreesWith(o) })
			continue
		}
		// The only large site may be the only one that knows the class, unless others show that they do.
		others = slices.DeleteFunc(others, func(o peer) bool { return !p.mayAsk(o.opinion) })
		if slices.ContainsFunc(others, func(o peer) bool { return 2*o.items >= p.items }) || twoAgree(others) {
			blind = append(blind, p.site)
		}
	}
	return blind, seconded
}

func (p peer) agreesWith(o peer) bool { return p.opinion.agreesWith(o.opinion) }

func twoAgree(peers []peer) bool {
	for i, p := range peers {
		if slices.ContainsFunc(peers[:i], p.agreesWith) {
			return true
		}
	}
	return false
}

// peersIn is empty unless a site fails. It has all that fail or have failed, and then hospitals and the largest clinics.
func (a *audit) peersIn(e *exchange.Exchange, class int) (peers []peer) {
	fails := func(id int) bool { return a.sites[id].unshifted(class) <= scoring.FailingBalance }
	hasFailed := func(id int) bool {
		return a.sites[id].balances[class] == 0 && a.sites[id].counted > 0 &&
			slices.ContainsFunc(e.Sites[id].Mutes, func(m exchange.Mute) bool { return int(m.Class) == class && m.Failures > 0 })
	}
	var failed, others []int
	for id := range a.sites {
		if fails(id) || hasFailed(id) {
			failed = append(failed, id)
		} else {
			others = append(others, id)
		}
	}
	if !slices.ContainsFunc(failed, fails) || len(failed) > mostFailuresCompared {
		return nil
	}
	size := func(id int) uint64 {
		if e.Sites[id].Kind == wire.Hospital {
			return a.sites[id].items + uint64(len(a.set.Items)) + 1
		}
		return a.sites[id].items
	}
	slices.SortStableFunc(others, func(x, y int) int { return cmp.Compare(size(y), size(x)) })
	for _, id := range slices.Concat(failed, others) {
		if len(peers) == len(failed)+mostCompared {
			break
		}
		for _, card := range e.AppendScorecards(nil, exchange.Stretch{From: id, To: id + 1}) {
			values := matrix{card.Predictions.Values, a.shape.Classes}.row(class)
			if card.Predictions.Positives[class] != 0 && len(values) >= itemsToAgreeOn {
				peers = append(peers, peer{opinionOf(values), id, a.sites[id].items, fails(id), hasFailed(id)})
			}
		}
	}
	return peers
}
