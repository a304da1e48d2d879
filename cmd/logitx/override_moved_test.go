package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
)

// startInZones starts one node for each letter of zones, at the first of the addresses. It enrols one site in an exchange
// whose payload retention is short, so that copies which were handed over are soon due to be deleted.
func (d desk) startInZones(addresses []config.Address, zones string) (nodes map[int]*local.Process, site *client.Client) {
	hosts := ""
	for i, zone := range zones {
		hosts += fmt.Sprintf(" %s,%s@%c", addresses[i].Public, addresses[i].Peer, zone)
	}
	d.run("init --dir . --data-dir {name}" + hosts)
	for node := 1; node <= len(zones); node++ {
		d.run(fmt.Sprintf("create --config node%d.json", node))
	}
	nodes = map[int]*local.Process{}
	for node := 1; node <= len(zones); node++ {
		nodes[node] = d.serve(node)
	}
	d.survives(1)
	d.run("exchange create xray --classes a,b,c --shards 240 --items-per-shard 20 --window 15s")
	d.run("site add clinic-7 --exchange xray --out site.json")
	return nodes, d.client("site.json")
}

// A node that has handed shards over keeps their payloads for some seconds more, with nothing to hold them.
func TestAnOverrideKeepsTheHandedOverCopiesThatItsPlanCounted(t *testing.T) {
	d := newDesk(t)
	addresses := must(local.Addresses(4))
	nodes, site := d.startInZones(addresses, "abc")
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
