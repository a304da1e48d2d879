package ledger_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/disk/diskwatch"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/network/peer/peertest"
	"github.com/lanternway/logitx/test/memdisk"
)

// waitTimeout bounds every wait. It is no measure of speed: the simulation has those.
const waitTimeout = 60 * time.Second

// cluster is nodes on real sockets, with disks that lose what was not synced.
type cluster struct {
	t         *testing.T
	authority *peertest.Authority
	nodes     []*node
	keepBytes int

	mu sync.Mutex
	// ports maps the addresses that the nodes know to where they really listen.
	ports map[string]string
	// receipts has every command that was confirmed.
	receipts map[string]uint64
	commands int
}

type node struct {
	// succession goes into the certificate with which the node next starts.
	succession uint64
	*ledger.Ledger
	ledger.Member
	c       *cluster
	disk    *vfs.MemFS
	network *peer.Network
	machine *machine
	archive ledger.Archive
	// stopJudging ends the health table, which a node runs beside its ledger.
	stopJudging func()

	lacking, isolated atomic.Bool
	// trouble, if set, sees every operation on the data directory.
	trouble atomic.Pointer[func(errorfs.Op) error]
	failed  atomic.Bool
}

func newCluster(t *testing.T, size, keepBytes int) *cluster {
	t.Parallel()
	c := &cluster{t: t, authority: peertest.NewAuthority(t), keepBytes: keepBytes, ports: map[string]string{}, receipts: map[string]uint64{}}
	for i := range size {
		c.newNode(string(rune('a' + i)))
	}
	for _, n := range c.nodes {
		c.must(ledger.Create(n.disk, "/data/ledger", "/witness", "test", n.Name, c.members(), []byte("genesis")))
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.settle()
	return c
}

func (c *cluster) newNode(name string) *node {
	n := &node{Member: ledger.Member{Name: name, Peer: fmt.Sprintf("machine%d:1", len(c.nodes))}, c: c}
	n.wipe()
	c.mu.Lock()
	c.nodes = append(c.nodes, n)
	c.mu.Unlock()
	for _, other := range c.nodes {
		if other.Ledger != nil {
			other.SetSeeds(c.members())
		}
	}
	c.t.Cleanup(n.kill)
	return n
}

func (c *cluster) members() (members []ledger.Member) {
	for _, n := range c.nodes {
		members = append(members, n.Member)
	}
	return members
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (n *node) start() {
	c := n.c
	var err error
	n.network, err = peer.Listen(n.Name, "127.0.0.1:0", c.authority.TLSOfSuccessor(n.Name, n.succession), n.dial)
	c.must(err)
	fs := errorfs.Wrap(memdisk.Clonable{MemFS: n.disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if trouble := n.trouble.Load(); trouble != nil && strings.HasPrefix(op.Path, "/data/ledger") {
			return (*trouble)(op)
		}
		return nil
	}))
	disks := diskwatch.New(fs, "/data")
	n.machine, err = openMachine(fs, &n.lacking)
	c.must(err)
	n.Ledger, err = ledger.Open(ledger.Config{
		FS: disks, Dir: "/data/ledger", MarkerDir: "/witness", Cluster: "test", Self: n.Member, Seeds: c.members(),
		Network: n.network, Machine: n.machine, Archive: n.archive, StateDamage: n.machine.damage, KeepBytes: c.keepBytes, Fail: func(error) { n.failed.Store(true) },
		Log: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.Name),
	})
	c.must(err)
	n.judgeHealth(disks)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ports[n.Peer] = n.network.Addr()
}

func (n *node) judgeHealth(disks *diskwatch.Watcher) {
	l := n.Ledger
	table := health.New(health.Config{
		Self: n.Name, Network: n.network, Members: l.Membership, InSync: l.InSync, Advise: l.SetSlow, Log: slog.New(slog.DiscardHandler),
		DiskWait: func() time.Duration { return disks.Health().Waiting },
	})
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { table.Run(ctx) })
	n.stopJudging = func() {
		stop()
		running.Wait()
	}
}

func (n *node) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	n.c.mu.Lock()
	port, far := n.c.ports[addr], n
	for _, other := range n.c.nodes {
		if other.Peer == addr {
			far = other
		}
	}
	n.c.mu.Unlock()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", port)
	return &holeConn{Conn: conn, near: n, far: far}, err
}

// holeConn swallows what is written once either end has been isolated, without a word
// and for good: the nodes have to notice, and dial again.
type holeConn struct {
	net.Conn
	near, far *node
	swallows  atomic.Bool
}

