package node

import (
	"context"
	"math/rand/v2"

	"github.com/lanternway/logitx/internal/audit"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/state"
	"github.com/lanternway/logitx/internal/wire"
)

// Administer carries out an administrator's act, of which only the action need be set.
func (n *Node) Administer(c Caller, a exchange.Act) error {
	a.ActID = exchange.ActID{StampMs: n.Machine.Clock().Ms, Nonce: rand.Uint64()}
	a.By, a.Time, a.Exchange = c.Principal, n.WallClock().UTC(), c.Of
	if a.Amend != nil { // a withdrawal may be what makes room for this node to get in sync
		return n.commandFollowing(context.Background(), exchange.Command{Act: &a})
	}
	return n.command(exchange.Command{Act: &a})
}

// AuditLog lists every administrative act.
func (n *Node) AuditLog(c Caller) (log wire.AuditLog, err error) {
	if err = n.ReadCluster(c, func(*exchange.State) {}); err == nil {
		n.Machine.Saved(func(s *state.Store) { log.Acts, err = s.Acts() })
	}
	return log, n.refusal(err)
}

// Score rates a model by its predictions for the validation set. Only the losses are kept.
func (n *Node) Score(c Caller, charter *exchange.Charter, f wire.Frame) error {
	classes := len(charter.Classes)
	losses := audit.Losses(charter.ValidationLabels, f.Content.Values(classes), classes)
	score := exchange.Score{Revision: f.Revision, Generation: f.Content.Generation(), Losses: losses}
	_, err := n.decideFor(c, exchange.Command{Scored: &exchange.Scored{By: c.Principal, Score: score}})
	return err
}
