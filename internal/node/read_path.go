package node

import (
	"context"
	"log/slog"
	"sync"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/node/delegate"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/payload/replicate"
)

// A readPath makes the versions of shards. It knows nothing of callers or barriers, and changes nothing in the ledger.
//
// A read has three stages:
//
//  1. The list is copied from the state, whole or as its changes (version.go, follow.go, past_rows.go).
//  2. Its payloads are obtained from this node's store, or from peers (payloads.go).
//  3. They are blended, with the help of an earlier version's sums, or by a peer that is better placed (labels.go, peer_labels.go).
//
// The cache keeps the results (cache.go), and some are made before anybody asks (ahead.go, sweep.go).
// cold.go says what changes where the payloads are not in memory.
type readPath struct {
	self      string
	lists     ListThresholds
	log       *slog.Logger
	panics    *panics.Catcher
	machine   *fsm.Machine
	payloads  *payload.Store
	copies    *replicate.Copies
	delegates *delegate.Delegates
	// ready fails while the node is out of touch with a majority, and the context of whileInContact ends when that begins.
	ready          func() error
	whileInContact func() context.Context
	patientPermit  func(sched.Caller) Permit
	// linkIsLimited says whether reads are being held back to leave room for receipts on this node's link.
	linkIsLimited func() bool

	cache    shardCache
	pastRows pastRows
	cold     coldness
	hung     hungReads
}

func newReadPath(n *Node) *readPath {
	p := &readPath{
		self: n.Self.Name, lists: n.Lists, log: n.Log, panics: n.Panics, machine: n.Machine, payloads: n.Payloads, copies: n.Copies,
		ready: n.Ledger.Ready, whileInContact: n.whileInContact, patientPermit: n.patientPermit, linkIsLimited: n.Health.Limited,
	}
	p.hung.shouldLeave = n.shouldLeaveReads
	p.hung.panics = n.Panics
	p.cache.maxFollowedBytes = n.Lists.FollowedBytes
	p.cache.byKey = map[cacheKey]*cachedShard{}
	p.cold.blends = make(chan struct{}, coldBlendsAtOnce)
	p.delegates = delegate.New(n.Network, n.Panics, p.blendForPeer)
	return p
}

// run does the background work until ctx ends.
func (n *readPath) run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { n.tidyCache(ctx) })
	wg.Go(func() { n.blendAhead(ctx) })
	wg.Wait()
}

// patientReader is never refused for overload.
func (n *readPath) patientReader(account sched.Caller) *reader {
	return &reader{readPath: n, permit: n.patientPermit(account)}
}

// A view runs f on one exchange, under the terms of Machine.View.
type view func(f func(*exchange.Exchange) error) error

// viewOf is for work that answers nobody, and so needs no barrier.
func (n *readPath) viewOf(id uint32) view {
	return func(f func(*exchange.Exchange) error) error {
		err := fsm.ErrReset
		n.machine.View(func(s *exchange.State) {
			if int(id) < len(s.Exchanges) && !s.Exchanges[id].Deleted {
				err = f(s.Exchanges[id])
			}
			if refusal := s.CheckIntact(); refusal != nil {
				err = refusal
			}
		})
		return err
	}
}

func (n *readPath) reportBadMemory(shard uint32) {
	n.log.Error("what this node had kept of a shard has changed in its memory, and is made again; test its memory", "shard", shard)
}
