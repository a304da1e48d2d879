package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/local"
)

// A node that has handed shards over keeps their payloads for one more window, with nothing to hold them.
func TestAnOverrideKeepsTheHandedOverCopiesThatItsPlanCounted(t *testing.T) {
	d := newDesk(t)
	addresses, hosts := must(local.Addresses(4)), ""
	for i, a := range addresses[:3] {
		hosts += fmt.Sprintf(" %s,%s@%c", a.Public, a.Peer, "abc"[i])
	}
	d.run("init --dir . --data-dir {name}" + hosts)
	for node := 1; node <= 3; node++ {
		d.run(fmt.Sprintf("create --config node%d.json", node))
	}
	nodes := map[int]*local.Process{}
	for node := 1; node <= 3; node++ {
		nodes[node] = d.serve(node)
	}
	d.survives(1)
	d.run("exchange create xray --classes a,b,c --shards 240 --items-per-shard 20 --window 15s")
	d.run("site add clinic-7 --exchange xray --out site.json")
	site := d.client("site.json")
	for shard := uint32(110); shard < 140; shard++ { // node 4 is to take those from 120 on
		d.upload(site, 0, shard, 1)
	}
	d.run(fmt.Sprintf("node add node4 %s,%s@a --dir . --data-dir {name} --timeout 2m", addresses[3].Public, addresses[3].Peer))
	nodes[4] = d.serve(4)
	await(t, "node4 to keep half of its zone", func() bool { return d.shares()["node4"] == 0.5 })

	for node := 2; node <= 4; node++ {
		end(nodes[node], syscall.SIGKILL)
		ensure(os.RemoveAll(d.file("node%d", node)))
	}
	plan := d.overrideAt(1)

	// New machines take the operator a while.
	within(time.Minute, func() bool { return d.nodeStatus(1).LostPayloads > 0 })
	for node := 2; node <= 4; node++ {
		d.serve(node)
	}
	d.survives(1)
	lost := d.nodeStatus(1).LostPayloads
	if lost > 0 && !strings.Contains(plan, fmt.Sprintf("%d of the 30 live uploads", lost)) {
		t.Errorf("%d uploads have been declared lost, and the plan was:\n%s", lost, plan)
	}
}
