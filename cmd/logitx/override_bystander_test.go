package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/local"
)

// The node with the last copies is not the one that is overridden, so it discards its ledger and learns anew what it holds.
func TestAnOverrideKeepsTheHandedOverCopiesOfAnotherNode(t *testing.T) {
	d := newDesk(t)
	addresses := must(local.Addresses(5))
	nodes, site := d.startInZones(addresses, "abca")
	for shard := uint32(181); shard < 240; shard += 2 { // node 4 keeps the odd ones, and node 5 is to take the last third
		d.upload(site, 0, shard, 1)
	}
	d.run(fmt.Sprintf("node add node5 %s,%s@a --dir . --data-dir {name} --timeout 2m", addresses[4].Public, addresses[4].Peer))
	nodes[5] = d.serve(5)
	await(t, "node5 to keep a third of its zone", func() bool { return d.shares()["node5"] > 0.3 })
	d.survives(1)

	lostNodes := []int{2, 3, 5}
	for _, node := range lostNodes {
		end(nodes[node], syscall.SIGKILL)
		ensure(os.RemoveAll(d.file("node%d", node)))
	}
	plan := d.overrideAt(1)
	if !strings.Contains(plan, "The content of all 30 live uploads") {
		t.Fatalf("the plan has not counted the copies of node4:\n%s", plan)
	}

	// New machines take the operator a while.
	within(time.Minute, func() bool { return d.nodeStatus(1).LostPayloads > 0 })
	for _, node := range lostNodes {
		d.serve(node)
	}
	d.survives(1)
	if lost := d.nodeStatus(1).LostPayloads; lost > 0 {
		t.Errorf("%d uploads have been declared lost, and the plan was:\n%s", lost, plan)
	}
}
