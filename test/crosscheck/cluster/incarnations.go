package cluster

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Override loses the disks of a majority, and has the first node go on without them. They then return, empty.
func (c *Cluster) Override(ctx context.Context) error {
	lost := slices.Concat(c.zones[len(c.zones)/2:]...)
	c.kill(lost)
	c.inflict(lost, wipeReboot)
	c.start(lost)
	return c.override(ctx, 0)
}

func (c *Cluster) override(ctx context.Context, node int) error {
	for {
		// It refuses for as long as it believes in the majority.
		err := run(c.binary, "node", "override", nodeName(node), "--confirm", "--credentials", filepath.Join(c.dir, "admin.json"))
		if err == nil || ctx.Err() != nil {
			c.keep(err)
			return c.open(ctx)
		}
		time.Sleep(time.Second)
	}
}

// Restore follows "Restore" in docs/guides/backups.md, on the same hosts. A cluster of 3 or 5 gains or loses zones by it.
func (c *Cluster) Restore(ctx context.Context, backup string) error {
	c.kill(c.all())
	c.inflict(c.all(), wipeReboot)
	c.zoned = !c.zoned || len(c.zones) < len(c.nodes)
	dir, err := os.MkdirTemp(c.root, "restored-")
	c.keep(err)
	c.dir = dir
	c.found([]string{"restore", "--authority", filepath.Join(c.root, "authority.json")}, "--backup", backup)
	return c.open(ctx)
}

// open is the last step of an override or a restore. It does not wait for every node, so that load meets a cluster that is still recovering.
func (c *Cluster) open(ctx context.Context) error {
	if c.Err == nil {
		c.keep(run(c.binary, "open", "--timeout", "3m", "--credentials", filepath.Join(c.dir, "admin.json")))
	}
	return c.await(ctx)
}

// Relay wipes each zone in turn, so that nothing is left of the disks with which an incarnation began.
func (c *Cluster) Relay(ctx context.Context) error {
	for _, zone := range c.zones {
		c.kill(zone)
		c.inflict(zone, wipeReboot)
		c.start(zone)
		if err := c.await(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) await(ctx context.Context) error {
	if c.Err == nil {
		_, c.Err = AwaitHealth(ctx, c.Admin)
	}
	return c.Err
}
