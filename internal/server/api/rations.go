package api

import (
	"cmp"
	"context"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// These are the rests after each piece of a caller's work, on a node that is short of processor time. A handshake or a read
// takes such a node about a millisecond. A site's receipts wait for its handshake, so that only lets the ledger go first.
const (
	handshakeRest       = time.Millisecond
	readRest            = 10 * time.Millisecond
	readerHandshakeRest = 50 * time.Millisecond
)

// rations hold the work that callers can begin at any rate. Uploads have the gate.
type rations struct{ handshakes, reads, readerHandshakes *sched.Ration }

func newRations(starved func() bool) rations {
	return rations{
		handshakes:       sched.NewRation(handshakeRest, starved),
		reads:            sched.NewRation(readRest, starved),
		readerHandshakes: sched.NewRation(readerHandshakeRest, starved),
	}
}

// AwaitHandshake implements guard.Rations.
func (a *API) AwaitHandshake(ctx context.Context) error {
	return a.rations.handshakes.Wait(ctx, sched.Caller{}, 0)
}

// AwaitReader implements guard.Rations.
func (a *API) AwaitReader(ctx context.Context) error {
	return a.rations.readerHandshakes.Wait(ctx, sched.Caller{}, 0)
}

// awaitReadRation comes before any refusal but that of a token, since a caller that is refused at once asks again at once.
func (a *API) awaitReadRation(ctx context.Context, c node.Caller) error {
	if a.rations.reads.Wait(ctx, c.Account(), timing.NoContact) == nil {
		return nil
	}
	return cmp.Or(a.node.Ready(), error(wire.Refuse(wire.Overloaded, "this node has too little processor time for more reads")))
}
