package replicate

import (
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/network/peer/peertest"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// seekTime makes a disk of 125 random reads a second, as a spinning one is.
const seekTime = 8 * time.Millisecond

// seekingDisk serves one read at a time, in order of arrival. What it has read once stays in its page cache for ever.
type seekingDisk struct {
	arm    chan struct{}
	cached sync.Map
	over   atomic.Bool
	reads  atomic.Int64

	mu                   sync.Mutex
	waiting, mostWaiting int
}

func (d *seekingDisk) inject(op errorfs.Op) error {
	if op.Kind != errorfs.OpFileReadAt {
		return nil
	}
	place := fmt.Sprint(op.Path, " ", op.Offset)
	if _, cached := d.cached.Load(place); cached {
		return nil
	}
	d.count(+1)
	defer d.count(-1)
	d.arm <- struct{}{}
	if !d.over.Load() {
		time.Sleep(seekTime)
	}
	<-d.arm
	d.reads.Add(1)
	d.cached.Store(place, nil)
	return nil
}

func (d *seekingDisk) count(by int) (most int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting += by
	d.mostWaiting = max(d.mostWaiting, d.waiting)
	return d.mostWaiting
}

func startOnSeekingDisks(t *testing.T, count int) ([]*node, []*seekingDisk) {
	authority, log := peertest.NewAuthority(t), slog.New(slog.DiscardHandler)
	membership, m := new(atomic.Pointer[ledger.Membership]), &ledger.Membership{Epoch: 1}
	nodes, disks := make([]*node, count), make([]*seekingDisk, count)
	for i := range nodes {
		name := fmt.Sprint("n", i)
		n := &node{replica: uint64(i + 1), membership: membership}
		nodes[i], disks[i] = n, &seekingDisk{arm: make(chan struct{}, 1)}
		store, err := payload.Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(disks[i].inject)), name, payload.Options{Log: log})
		must(t, err)
		store.Recount(0, func(func(d wire.Digest, group uint32, index uint64)) {})
		network, err := peer.Listen(name, "127.0.0.1:0", authority.TLS(name), nil)
		must(t, err)
		n.Copies = New(name, store, network, n, health.New(health.Config{Self: name, Network: network}), func() uint64 { return 1 }, sched.Unlimited, log)
		t.Cleanup(func() {
			for _, d := range disks {
				d.over.Store(true)
			}
			must(t, n.Close())
			must(t, network.Close())
			must(t, store.Close())
		})
		m.Members = append(m.Members, ledger.Member{Name: name, Peer: network.Addr(), Replica: n.replica, Voter: true})
	}
	membership.Store(m)
	return nodes, disks
}

// A node with an empty disk fetches from two peers whose disks are slow to seek, and that have nothing in their page caches.
// The payloads have the size of a packed upload of 500 x 14. The peers do not say in what order they have them, as in release 0.3.
func TestVirtualRepairGoesOnAtThePaceOfSlowDisksAndPilesNothingUpAtItsPeers(t *testing.T) {
	t.Parallel()
	virtual.Test(t, repairFromSlowDisks)
}

func TestVirtualRepairInThePeersOrderCostsTheirSlowDisksFewSeeks(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		nodes, disks := startOnSeekingDisks(t, 3)
		items, began := missScatteredPayloads(t, nodes), time.Now()
		eventually(t, "the node is whole", func() bool { return nodes[0].store.Stats().Missing == 0 })
		if reads := disks[1].reads.Load() + disks[2].reads.Load(); reads > int64(len(items))/8 || time.Since(began) > 12*time.Second {
			t.Errorf("%d payloads took %d reads and %v", len(items), reads, time.Since(began))
		}
		expectNoPileUp(t, disks)
	})
}

func missScatteredPayloads(t *testing.T, nodes []*node) []payload.Item {
	items := newItems(12_000, 4700)
	// Neighbours would be read together, so the payloads of one batch lie far apart, and each costs a seek.
	const apart = 11 // which is prime to their count
	scattered := make([]payload.Item, len(items))
	for i := range items {
		scattered[i*apart%len(items)] = items[i]
	}
	must(t, nodes[1].store.Put(scattered, 1))
	must(t, nodes[2].store.Put(scattered, 1))
	nodes[0].fenced.Store(true)
	nodes[0].hold(items)
	return items
}

func repairFromSlowDisks(t *testing.T) {
	nodes, disks := startOnSeekingDisks(t, 3)
	for _, n := range nodes[1:] {
		n.network.Handle(orderService, func(string, net.Conn) {})
	}
	items := missScatteredPayloads(t, nodes)

	// That is an eighth of what the two disks can give in the time.
	const enough, limit = 375, 12 * time.Second
	began := time.Now()
	eventually(t, "the repair is under way", func() bool { return len(items)-nodes[0].store.Stats().Missing >= enough })
	t.Logf("%d payloads were fetched in %v", enough, time.Since(began))
	if time.Since(began) > limit {
		t.Errorf("that is more than %v", limit)
	}

	// Nor may the disks' work be wasted. So many reads take 8 s.
	const reads = 2000
	eventually(t, "the peers have read for a while", func() bool { return disks[1].reads.Load()+disks[2].reads.Load() >= reads })
	if fetched := len(items) - nodes[0].store.Stats().Missing; fetched < reads/8 {
		t.Errorf("%d payloads were fetched while the peers' disks gave %d", fetched, reads)
	}
	expectNoPileUp(t, disks)
}

func expectNoPileUp(t *testing.T, disks []*seekingDisk) {
	for i, d := range disks[1:] {
		if most := d.count(0); most > 2*repairWorkers {
			t.Errorf("%d reads have waited at once at the disk of peer %d, for a repair of %d workers", most, i+1, repairWorkers)
		}
	}
}

func TestPeersThatAskAgainAndAgainLeaveFewThreadsAtADiskThatHangs(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	nodes, disks := startOnSeekingDisks(t, 2)
	items := newItems(1, 100)
	must(t, nodes[1].store.Put(items, 1))
	disks[1].arm <- struct{}{}
	defer func() { <-disks[1].arm }()

	l := nodes[0].linkTo(&nodes[0].Membership().Members[1])
	ask := func() {
		var asking sync.WaitGroup
		for range 96 {
			asking.Go(func() { _ = l.fetch(t.Context(), items, []int{0}, func(int, []byte) {}) })
		}
		asking.Wait()
	}
	eventually(t, "every turn at the disk is taken", func() bool {
		ask()
		return disks[1].count(0) >= maxReadsForPeers
	})
	ask()
	if most := disks[1].count(0); most > maxReadsForPeers {
		t.Errorf("%d reads wait at the disk", most)
	}
}
