package node

import (
	"cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// Recall takes the caller's exchange back to a generation that a restore or an override has undone, if the rules believe
// the caller. Once it returns, no answer has an earlier generation than one that was proved.
// Nearly always it costs one comparison.
func (n *Node) Recall(c Caller, seen wire.Seen) error {
	var command *exchange.RecallGeneration
	var unbacked *wire.Refusal
	look := func(s *exchange.State) {
		command, unbacked = s.RecallFor(c.Principal, seen, n.WallClock), s.CheckBacked(c.Principal, seen)
	}
	n.Machine.View(look)
	if command == nil && unbacked == nil {
		return nil
	}
	if err := n.Ready(); err != nil {
		return err
	}
	// Most likely this node only lags.
	err := n.current(func(s *exchange.State) error {
		look(s)
		return nil
	})
	if err != nil || command == nil {
		return cmp.Or(err, asError(unbacked))
	}
	if seen.Proof == 0 || unbacked != nil { // a site can raise its claim again and again, whereas a proof is spent once it is applied
		_, err = n.decideFor(c, exchange.Command{RecallGeneration: command})
	} else {
		_, err = n.decide(exchange.Command{RecallGeneration: command})
	}
	n.Machine.View(look)
	return cmp.Or(err, asError(unbacked))
}

// Hear notes a site's call while its exchange's generation is unsettled. It follows Recall. hasTold is as in exchange.HearSite.
func (n *Node) Hear(c Caller, hasTold bool) error {
	command := exchange.HearSite{By: c.Principal, HasTold: hasTold, Seen: c.Seen}
	var isNews bool
	n.Machine.View(func(s *exchange.State) { isNews = s.WouldHear(&command) })
	if !isNews {
		return nil
	}
	if err := n.Ready(); err != nil {
		return err
	}
	_, err := n.decide(exchange.Command{HearSite: new(command)})
	return err
}

// onlyClaims is true of a site that may have no proof which the exchange knows, so that its lookups have to speak for it.
func (c Caller) onlyClaims(e *exchange.Exchange) bool {
	return c.For.Identity == 0 || e.HasLostItsKey()
}

// claimGenerations passes on the highest generation among a site's lookups that the lost incarnation may have reached.
func (n *Node) claimGenerations(c Caller, lookups []wire.Lookup) error {
	var claim wire.Seen
	n.Machine.View(func(s *exchange.State) {
		e, refusal := c.enter(s)
		if refusal != nil || !c.onlyClaims(e) {
			return
		}
		for _, l := range lookups {
			if l.Generation > claim.Generation && e.MayHaveReached(l.Generation) {
				claim.Generation = l.Generation
			}
		}
	})
	return n.Recall(c, claim)
}

// awaitClaim replaces future_generation, at which a client's lookup gives an upload up, with a reason that sets it aside.
func awaitClaim(c Caller, e *exchange.Exchange, l wire.Lookup, refusal *wire.Refusal) *wire.Refusal {
	if refusal == nil || refusal.Reason != wire.FutureGeneration {
		return refusal
	}
	// A true proof is ahead of the exchange only if the lost time has no room for it, as when a shorter period has been undone too.
	isProved := l.Generation <= c.Seen.Generation && e.Proves(c.Seen)
	isClaimed := c.onlyClaims(e) && e.MayHaveReached(l.Generation)
	if !isProved && !isClaimed {
		return refusal
	}
	aside := wire.Refuse(wire.Leap, "the model is from generation %d, and a restore has put the exchange back to %d", l.Generation, e.Generation)
	aside.Numbers = refusal.Numbers
	aside.Next = "keep the upload: it counts once other sites have confirmed that generation, or the exchange has reached it again"
	return aside
}
