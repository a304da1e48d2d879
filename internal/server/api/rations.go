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

// These are the rests after a read and after a reader's handshake, on a starved node. Each takes it about a millisecond.
const (
	readRest            = 10 * time.Millisecond
	readerHandshakeRest = 50 * time.Millisecond
)

// rations hold the work that callers can begin at any rate, and for which no receipt waits.
type rations struct{ reads, readerHandshakes *sched.Ration }

func newRations(starved func() bool) rations {
	return rations{reads: sched.NewRation(readRest, starved), readerHandshakes: sched.NewRation(readerHandshakeRest, starved)}
}

// AwaitReader is for guard.Port.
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
