// Package cluster runs real nodes on this machine, and does harm to them.
package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
)

// A Cluster is a set of `logitx serve` processes. Its methods keep their first error, for Err.
type Cluster struct {
	Admin    *api.Client
	Err      error
	keeping  sync.Mutex // guards Err while a fault is kept up in the background
	binary   string
	root     string // holds the disks and logs
	dir      string // holds the files of the last init or restore
	zoned    bool
	memory   string  // holds the rollback markers
	zones    [][]int // what fails together: each node alone, if there are no zones
	network  *network
	nodes    []*exec.Cmd
	enlisted int                   // machines, since the founding
	skews    map[int]time.Duration // of the wall clocks that nodes are started with
	Moments  []Moment
}

// Start sets up a cluster in dir. The process must be in namespaces of its own: see Isolate.
// Unless disk is empty, each node gets a file system of that size.
func Start(binary, dir string, nodes, zones int, disk string) (*Cluster, error) {
	c := &Cluster{binary: binary, root: dir, dir: dir, zoned: zones > 0, zones: make([][]int, cmp.Or(zones, nodes)), nodes: make([]*exec.Cmd, nodes),
		skews: map[int]time.Duration{}}
	if c.memory, c.Err = os.MkdirTemp("/dev/shm", "crosscheck-"); c.Err != nil {
		return nil, c.Err
	}
	c.network, c.Err = newNetwork(nodes)
	for n := range nodes {
		c.zones[n%len(c.zones)] = append(c.zones[n%len(c.zones)], n)
		if disk != "" {
			c.mount(n, disk)
		}
	}
	if c.found([]string{"init"}); c.Err != nil {
		c.Stop()
	}
	return c, c.Err
}

// found writes the nodes' files with a command, creates their disks, and starts them. The flags are for both steps.
func (c *Cluster) found(command []string, flags ...string) {
	args := slices.Concat(command, flags, []string{"--dir", c.dir, "--data-dir", filepath.Join(c.root, "{name}", "data")})
	if c.zoned {
		args = append(args, "--zones", fmt.Sprint(len(c.zones)))
	}
	for n := range c.nodes {
		args = append(args, address(n))
	}
	c.keep(run(c.binary, args...))
	for _, n := range c.all() {
		c.keep(SetMarkerDir(c.config(n), c.marker(n)))
		c.keep(run(c.binary, append([]string{"create", "--config", c.config(n)}, flags...)...))
	}
	if c.Err == nil {
		c.start(c.all())
		c.Admin, c.Err = api.Open(filepath.Join(c.dir, "admin.json"))
	}
}

// SetMarkerDir has a node keep its rollback marker in dir.
func SetMarkerDir(file, dir string) error {
	data, err := os.ReadFile(file)
	var config api.Object
	if err = errors.Join(err, json.Unmarshal(data, &config), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	config["witness_dir"] = dir
	data, _ = json.Marshal(config)
	return os.WriteFile(file, data, 0o600)
}

// Stop ends the nodes and deletes their disks. Their logs stay.
func (c *Cluster) Stop() {
	c.kill(c.all())
	for _, n := range c.all() {
		if log, _ := os.ReadFile(c.path(n, ".log")); strings.Contains(string(log), "a bug in logitx has ended") {
			c.keep(fmt.Errorf("node%d has outlived a panic: see %s", n+1, c.path(n, ".log")))
		}
		syscall.Unmount(c.path(n, ""), 0)
		os.Remove(c.path(n, ".disk"))
		os.RemoveAll(c.path(n, ""))
	}
	os.RemoveAll(c.memory)
	for _, m := range c.Moments {
		os.RemoveAll(m.dir)
	}
}

func (c *Cluster) keep(err error) {
	c.keeping.Lock()
	defer c.keeping.Unlock()
	if c.Err == nil {
		c.Err = err
	}
}

func (c *Cluster) all() []int { return slices.Concat(c.zones...) }

func (c *Cluster) path(node int, suffix string) string {
	return filepath.Join(c.root, nodeName(node)+suffix)
}

func (c *Cluster) config(node int) string { return filepath.Join(c.dir, nodeName(node)+".json") }

func (c *Cluster) marker(node int) string { return filepath.Join(c.memory, fmt.Sprint(node)) }

func (c *Cluster) start(nodes []int) {
	for _, n := range nodes {
		log, err := os.OpenFile(c.path(n, ".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		c.keep(err)
		cmd := c.network.command(n, c.binary, "serve", "--config", c.config(n))
		cmd.Stderr = log
		if c.keep(cmd.Start()); cmd.Process != nil {
			c.nodes[n] = cmd
			if skew := c.skews[n]; skew != 0 {
				c.keep(c.setClock(n, skew))
			}
		}
		log.Close()
	}
}

func (c *Cluster) signal(nodes []int, signal syscall.Signal) {
	for _, n := range nodes {
		if c.nodes[n] != nil {
			c.keep(c.nodes[n].Process.Signal(signal))
		}
	}
}

func (c *Cluster) kill(nodes []int) {
	c.signal(nodes, syscall.SIGKILL)
	for _, n := range nodes {
		if cmd := c.nodes[n]; cmd != nil {
			if cmd.Wait(); cmd.ProcessState.Exited() {
				c.keep(fmt.Errorf("node%d ended by itself: see %s", n+1, c.path(n, ".log")))
			}
			c.nodes[n] = nil
		}
	}
}

// AwaitHealth waits until the cluster says that every node is healthy and whole, and gives the leader.
func AwaitHealth(ctx context.Context, admin *api.Client) (leader int, err error) {
	ctx, cancel := context.WithTimeout(ctx, 90*time.Second)
	defer cancel()
	err = admin.Insist(ctx, 0, func(int) error {
		for node := range admin.Addresses {
			var status struct {
				Healthy bool
				Summary []string
				Nodes   []struct {
					Address string
					Leads   bool
				}
			}
			if err := admin.JSON(node, "GET", "/v1/status", nil, &status); err != nil {
				return err
			} else if !status.Healthy {
				return fmt.Errorf("the cluster did not become healthy: %s", strings.Join(status.Summary, " "))
			}
			for _, n := range status.Nodes {
				if n.Leads {
					leader = max(0, slices.Index(admin.Addresses, n.Address))
				}
			}
		}
		return nil
	})
	return leader, err
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, out)
	}
	return nil
}
