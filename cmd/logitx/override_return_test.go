package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// These tests bring back nodes and disks from before an override.

// versionAt is the number of the newest version of shard 0 at one node, or 0 if that node does not answer.
func (d desk) versionAt(site *client.Client, node int) uint64 {
	v, err := site.VersionAt(d.Context(), node-1, "xray", client.Query{List: true}, new(bytes.Buffer))
	if err != nil {
		return 0
	}
	return v.Number
}

// leftBehind says whether a node tells, of itself, that an override has given its entries up.
func (d desk) leftBehind(admin *client.Client, node int) bool {
	status, _ := admin.StatusAt(d.Context(), node-1)
	for _, n := range status.Nodes {
		if n.Name == fmt.Sprint("node", node) {
			return n.NeedsOperator && strings.Contains(n.Why, "override")
		}
	}
	return false
}

// Two nodes of three return after an override, learn of it, and stop serving. A restart must not make them forget that.
func TestNodesThatAnOverrideLeftBehindStayOutAfterARestart(t *testing.T) {
	d := newDesk(t)
	nodes, site, admin := d.foundThree(), d.client("site.json"), d.client("admin.json")
	d.upload(site, 2, 0, 1)
	end(nodes[2], syscall.SIGKILL)
	d.upload(site, 0, 0, 2) // only nodes 1 and 2 have this
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)

	nodes[2] = d.serve(3)
	d.overrideAt(3)
	d.upload(site, 2, 0, 3)
	newest := d.versionAt(site, 3)
	for node := 1; node <= 2; node++ {
		nodes[node-1] = d.serve(node)
		await(t, "a node to learn of the override", func() bool { return d.leftBehind(admin, node) })
	}

	// All three are stopped, as for an upgrade, and the survivor is the last to come back.
	for _, p := range nodes {
		end(p, syscall.SIGTERM)
	}
	d.serve(1)
	d.serve(2)
	var number uint64
	if within(10*time.Second, func() bool { number = d.versionAt(site, 1); return number != 0 }) {
		receipt, err := d.uploadAt(site, 0, 1, 4)
		t.Errorf("node1 gives version %d after readers have seen %d, and answers an upload with %+v, %v. Status says:\n%s",
			number, newest, receipt, err, d.summary())
	}
}

// The survivor of a first override fails in turn, and the operator overrides at another node. Then the first comes back.
// Which of the two goes on must not be left to chance, so this is played several times.
func TestOfTwoRivalOverridesTheLaterOneGoesOn(t *testing.T) {
	t.Parallel()
	for round := range 8 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			d := anotherDesk(t)
			nodes, site, admin := d.foundThree(), d.client("site.json"), d.client("admin.json")
			d.upload(site, 0, 0, 1)
			end(nodes[0], syscall.SIGKILL)
			end(nodes[1], syscall.SIGKILL)
			ensure(os.RemoveAll(d.file("node2")))
			d.overrideAt(3)
			d.upload(site, 2, 0, 2)
			end(nodes[2], syscall.SIGKILL)

			d.serve(1)
			d.overrideAt(1)
			d.serve(2)
			receipt := d.upload(site, 1, 0, 3)

			d.serve(3)
			await(t, "one side to give way", func() bool { return d.leftBehind(admin, 1) || d.leftBehind(admin, 3) })
			if !d.leftBehind(admin, 3) {
				var number uint64
				within(5*time.Second, func() bool { number = d.versionAt(site, 3); return number != 0 })
				t.Errorf("the earlier override has displaced the later one. After receipt %s, the newest version is %d. Status says:\n%s",
					receipt.ID, number, d.summary())
			}
		})
	}
}

// One disk of three is old, and docs/troubleshooting.md allows putting it back: the image covers no marker, and the other two keep their disks.
func TestTheSurvivorOfAnOverrideDoesNotAnswerFromADiskFromBeforeTheOthersRejoined(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	site := d.client("site.json")
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	d.overrideAt(1)
	d.upload(site, 0, 0, 1)
	end(nodes[0], syscall.SIGTERM)
	takeImage(d.file("image"), d.file("node1"))

	for i := range nodes {
		if i > 0 {
			ensure(os.RemoveAll(d.file("node%d", i+1)))
			d.loseMemory(i + 1)
		}
		nodes[i] = d.serve(i + 1)
	}
	d.survives(1)
	saved := d.upload(site, 0, 0, 2)

	for i := range nodes {
		end(nodes[i], syscall.SIGKILL)
		d.loseMemory(i + 1)
	}
	ensure(os.RemoveAll(d.file("node1")))
	ensure(os.Rename(d.file("image"), d.file("node1")))
	d.serve(1)
	var second *wire.Receipt
	if within(15*time.Second, func() bool { second, _ = d.uploadAt(site, 0, 0, 3); return second != nil }) {
		t.Fatalf("revision 2 has the receipt %s, and node1 alone has now given %s to revision 3", saved.ID, second.ID)
	}

	d.serve(2)
	d.serve(3)
	if again := d.upload(site, 0, 0, 2); again != saved {
		t.Errorf("got %v, not %v", again, saved)
	}
}

