// Package replicate puts payloads on a majority of the nodes, or zones, before their record is proposed, finds them on
// peers when they are not here, and fetches in the background what this node has missed.
//
// Nothing here waits for any one node. Whatever a slow or absent node is not given, it fetches for itself
// once its ledger names it. A fenced node stores and serves like any other, and is only not counted.
package replicate

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// Cluster is what this package needs of the ledger.
type Cluster interface {
	// Membership may be nil on a node that knows nothing yet.
	Membership() *ledger.Membership
	Replica() (id uint64, healthy bool)
	// Follows says whether the node has caught up with the ledger.
	Follows() bool
	// UpdateMarker is called after each sync of payloads, before anyone is told of it.
	UpdateMarker() error
}

// Copies is one node's part in keeping the cluster's payloads.
type Copies struct {
	self    string
	store   *payload.Store
	network *peer.Network
	cluster Cluster
	health  *health.Table
	clock   func() uint64
	log     *slog.Logger

	turn   atomic.Uint32 // spreads fetches over the peers
	lag    lag
	report atomic.Pointer[func() Report]

	// patientReads has a unit for each read of viewUntil.
	patientReads *semaphore.Weighted
	// fetching has a unit for each batch of the repair that is under way, from its request to its last sync.
	fetching     *semaphore.Weighted
	repairPermit sched.Job
	receiptsLate func() bool
	backlog      backlog
	suspects     chan []wire.Digest

	readsForPeers *semaphore.Weighted

	mu    sync.Mutex
	links map[address]*link

	ctx        context.Context // ends at Close
	stop       context.CancelFunc
	background sync.WaitGroup
}

type address struct{ name, peer string }

// New serves peers and starts the repair. clock is the ledger's, in milliseconds, as far as the store has been told of its uses.
// log may be nil.
func New(self string, store *payload.Store, network *peer.Network, cluster Cluster, table *health.Table, clock func() uint64,
	repairPermit sched.Job, log *slog.Logger,
) *Copies {
	c := &Copies{
		self: self, store: store, network: network, cluster: cluster, health: table, clock: clock, log: cmp.Or(log, slog.Default()),
		links: map[address]*link{}, fetching: semaphore.NewWeighted(repairWorkers), suspects: make(chan []wire.Digest),
		patientReads: semaphore.NewWeighted(mostPatientReads),
		receiptsLate: table.ReceiptsLate, repairPermit: repairPermit, readsForPeers: semaphore.NewWeighted(maxReadsForPeers),
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	store.SetMarkerUpdater(cluster.UpdateMarker)
	network.Handle(pushService, c.servePushes)
	network.Handle(fetchService, c.serveFetches)
	network.Handle(orderService, c.serveOrder)
	network.Handle(pinService, c.servePins)
	network.Handle(inquiryService, c.serveInquiry)
	c.background.Go(c.watch)
	c.background.Go(c.repair)
	store.SetHasPeers(func() bool {
		m := cluster.Membership()
		return m != nil && len(m.Members) > 1
	})
	return c
}

// Close ends the repair and the connections to and from peers. Close the ledger and the store afterwards.
func (c *Copies) Close() error {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.background.Wait()
	c.store.SetMarkerUpdater(nil)
	return nil
}

// linkTo returns the link to a peer, which it starts if need be.
func (c *Copies) linkTo(member *ledger.Member) *link {
	c.mu.Lock()
	defer c.mu.Unlock()
	to := address{member.Name, member.Peer}
	l := c.links[to]
	if l == nil {
		l = newLink(c.ctx, c.network, to, c.health.Peer(to.name))
		c.links[to] = l
		if c.ctx.Err() == nil {
			c.background.Go(l.run)
		}
	}
	return l
}

// watch keeps a link to each member and to no other node, and times the repair.
func (c *Copies) watch() {
	for {
		c.RepairLag()
		if m := c.cluster.Membership(); m != nil {
			c.matchLinks(m)
		}
		if !pace.Sleep(c.ctx, heartbeat) {
			return
		}
	}
}

func (c *Copies) matchLinks(m *ledger.Membership) {
	for i := range m.Members {
		if m.Members[i].Name != c.self {
			c.linkTo(&m.Members[i]).prune()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for to, l := range c.links {
		if !slices.ContainsFunc(m.Members, func(member ledger.Member) bool { return to == address{member.Name, member.Peer} }) {
			l.stop()
			delete(c.links, to)
		}
	}
}
