package readpath

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/network/calls"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/node/relay"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// State is the ledger's state as this node has applied it.
type State interface {
	// View runs f under the state's lock, so f must not wait.
	View(f func(*exchange.State))
	Archive() exchange.Archive
}

// Store is this node's payloads. Package payload describes the methods.
type Store interface {
	ReadBatch(digests []wire.Digest, preloaded payload.Preloaded) (b *payload.Batch, lacking []int)

	// The rest is for a store with long lists, and most of it only while that is cold.

	Preload(ctx context.Context, digests []wire.Digest, beforeWaiting func()) payload.Preloaded
	ExpectPreloads(bytes int) (done func())
	ReadersQueue() bool
	IsInStorm() bool
	KeepResident(exchanges []uint32, groups []bool)
	IsResident(d wire.Digest) bool
	Retire(digests []wire.Digest)
	ResidentLimit() int64
	ResidentRoom() float64
	MeanBytes() int64
	KeepSorted(how payload.Sorting)
	ScatteredShare() float64
	InDiskOrder(count int, digest func(i int) *wire.Digest) []uint32
}

// Copies is the payloads of the other nodes. Package replicate describes the methods.
type Copies interface {
	ViewFromPeers(ctx context.Context, items []payload.Item, wanted []int, use func(i int, data []byte)) error
	Owner(shard uint32) *ledger.Member

	// The rest says how the nodes divide the shards' sums while their stores are cold.

	OwnShare() float64
	Blenders(shard uint32) []*ledger.Member
	IsBlender(shard uint32) bool
	UsualRank(shard uint32) int
	WhileMayBlend(ctx context.Context, member *ledger.Member) (context.Context, context.CancelFunc)
}

// Host is what a Path needs of the node around it.
type Host interface {
	// Ready fails while the node is out of touch with a majority, and the context of Contact ends when that begins.
	Ready() error
	Contact() context.Context
	// PatientPermit is never refused for overload.
	PatientPermit(sched.Caller) Permit
	// LinkIsLimited says whether reads are being held back to leave room for receipts on this node's link.
	LinkIsLimited() bool
	// ReceiptsLate says whether work that can wait should do so.
	ReceiptsLate() bool
	// Aside runs a search on another goroutine, and returns without it if a read of the disk hangs.
	Aside(search func() ([]exchange.Search, error)) ([]exchange.Search, error)
}

// Config is what a Path is made of.
type Config struct {
	// Self is the node's name.
	Self   string
	State  State
	Store  Store
	Copies Copies
	Host   Host
	// Network carries the reads that are passed to peers.
	Network    *peer.Network
	Thresholds Thresholds
	// Timeout bounds each of a read's waits.
	Timeout time.Duration
	Log     *slog.Logger
	Panics  *panics.Catcher
}

// A Path makes the versions of shards for one node. It is safe for concurrent use.
type Path struct {
	self    string
	state   State
	store   Store
	copies  Copies
	host    Host
	peers   *calls.Client
	lists   Thresholds
	timeout time.Duration
	log     *slog.Logger
	panics  *panics.Catcher

	cache     *caches
	budget    budget
	pastRows  pastRows
	cold      coldness
	residency residency
	sweeping  sweeping
}

// New makes a Path.
func New(c Config) *Path {
	p := &Path{
		self: c.Self, state: c.State, store: c.Store, copies: c.Copies, host: c.Host,
		lists: c.Thresholds.withDefaults(), timeout: c.Timeout, log: c.Log, panics: c.Panics,
	}
	p.cache = newCaches(p.lists.FollowedBytes)
	p.budget = newBudget()
	p.cold.blends = make(chan struct{}, coldBlendsAtOnce)
	p.peers = calls.NewClient(func(ctx context.Context, to calls.Address) (net.Conn, error) {
		return c.Network.Dial(ctx, to.Name, to.Peer, relay.Service)
	})
	return p
}

// Run does the background work until ctx ends.
func (p *Path) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { p.tidyCache(ctx) })
	wg.Go(func() { p.blendAhead(ctx) })
	wg.Wait()
	p.peers.Close()
}

// A reader makes the versions for one request. It belongs to one goroutine, and works only inside its lease's run.
type reader struct {
	*Path
	lease lease
	// ended has the receipts of an earlier version that have ended since, whose payloads may be gone for good.
	ended []exchange.Ended
	// request is as in the query.
	request context.Context
	// mayDecline is set while there is another owner to ask.
	mayDecline bool
	// noDeadline is set for work that would lose too much by being told to ask again, such as an export.
	noDeadline bool
}

// newReader takes nil for a reader that has no limit.
func (p *Path) newReader(permit Permit) *reader {
	return &reader{Path: p, lease: lease{permit: permit}}
}

// waitContext bounds a wait for other work of this node.
func (r *reader) waitContext() (context.Context, context.CancelFunc) {
	if r.noDeadline {
		return context.WithCancel(r.host.Contact())
	}
	return context.WithTimeout(r.host.Contact(), r.timeout)
}

// A View runs f on one exchange, under the terms of State.View.
type View func(f func(*exchange.Exchange) error) error

// viewOf is for work that answers nobody, and so needs no barrier.
func (p *Path) viewOf(id uint32) View {
	return func(f func(*exchange.Exchange) error) error {
		err := fsm.ErrReset
		p.state.View(func(s *exchange.State) {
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

// ReportBadMemory logs that a check has found a flipped bit.
func (p *Path) ReportBadMemory(shard uint32) {
	p.log.Error("what this node had kept of a shard has changed in its memory, and is made again; test its memory", "shard", shard)
}

// asError keeps a nil refusal from becoming a non-nil error.
func asError(r *wire.Refusal) error {
	if r == nil {
		return nil
	}
	return r
}
