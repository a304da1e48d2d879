package ledger

import (
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

const (
	// noticesArriveIn is how long a new process gives a rival's leader to call it, since that may be a machine that it knows nothing of.
	noticesArriveIn   = time.Second
	askOutsidersEvery = 2 * time.Second
)

// watchOutsiders lets this node stand for election once it has asked the machines that are no longer members which incarnation
// they have. One of them may have gone on from a later override, and this node must then not serve even for a moment.
//
// After an override it goes on asking, since the operator may yet remove this node on a side that it has left behind.
func (l *Ledger) watchOutsiders() {
	l.askOutsiders(noticesArriveIn)
	l.step(func(r *replica.Replica) { r.SetAskingOutsiders(false) })
	for pace.Sleep(l.ctx, askOutsidersEvery) {
		if l.Membership().LogIncarnation != 0 {
			l.askOutsiders(0)
		}
	}
}

// askOutsiders returns at once if there are none, and otherwise takes at least so long.
func (l *Ledger) askOutsiders(atLeast time.Duration) {
	var outsiders []roster.Address
	l.step(func(r *replica.Replica) { outsiders = r.Outsiders() })
	var asking sync.WaitGroup
	for _, outsider := range outsiders {
		asking.Go(func() { l.transport.AskOutsider(outsider) })
	}
	if len(outsiders) > 0 {
		pace.Sleep(l.ctx, atLeast)
	}
	asking.Wait()
}

func (r receiver) Notice(shutOut bool) (notice replica.Message, running bool) {
	r.l.step(func(r *replica.Replica) { notice, running = r.Notice(shutOut), true })
	return notice, running
}
