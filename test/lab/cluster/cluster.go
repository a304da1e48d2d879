// Package cluster runs real nodes as processes of this machine, and does to them what befalls real machines.
//
// Each node is the running executable again, entered through RunIfNode. That is the only way to the fault hooks:
// the server knows nothing of them but server.Env, and "logitx serve" leaves that empty.
//
// Inside virtual.Test, each node is a virtual.Process instead. The cluster is used in the same way, and has the same faults.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	serving "github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/link"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// startTimeout is generous, since a test machine may be very busy.
const startTimeout = 2 * time.Minute

// ListThresholds say which lists of receipts count as long.
type ListThresholds = serving.ListThresholds

// Options describe a cluster.
type Options struct {
	Nodes int
	// Zones, if not 0, is how many the nodes are dealt into, in turn. The first of each votes.
	Zones int
	// Link lies between each two nodes.
	Link link.Spec
	// DiskBytesPerS, if not 0, is how fast each node's disk writes.
	DiskBytesPerS float64
	// These add to that limit if they are not 0: see disk.Speed.
	DiskOperationsPerS float64
	CacheBytes         int64
	// MemoryBytes, if not 0, is the memory of each node's machine, in place of CacheBytes. The page cache has what the process leaves.
	MemoryBytes int64
	// DiskBytes, if not 0, is the size of each node's disk. What a fault takes from a disk is not given back to its free space.
	DiskBytes int64
	// Plan has every kind of fault that may be injected, and the greatest Age. Nodes get only the hooks that these
	// need, so with no plan and no link they run on the plain file system and plain sockets.
	Plan []Fault
	// AllFaults gives the nodes every hook.
	AllFaults bool
	// Seed decides random targets, what a power cut leaves, and the links' losses.
	Seed uint64
	// Dir is where the cluster makes its directory. The default is TMPDIR.
	Dir string
	// ProfileDir, if set, gets a CPU and a heap profile from each node that lives until Close.
	// The default is $LOGITX_LAB_PROFILES.
	ProfileDir string
	// SkipSyncsIn is the subdirectory of the nodes' data that the fault SkipSync applies to.
	SkipSyncsIn string
	// KeepLogBytes, if small, makes nodes that fall behind need snapshots.
	KeepLogBytes int
	// SnapshotArchiveBytes, if negative, makes every snapshot leave out the archive.
	SnapshotArchiveBytes int64
	// SegmentBytes, if small, makes nodes seal and reclaim files of payloads within seconds.
	SegmentBytes int64
	// ScrubEvery, if short, makes nodes find damage, and give up on a file that never reads, within seconds.
	ScrubEvery time.Duration
	// Lists, if low, makes a few sites reach the paths for long lists.
	Lists ListThresholds
	// MarkerOnDevice gives each node a second device for its rollback marker, in place of memory. Reboots, wipes and
	// rollbacks leave that device alone, and a power cut takes from it only what was not synced.
	MarkerOnDevice bool
}

// Cluster is a set of running nodes, numbered from 1. It is safe for concurrent use.
type Cluster struct {
	options Options
	hooks   hooks
	// dir is on the disk. memoryDir stands for the machines' memory, and has the rollback markers.
	dir, memoryDir string
	switches       *switches
	begun          atomic.Uint64
	closeOnce      sync.Once

	mu      sync.Mutex
	nodes   []*node
	ports   []io.Closer
	admin   wire.Credentials
	crashes []Crash
}

// Start makes a new cluster, and returns once every node is healthy and one leads.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Nodes < 1 || options.Nodes > maxNodes {
		return nil, fmt.Errorf("a local cluster has 1 to %d nodes, not %d", maxNodes, options.Nodes)
	}
	if err := options.Link.Validate(); err != nil {
		return nil, err
	}
	if options.ProfileDir == "" {
		// Profiles show where the nodes' time goes. What they cost was not measured, and they are off so that they cannot disturb a
		// timing. Set the variable to trace a slow test. See journal/bottlenecks.md.
		options.ProfileDir = os.Getenv("LOGITX_LAB_PROFILES")
	}
	c := &Cluster{options: options, hooks: hooksFor(options)}
	defer func() {
		if err != nil {
			err = fmt.Errorf("starting a local cluster: %w", err)
			c.Close()
		}
	}()
	if err := errors.Join(c.makeDirs(), ctx.Err()); err != nil {
		return nil, err
	}
	if err := c.found(); err != nil {
		return nil, err
	}
	for _, n := range c.nodes {
		if err := n.change(func() {}); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return c, c.WaitHealthy(ctx)
}

func (c *Cluster) makeDirs() error {
	dir, err := os.MkdirTemp(c.options.Dir, "logitx-lab-")
	if err != nil {
		return err
	}
	if c.dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	if c.memoryDir, err = os.MkdirTemp("/dev/shm", "logitx-lab-"); err != nil {
		c.memoryDir = c.dir
	}
	if c.switches, err = mapSwitches(c.switchesFile()); err == nil && virtual.Active() {
		c.switches.giveSyncsTheirTime()
	}
	return err
}

