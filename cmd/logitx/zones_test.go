package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/wire"
)

func (d desk) shares() map[string]float64 {
	shares := map[string]float64{}
	for _, n := range parse[wire.Status](d.run("status --wait --json --timeout 2m")).Nodes {
		shares[n.Name] = n.Share
	}
	return shares
}

func TestAZoneChangesItsMachinesUnderUploads(t *testing.T) {
	d := newDesk(t)
	d.dev("--zones 3")
	senders := d.senders()
	senders[0].node = 1
	d.run("status --wait --timeout 2m", "3 of 3 zones are whole", "any 1 of the zones", "100% of zone a")
	d.fails("node remove node1", "last node of zone a")
	d.fails("node add node4 127.0.0.1:1 --dir .", "one of the zones a, b, c")
	var node4 *local.Process
	during(d, senders, func() {
		a := must(local.Addresses(1))[0]
		d.run(fmt.Sprintf("node add node4 %s,%s@a --dir . --data-dir {name} --timeout 2m", a.Public, a.Peer), "is a member")
		node4 = d.serve(4)
		await(t, "node4 to keep half of its zone", func() bool { return d.shares()["node4"] == 0.5 })
	})
	during(d, senders, func() {
		d.run("node remove node1 --timeout 2m", "handing its uploads over")
		await(t, "node1 to go", func() bool { return len(d.shares()) == 3 })
		d.kill(d.pid(1))
		end(node4, syscall.SIGKILL)
		d.place("replace", 4)
		d.survives(1)
	})
	d.kill(d.pid(3))
	await(t, "status to miss a zone", func() bool {
		s := d.status()
		return s.Serving && s.Survives == 0
	})
	settle(d, senders, 1)
}

func TestRemovingANodeThatNeverStartedCallsItsHandoverOff(t *testing.T) {
	d := newDesk(t)
	d.dev("--zones 3")
	d.run("status --wait --timeout 2m")
	a := must(local.Addresses(1))[0]
	d.run(fmt.Sprintf("node add node4 %s,%s@c --dir . --data-dir {name} --timeout 2m", a.Public, a.Peer))
	d.run("node remove node3 --timeout 2m")
	d.run("node remove node4 --timeout 2m", "node3 stays")
	await(t, "node4 to go", func() bool { return len(d.status().Nodes) == 3 })
	d.run("status --wait --timeout 2m", "3 of 3 zones are whole")
	if !d.passesBarrier("admin.json", 3) {
		t.Error("the operator's commands no longer reach node3")
	}
}

func TestAClusterWithZonesIsExportedBackedUpAndRestored(t *testing.T) {
	hosts := ""
	for i, a := range must(local.Addresses(6)) {
		hosts += fmt.Sprintf(" %s,%s@%s", a.Public, a.Peer, []string{"north", "east", "south"}[i/2])
	}
	found := func(d desk, flags string) (nodes []*local.Process) {
		for node := 1; node <= 6; node++ {
			d.run(fmt.Sprintf("create --config node%d.json%s", node, flags))
		}
		for node := 1; node <= 6; node++ {
			nodes = append(nodes, d.serve(node))
		}
		d.run("status --wait --timeout 2m", "50% of zone east")
		return nodes
	}
	old := newDesk(t)
	old.fails("init --dir . one@a two@b", "3 or 5 zones")
	old.fails("init --dir . one@a two@b three@c four", "every node")
	old.run("init --dir . --data-dir {name}" + hosts)
	nodes := found(old, "")
	_, stop := old.passers()
	old.run("verify", "6 versions", "18 uploads")
	old.run("backup monday", "18 live uploads")
	stop()
	endAll(nodes)

	d := anotherDesk(t)
	d.run(fmt.Sprintf("restore --dir . --data-dir {name} --authority %s --backup %s%s", old.file("authority.json"), old.file("monday"), hosts))
	nodes = found(d, " --backup "+old.file("monday"))
	endAll(nodes[:2])
	d.run("verify --timeout 2m", "7 versions", "18 uploads")
}

func TestOverrideAfterTwoZonesLoseTheirVoters(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 6 --zones 3")
	senders := d.senders()
	during(d, senders, func() {})
	settle(d, senders, 0)
	await(t, "every copy to be made", func() bool {
		s := d.status()
		return !slices.ContainsFunc(s.Nodes, func(n wire.NodeStatus) bool { return n.MissingPayloads > 0 })
	})
	d.kill(d.pid(2), d.pid(3))
	for node := 2; node <= 3; node++ {
		ensure(os.RemoveAll(d.file("node%d", node)))
		d.serve(node)
	}
	// Which node has the newest ledger is up to chance.
	await(t, "an override", func() bool {
		return slices.ContainsFunc([]int{1, 4, 5, 6}, func(node int) bool {
			stdout, _, _ := d.try(fmt.Sprintf("node override node%d --confirm", node))
			return strings.Contains(stdout, "Done")
		})
	})
	d.run("open --timeout 2m")
	d.survives(1)
	d.kill(d.pid(1), d.pid(4))
	settle(d, senders, 2)
}

func TestShardsThatLoseTwoZonesHoldUpNoOthers(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 6 --zones 3")
	site := d.senders()[0].site
	d.kill(d.pid(5), d.pid(6)) // which keep the odd shards, and do not vote
	await(t, "an odd shard to be refused", func() bool {
		receipt, err := d.uploadAt(site, 3, 1, 1)
		if receipt != nil {
			t.Fatalf("%s was issued with its content in one zone", receipt.ID)
		}
		return refused(err, wire.NoQuorum)
	})
	d.upload(site, 3, 0, 1)
	await(t, "status to say so", func() bool { return strings.Contains(d.run("status"), "fewer than 2 zones") })
	d.serve(5)
	d.upload(site, 3, 1, 1)
}
