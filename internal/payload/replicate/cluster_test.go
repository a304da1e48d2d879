package replicate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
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
)

// node is a store and its copies on a real socket, with a ledger that the test plays.
type node struct {
	*Copies
	replica       uint64
	membership    *atomic.Pointer[ledger.Membership]
	disk          *vfs.MemFS
	stall         sync.RWMutex // held to stop its syncs
	fenced        atomic.Bool
	replaying     atomic.Bool // set while it has yet to catch up with the ledger
	readsFail     atomic.Bool
	unreadable    atomic.Bool // set to fail its reads
	markerUpdates atomic.Int64
	// outages is odd while the node is cut off. A connection made before an outage never carries anything again.
	outages atomic.Int64
}

func (n *node) Membership() *ledger.Membership { return n.membership.Load() }
func (n *node) Replica() (uint64, bool)        { return n.replica, !n.fenced.Load() }
func (n *node) Follows() bool                  { return !n.replaying.Load() }
func (n *node) UpdateMarker() error            { n.markerUpdates.Add(1); return nil }

// startNodes uses memory for disks, unless dir is given.
func startNodes(t testing.TB, count int, dir string) []*node {
	authority, log := peertest.NewAuthority(t), slog.New(slog.DiscardHandler)
	membership, m := new(atomic.Pointer[ledger.Membership]), &ledger.Membership{Epoch: 1}
	nodes, byName := make([]*node, count), map[string]*node{}
	for i := range nodes {
		name := fmt.Sprint("n", i)
		n := &node{replica: uint64(i + 1), membership: membership, disk: vfs.NewMem()}
		nodes[i], byName[name] = n, n
		var fs vfs.FS = n.disk
		if dir != "" {
			fs = vfs.Default
		}
		fs = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && n.readsFail.Load() {
				return errorfs.ErrInjected
			}
			if op.Kind == errorfs.OpFileSyncData {
				n.stall.RLock()
				defer n.stall.RUnlock()
			}
			if op.Kind == errorfs.OpFileReadAt && n.unreadable.Load() {
				return syscall.EIO
			}
			return nil
		}))
		store, err := payload.Open(fs, fs.PathJoin(dir, name), payload.Options{Log: log})
		must(t, err)
		store.Recount(0, func(func(d wire.Digest, group uint32, index uint64)) {})
		network, err := peer.Listen(name, "127.0.0.1:0", authority.TLS(name), func(ctx context.Context, to, addr string) (net.Conn, error) {
			return dialThroughOutages(ctx, addr, n, byName[to])
		})
		must(t, err)
		table := health.New(health.Config{Self: name, Network: network})
		n.Copies = New(name, store, network, n, table, func() uint64 { return 1 }, sched.New(table.ReceiptsLate).Job(sched.Repair, "repair"), log)
		t.Cleanup(func() {
			must(t, n.Close())
			must(t, network.Close())
			must(t, store.Close())
		})
		m.Members = append(m.Members, ledger.Member{Name: name, Peer: network.Addr(), Replica: n.replica, Voter: true})
	}
	membership.Store(m)
	return nodes
}

// blackHole drops everything, without a word, once either end has had an outage.
type blackHole struct {
	net.Conn
	dead func() bool
}

func dialThroughOutages(ctx context.Context, addr string, from, to *node) (net.Conn, error) {
	a, b := from.outages.Load(), to.outages.Load()
	if a%2 == 1 || b%2 == 1 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return blackHole{conn, func() bool { return from.outages.Load() != a || to.outages.Load() != b }}, err
}

func (c blackHole) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		if !c.dead() {
			return n, err
		}
		if timeout, ok := err.(*net.OpError); ok && (timeout.Timeout() || timeout.Err == net.ErrClosed) {
			return 0, err
		} else if err != nil {
			time.Sleep(10 * time.Millisecond) // the other end's close is dropped too
		}
	}
}

func (c blackHole) Write(b []byte) (int, error) {
	if c.dead() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func newItems(count, size int) []payload.Item {
	items := make([]payload.Item, count)
	var seed [32]byte
	le.PutUint64(seed[:], rand.Uint64())
	random := rand.NewChaCha8(seed)
	for i := range items {
		data := make([]byte, size)
		_, _ = random.Read(data)
		items[i] = payload.Item{Digest: sha256.Sum256(data), Data: data}
	}
	return items
}

func (n *node) save(ctx context.Context, items []payload.Item) ([]uint64, error) {
	return n.Save(ctx, n.Membership(), items, 1)
}

func (n *node) has(items []payload.Item) bool {
	for _, item := range items {
		same := false
		if n.store.View(item.Digest, func(data []byte) { same = bytes.Equal(data, item.Data) }) != nil || !same {
			return false
		}
	}
	return true
}

func (n *node) hold(items []payload.Item) {
	for i, item := range items {
		n.store.Hold(item.Digest, item.Group, uint64(i+1))
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}
