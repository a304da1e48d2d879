package server

import (
	"context"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/node"
)

// afterHandover returns a context that ends once asked has, and the node has then handed over its lead and its clients.
func afterHandover(asked context.Context, n *node.Node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(asked))
	forget := context.AfterFunc(asked, func() {
		defer cancel()
		n.TurnClientsAway()
		// The uploads that have been admitted get their answers, so that they need not be sent again.
		answered := time.After(min(2*n.Health.Receipts.Wait(), timing.Handover))
		n.Ledger.HandOver()
		<-answered
	})
	return ctx, func() {
		forget()
		cancel()
	}
}
