// Package dev runs a whole cluster on one machine, a process for each node, to try it or build on it.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/server/dashboard"
	"github.com/lanternway/logitx/internal/wire"
)

// Options say what to run.
type Options struct {
	Dir string
	// Nodes is the size of the cluster; 0 means as many as Dir has, or one.
	Nodes int
	// Zones is how many a new cluster has, if any.
	Zones int
	// Program is the logitx executable.
	Program string
	// Out is told that the cluster is ready, and Log everything else.
	Out, Log io.Writer
}

// waitTimeout is how long ports may take to come free, and nodes to stop.
const waitTimeout = 5 * time.Second

type cluster struct {
	Options
	dir   dir
	admin wire.Credentials
	nodes []*local.Process
}

// Run makes or resumes the cluster in a directory, and runs it until ctx ends or no node is left.
func Run(ctx context.Context, o Options) error {
	path, err := filepath.Abs(o.Dir)
	if err != nil {
		return err
	}
	c := &cluster{Options: o, dir: dir(path)}
	lock, err := c.dir.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	if c.admin, err = c.dir.open(o.Nodes, o.Zones); err != nil {
		return err
	}
	defer c.stop()
	for i := range c.admin.Addresses {
		if err := c.start(i); err != nil {
			return err
		}
	}
	if err := c.supervise(ctx); err != nil {
		return err // admin.json stays, for nodes that are started by hand
	}
	return c.dir.retract()
}

func (c *cluster) command(i int) *exec.Cmd {
	return exec.Command(c.Program, "serve", "--config", config.NodeFile(string(c.dir), nodeName(i)))
}

func (c *cluster) logFile(i int) string { return c.dir.file(nodeName(i) + ".log") }
func (c *cluster) pidFile(i int) string { return c.dir.file(nodeName(i) + ".pid") }

func (c *cluster) start(i int) error {
	cfg, err := config.Load(config.NodeFile(string(c.dir), nodeName(i)))
	if err != nil {
		return err
	}
	for _, address := range []string{cfg.PeerListen, cfg.PublicListen} {
		if err := awaitFree(address); err != nil {
			return fmt.Errorf("%s cannot have its port: %w\nNext: if you started it by hand, stop it first", cfg.Name, err)
		}
	}
	p, err := local.Start(c.command(i), c.logFile(i))
	if err != nil {
		return fmt.Errorf("starting %s: %w", cfg.Name, err)
	}
	c.nodes = append(c.nodes, p)
	return config.WriteJSON(c.pidFile(i), p.Pid)
}

// awaitFree allows for the nodes of a run that has only just been killed.
func awaitFree(address string) error {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(50 * time.Millisecond) {
		l, err := net.Listen("tcp", address)
		if err == nil {
			return l.Close()
		}
		if time.Now().After(deadline) {
			return err
		}
	}
}

// supervise announces the cluster once it is ready, and each node that ends.
func (c *cluster) supervise(ctx context.Context) error {
	admin, err := client.New(c.admin, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	reported, running, ready := make([]bool, len(c.nodes)), len(c.nodes), false
	explainAt := time.Now().Add(2 * waitTimeout)
	for tick := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-tick {
		for i, p := range c.nodes {
			if !reported[i] && p.Ended() {
				reported[i], running = true, running-1
				c.reportEnd(i)
			}
		}
		if running == 0 {
			return errors.New("no node is left; the same command resumes the cluster")
		}
		if ready {
			continue
		}
		if why := c.whyNotReady(ctx, admin); why == nil {
			if err := config.WriteJSON(c.dir.adminFile(), c.admin); err != nil {
				return err
			}
			ready = true
			c.reportReady()
		} else if time.Now().After(explainAt) {
			explainAt = time.Now().Add(2 * waitTimeout)
			fmt.Fprintf(c.Log, "not ready yet: %v\nUntil it is, give commands --credentials %s\n", why, quote(c.dir.madeFile()))
		}
	}
	return nil
}

// whyNotReady is nil once every running node has answered a linearizable read, and sees the others as healthy.
func (c *cluster) whyNotReady(ctx context.Context, admin *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	whole := true
	for _, p := range c.nodes {
		whole = whole && !p.Ended()
	}
	for i, p := range c.nodes {
		if p.Ended() {
			continue
		}
		s, err := admin.StatusAt(ctx, i)
		if err == nil && (!s.Readable || whole && len(s.Nodes) == len(c.nodes) && !allHealthy(s)) {
			err = errors.New(strings.Join(s.Summary, " "))
		}
		if err == nil {
			err = admin.CallAt(ctx, i, "GET", "/v1/exchanges", nil, nil)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", nodeName(i), err)
		}
	}
	return nil
}

func allHealthy(s wire.Status) bool {
	for _, n := range s.Nodes {
		if n.State != wire.NodeHealthy {
			return false
		}
	}
	return true
}

func (c *cluster) reportReady() {
	for i, p := range c.nodes {
		fmt.Fprintf(c.Out, "%s  %s  pid %d  %s\n", nodeName(i), c.admin.Addresses[i], p.Pid, c.logFile(i))
	}
	fmt.Fprintf(c.Out, "The dashboard is at %s%s; log in with %s\n", c.admin.Addresses[0], dashboard.Path, c.dir.adminFile())
	fmt.Fprintf(c.Out, "Ready; Ctrl-C stops it. In another terminal:\n  export LOGITX_CREDENTIALS=%s\n  logitx status\n", quote(c.dir.adminFile()))
}

func (c *cluster) reportEnd(i int) {
	how := "stopped"
	if err := c.nodes[i].Err; err != nil {
		how = err.Error()
	}
	if c.nodes[i].Failed() {
		fmt.Fprintf(c.Log, "the end of %s:\n%s\n", c.logFile(i), local.Tail(c.logFile(i), 5))
	}
	var words []string
	for _, arg := range c.command(i).Args {
		words = append(words, quote(arg))
	}
	fmt.Fprintf(c.Log, "%s has ended (%s). To start it again:\n  %s\n", nodeName(i), how, strings.Join(words, " "))
}

// quote makes a word safe to paste into a shell.
func quote(word string) string {
	if strings.Trim(word, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789/._-") == "" {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// stop ignores errors: a signal fails only if its node has ended, and a pid file is only a convenience.
func (c *cluster) stop() {
	for _, p := range c.nodes {
		_ = p.Signal(syscall.SIGTERM)
		_ = p.Signal(syscall.SIGCONT)
		defer time.AfterFunc(waitTimeout, func() { _ = p.Kill() }).Stop()
	}
	for i, p := range c.nodes {
		<-p.Done
		_ = os.Remove(c.pidFile(i))
	}
}