// newForkWithShorterC leaves a and b serving, and c stopped with three receipts that only it has. Its log is the shorter one.
func newForkWithShorterC(t *testing.T) *fork {
	f := newFork(t)
	f.goOnWithoutA(3)
	f.loseDiskOfB()
	f.run("create --config spare.json")
	f.goOnWithoutC(40)
	return f
}

func TestANodeFromAnotherForkKeepsItsLedgerIfItWasDownDuringAnOverride(t *testing.T) {
	f := newForkWithShorterC(t)
	end(f.nodes[f.b], syscall.SIGKILL)
	f.overrideAt(f.a)
	f.upload(f.site, f.a-1, 5, 9)

	f.nodes[f.c] = f.serve(f.c)
	await(t, "the third node to rejoin or to stop", func() bool {
		own := f.nodeStatus(f.c)
		return own.State == wire.NodeHealthy || own.NeedsOperator
	})
	if !f.nodeStatus(f.c).NeedsOperator {
		t.Fatalf("only node%d had the receipts %v and a revocation, and it has discarded its ledger and rejoined:\n%s", f.c, f.forgotten, f.summary())
	}
	end(f.nodes[f.c], syscall.SIGTERM)
	f.run(fmt.Sprintf("node salvage --config node%d.json", f.c), f.forgotten[0], "site other: revoked the token")
}

// The survivor loses power before the others are back. It cannot lead until they have answered its roll call,
// and they are a majority by their own ledgers.
func TestNodesFromBeforeAnOverrideAnswerItsRebootedSurvivorAndDoNotServe(t *testing.T) {
	d := newDesk(t)
	nodes, site := d.foundThree(), d.client("site.json")
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	d.overrideAt(1)
	receipt := d.upload(site, 0, 0, 1)
	end(nodes[0], syscall.SIGKILL)
	d.loseMemory(1)
	d.serve(1)
	d.awaitStatus("after a reboot this node cannot tell")

	d.serve(2)
	await(t, "node2 to learn of the override", func() bool { return strings.Contains(d.nodeStatus(2).Why, "override") })
	d.serve(3)
	if again := d.upload(site, 0, 0, 1); again != receipt {
		t.Errorf("got %v, not %v", again, receipt)
	}
}

// The survivor is lost for good before the nodes that it left behind have rejoined.
func TestANodeThatAnOverrideLeftBehindCanBeOverriddenInTurn(t *testing.T) {
	d := newDesk(t)
	nodes, site, admin := d.foundThree(), d.client("site.json"), d.client("admin.json")
	d.upload(site, 2, 0, 1)
	end(nodes[2], syscall.SIGKILL)
	receipt := d.upload(site, 0, 0, 2)
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)
	nodes[2] = d.serve(3)
	d.overrideAt(3)
	d.upload(site, 2, 0, 3)
	newest := d.versionAt(site, 3)
	d.serve(1)
	await(t, "node1 to learn of the override", func() bool { return d.leftBehind(admin, 1) })

	end(nodes[2], syscall.SIGKILL)
	d.overrideAt(1)
	if again := d.upload(site, 0, 0, 2); again != receipt {
		t.Errorf("got %v, not %v", again, receipt)
	}
	if next := d.upload(site, 0, 0, 4); next.Version <= newest {
		t.Errorf("the next version is %d, and readers have seen %d", next.Version, newest)
	}
}

// The disk of node 3 has two receipts that the cluster lacks: one from before its own override, and one from after.
func TestSalvageListsTheReceiptsFromBeforeADisksOwnOverride(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	d.run("site add other --exchange xray --out other.json")
	site, other := d.client("site.json"), d.client("other.json")
	end(nodes[1], syscall.SIGKILL) // so that both of the nodes that are overridden at have the first upload's content
	d.upload(site, 0, 1, 1)
	nodes[1] = d.serve(2)
	d.run("status --wait --timeout 2m")
	end(nodes[0], syscall.SIGKILL)
	before := d.upload(site, 2, 0, 1)
	end(nodes[1], syscall.SIGKILL)
	d.overrideAt(3)
	after := d.upload(other, 2, 0, 1)
	end(nodes[2], syscall.SIGKILL)

	d.serve(1)
	d.overrideAt(1)
	d.upload(site, 0, 2, 1)
	d.run("node salvage --config node3.json", before.ID, after.ID, "0 acts")
}