func (c *Cluster) found() (err error) {
	var addresses []config.Address
	for range c.options.Nodes {
		n, err := c.newNode()
		if err != nil {
			return err
		}
		addresses = append(addresses, n.address)
	}
	if c.admin, err = config.Init(c.dir, addresses, c.placeMarker); err != nil {
		return err
	}
	var founding errgroup.Group
	for _, n := range c.nodes {
		founding.Go(func() error {
			cfg, err := config.Load(n.configFile())
			if err != nil {
				return err
			}
			return server.Create(cfg, server.Env{Log: slog.New(slog.DiscardHandler), MarkerPlace: c.markerPlace()})
		})
	}
	return errors.Join(founding.Wait(), config.WriteJSON(c.AdminFile(), c.admin))
}

func (c *Cluster) newNode() (*node, error) {
	n := &node{cluster: c, number: len(c.nodes) + 1}
	if n.number > maxNodes {
		return nil, fmt.Errorf("a local cluster has at most %d nodes", maxNodes)
	}
	var addrs [2]string
	for i := range addrs {
		addr, hold, err := holdPort()
		if err != nil {
			return nil, err
		}
		addrs[i], c.ports = addr, append(c.ports, hold)
	}
	n.address = config.Address{Name: nameOf(n.number), Peer: addrs[0], Public: "https://" + addrs[1]}
	if zones := c.options.Zones; zones > 0 {
		n.address.Zone = config.ZoneName((n.number - 1) % zones)
	}
	c.nodes = append(c.nodes, n)
	return n, nil
}

// AddNode starts one more node, with an empty disk, and names it in the others' files.
// It waits there until an administrator adds it to the cluster.
func (c *Cluster) AddNode() (number int, address config.Address, err error) {
	c.mu.Lock()
	var others []config.Address
	for _, other := range c.nodes {
		others = append(others, other.address)
	}
	n, err := c.newNode()
	if err == nil {
		c.admin.Addresses = append(slices.Clip(c.admin.Addresses), n.address.Public)
		_, err = config.AddNode(c.dir, n.address, others, c.placeMarker)
		err = errors.Join(err, config.Introduce(c.dir, n.address, others))
		err = errors.Join(err, os.Mkdir(n.dataDir(), 0o700), os.Mkdir(c.markerDir(n.address.Name), 0o700), config.WriteJSON(c.AdminFile(), c.admin))
	}
	c.mu.Unlock()
	if err != nil {
		return 0, address, err
	}
	return n.number, n.address, n.change(func() {})
}

func (c *Cluster) placeMarker(cfg *config.Node) { cfg.MarkerDir = c.markerDir(cfg.Name) }
func (c *Cluster) switchesFile() string         { return filepath.Join(c.memoryDir, "switches") }

func (c *Cluster) markerDir(name string) string {
	if c.options.MarkerOnDevice {
		return filepath.Join(c.dir, name+".device")
	}
	return filepath.Join(c.memoryDir, name+".witness")
}

// markerPlace is what the nodes are told, since their memory and their devices are all directories of one machine.
func (c *Cluster) markerPlace() string {
	if c.options.MarkerOnDevice {
		return wire.MarkerOnDevice
	}
	return wire.MarkerInMemory
}

// Dir has the authority, and each node's file, log and data directory, under its name.
func (c *Cluster) Dir() string { return c.dir }

// ConfirmedOverride is the request with which the administrator has a node, numbered from 1, go on without a majority.
// If the node's file cannot be read, the request has no proof, and the node says so.
func (c *Cluster) ConfirmedOverride(node int) wire.Override {
	request := wire.Override{Confirm: true}
	if cfg, err := config.Load(config.NodeFile(c.dir, nameOf(node))); err == nil {
		request.Proof = cfg.OverrideProof(wire.HashToken(c.Admin().Token))
	}
	return request
}

// Operator is a client of the administrator that has the authority too, as a change of nodes needs.
func (c *Cluster) Operator() (*client.Client, error) {
	signer, err := config.LoadSigner(c.dir)
	if err != nil {
		return nil, err
	}
	operator, err := c.client()
	if err == nil {
		operator.SignWith(signer)
	}
	return operator, err
}

// AdminFile has the same as Admin.
func (c *Cluster) AdminFile() string { return filepath.Join(c.dir, "admin.json") }

// Admin is the administrator's credentials. Their addresses are in the order of the nodes.
func (c *Cluster) Admin() wire.Credentials {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.admin
}

func (c *Cluster) all() []*node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Close ends the nodes and removes all their files.
func (c *Cluster) Close() (err error) {
	c.closeOnce.Do(func() {
		var closing sync.WaitGroup
		for _, n := range c.all() {
			closing.Go(n.retire)
		}
		closing.Wait()
		for _, port := range c.ports {
			port.Close()
		}
		// The switches stay mapped, a few pages, so that a fault which ends late does no harm.
		err = errors.Join(os.RemoveAll(c.dir), os.RemoveAll(c.memoryDir))
	})
	return err
}

func (c *Cluster) client() (*client.Client, error) { return client.New(c.Admin(), client.Options{}) }
