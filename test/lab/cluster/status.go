package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	statusPoll    = 25 * time.Millisecond
	statusTimeout = 5 * time.Second
)

// Leader waits until a live node says that it leads a healthy majority, and returns its number.
func (c *Cluster) Leader(ctx context.Context) (int, error) {
	admin, err := c.client()
	if err != nil {
		return 0, err
	}
	defer admin.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := c.all()[:admin.Nodes()]
	leaders := make(chan int, len(nodes))
	for _, n := range nodes {
		go func() {
			leads := func(s wire.Status, self wire.NodeStatus) bool { return s.Readable && self.Leads }
			if n.await(ctx, admin, leads) == nil {
				leaders <- n.number
			}
		}()
	}
	select {
	case leader := <-leaders:
		return leader, nil
	case <-ctx.Done():
		return 0, fmt.Errorf("no node leads: %w", ctx.Err())
	}
}

// WaitHealthy waits until every node that no fault holds down or paused is healthy and serving. It gives up if one crashes.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	admin, err := c.client()
	if err != nil {
		return err
	}
	defer admin.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for pace.Sleep(ctx, statusPoll) {
			if crashes := c.Crashes(); len(crashes) > 0 {
				cancel(fmt.Errorf("%s", crashes[0].Detail))
			}
		}
	}()
	for _, n := range c.all()[:admin.Nodes()] {
		n.mu.Lock()
		held := n.downs > 0 || n.pauses > 0
		n.mu.Unlock()
		if held {
			continue
		}
		healthy := func(s wire.Status, self wire.NodeStatus) bool { return s.Serving && self.Serves() }
		if err := n.await(ctx, admin, healthy); err != nil {
			return fmt.Errorf("waiting for %s to be sound: %w", n.address.Name, err)
		}
	}
	return nil
}

// WaitNode waits until a node is running, and what it says of itself satisfies want.
func (c *Cluster) WaitNode(ctx context.Context, number int, want func(wire.NodeStatus) bool) error {
	admin, err := c.client()
	if err != nil {
		return err
	}
	defer admin.Close()
	return c.all()[number-1].await(ctx, admin, func(_ wire.Status, self wire.NodeStatus) bool { return want(self) })
}

// await polls the node until its status satisfies want. An error has its last answer.
func (n *node) await(ctx context.Context, admin *client.Client, want func(all wire.Status, self wire.NodeStatus) bool) error {
	last := "it is not running"
	for {
		if n.live() {
			asking, cancel := context.WithTimeout(ctx, statusTimeout)
			status, err := admin.StatusAt(asking, n.number-1)
			cancel()
			for _, self := range status.Nodes {
				if self.Name == n.address.Name && want(status, self) && n.live() {
					return nil
				}
			}
			if err == nil {
				last = fmt.Sprintf("it says %q", status.Summary)
			} else if ctx.Err() == nil {
				last = err.Error()
			}
		}
		if !pace.Sleep(ctx, statusPoll) {
			return fmt.Errorf("%s: %w", last, context.Cause(ctx))
		}
	}
}