func (c *holeConn) Write(p []byte) (int, error) {
	if c.swallows.Load() || c.near.isolated.Load() || c.far.isolated.Load() {
		c.swallows.Store(true)
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// kill ends the process. Its memory-backed rollback marker and its unsynced writes stay.
func (n *node) kill() {
	if n.Ledger != nil {
		n.stopJudging()
		n.c.must(n.network.Close())
		n.c.must(n.Close())
		n.Ledger = nil
	}
}

func (n *node) powerCut() {
	synced := n.disk
	if n.Ledger != nil {
		n.c.must(n.network.Close())
		synced = n.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	n.kill()
	n.disk = synced
	n.c.must(n.disk.RemoveAll("/witness"))
}

// wipe empties the disk, and leaves the rollback marker.
func (n *node) wipe() { n.rollBack(nil) }

func (n *node) backup() *vfs.MemFS { return n.disk.CrashClone(vfs.CrashCloneCfg{}) }

// rollBack puts a backup in place of the disk, and leaves the rollback marker.
func (n *node) rollBack(backup *vfs.MemFS) {
	n.kill()
	disk := vfs.NewCrashableMem()
	n.c.must(disk.MkdirAll("/data", 0o700))
	for dir, from := range map[string]*vfs.MemFS{"/data": backup, "/witness": n.disk} {
		if from != nil {
			_, err := vfs.Clone(from, disk, dir, dir, vfs.CloneSync)
			n.c.must(err)
		}
	}
	root, err := disk.OpenDir("/")
	n.c.must(err)
	n.c.must(root.Sync())
	n.disk = disk
}

func (c *cluster) until(what string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, n := range c.running() {
				c.t.Logf("%s: %+v", n.Name, n.Status())
			}
			c.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func (c *cluster) running() (nodes []*node) {
	for _, n := range c.nodes {
		if n.Ledger != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (c *cluster) leader() (leader *node, followers []*node) {
	c.t.Helper()
	c.until("there is a leader", func() bool {
		leader, followers = nil, nil
		for _, n := range c.running() {
			if leader == nil && !n.isolated.Load() && n.Status().Leads {
				leader = n
			} else {
				followers = append(followers, n)
			}
		}
		return leader != nil
	})
	return leader, followers
}

// propose tries once to get a receipt for a new command.
func (c *cluster) propose(ctx context.Context, l *ledger.Ledger) error {
	c.mu.Lock()
	c.commands++
	command := fmt.Sprint("command ", c.commands)
	c.mu.Unlock()
	result, err := l.Propose([]byte(command)).Wait(ctx)
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.receipts[command] = result.(uint64)
	}
	return err
}

// write gets so many receipts at a node.
func (n *node) write(count int) {
	n.c.t.Helper()
	var got atomic.Int32
	n.c.until(n.Name+" gives receipts", func() bool {
		ctx, cancel := context.WithTimeout(n.c.t.Context(), waitTimeout)
		defer cancel()
		var writers sync.WaitGroup
		for range count - int(got.Load()) {
			writers.Go(func() {
				if n.c.propose(ctx, n.Ledger) == nil {
					got.Add(1)
				}
			})
		}
		writers.Wait()
		return int(got.Load()) == count
	})
}

// settle waits until every running node answers, and checks that each has every receipt.
func (c *cluster) settle() {
	c.t.Helper()
	for _, n := range c.running() {
		n.write(1)
	}
	for _, n := range c.running() {
		n.check()
	}
}

func (n *node) check() {
	n.c.t.Helper()
	n.c.mu.Lock()
	want := make(map[string]uint64)
	for command, receipt := range n.c.receipts {
		want[command] = receipt
	}
	n.c.mu.Unlock()
	n.c.until(n.Name+" reads", func() bool { return n.Barrier(n.c.t.Context()) == nil })
	got := n.machine.receipts()
	want["genesis"] = 2
	for command, receipt := range want {
		if got[command] != receipt {
			n.c.t.Fatalf("%s has receipt %d for %q, not %d", n.Name, got[command], command, receipt)
		}
	}
}

// refuse checks that the nodes answer nothing for several election timeouts.
func (c *cluster) refuse(nodes ...*node) {
	c.t.Helper()
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for _, n := range nodes {
			if n.Barrier(c.t.Context()) == nil || c.propose(c.t.Context(), n.Ledger) == nil {
				c.t.Fatalf("%s answered", n.Name)
			}
		}
	}
}

func (n *node) says(words string) {
	n.c.t.Helper()
	n.c.until(fmt.Sprintf("%s says %q", n.Name, words), func() bool { return strings.Contains(n.Status().Why, words) })
}
