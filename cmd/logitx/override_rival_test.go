package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
)

// overrideTwiceAndRemoveEachOther has node1 go on alone, and then node2 while node1 is down. It leaves both running,
// and neither's file knows of the other's removals. The credentials in all.json lead to both.
func (d desk) overrideTwiceAndRemoveEachOther(between func()) {
	d.overrideTwice(".", between)
	d.serve(1)
}

// goOnAlone overrides at the survivor, and removes the others.
func (d desk) goOnAlone(survivor, credentials string, others ...string) {
	flags := " --timeout 2m --credentials " + credentials
	await(d.T, "the override", func() bool { _, _, err := d.try("node override --confirm " + survivor + flags); return err == nil })
	d.run("open --timeout 2m --credentials " + strings.Fields(credentials)[0])
	for _, other := range others {
		d.run("node remove " + other + flags)
	}
}

// overrideTwice is overrideTwiceAndRemoveEachOther up to the return of node1. It returns node2.
// The commands for node2 use the set-up directory secondDir.
func (d desk) overrideTwice(secondDir string, between func()) *local.Process {
	nodes := d.foundThree()
	for _, name := range []string{"first.json", "second.json", "all.json"} {
		d.write(name, d.read("admin.json"))
	}
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	unchanged := d.read("node2.json")
	d.goOnAlone("node1", "first.json", "node2", "node3")
	end(nodes[0], syscall.SIGKILL)
	d.write("node2.json", unchanged)
	unchanged = d.read("node1.json")
	between()
	later := d.serve(2)
	d.goOnAlone("node2", "second.json --dir "+secondDir, "node1", "node3")
	d.write("node1.json", unchanged)
	return later
}

func TestOfTwoOverridesThatHaveRemovedEachOtherOnlyOneServes(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	var key string
	d.overrideTwiceAndRemoveEachOther(func() { key = must(config.Load(d.file("node2.json"))).Peer.Key })
	await(t, "node1 to hear of the later override", func() bool { return strings.Contains(d.read("node1.log"), "has gone on without this node") })
	await(t, "node2 to serve", func() bool { return d.passesBarrier("all.json", 2) })
	if within(3*time.Second, func() bool { return d.passesBarrier("all.json", 1) }) {
		t.Error("both overrides serve")
	}
	if must(config.Load(d.file("node2.json"))).Peer.Key != key {
		t.Error("node2's file has a new key, so it gives no proof for an override until it has been copied out")
	}
}

func TestOfTwoOverridesThatHaveRemovedEachOtherWithoutTheAuthorityOnlyOneServes(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	d.write("all.json", d.read("admin.json"))
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	unchanged := d.read("node2.json")
	d.goOnAlone("node1", "admin.json", "node2", "node3")
	end(nodes[0], syscall.SIGKILL)
	d.write("node2.json", unchanged)
	ensure(os.Remove(d.file("authority.json")))
	d.serve(2)
	await(t, "only the authority to stand in the way", func() bool {
		plan, _, err := d.try("node override node2 --credentials all.json")
		return err == nil && strings.Contains(plan, "needs the cluster's authority")
	})
	d.fails("node override node2 --confirm --credentials all.json", "needs the cluster's authority")
	d.serve(1)
	await(t, "node1 to serve", func() bool { return d.passesBarrier("all.json", 1) })
	if d.passesBarrier("all.json", 2) {
		t.Error("both overrides serve")
	}
}

// Whoever has a removed machine, and even the token, can change its program to do all that the operator did at node2 but sign a certificate.
// Here node2 does all that, and never gets the certificate.
func TestARemovedMachinesOwnOverrideAndRemovalsStopNobody(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	d.overrideTwice("elsewhere", func() { d.copySetUp("elsewhere", "node2.json") })
	d.serve(1)
	await(t, "node1 to serve", func() bool { return d.passesBarrier("all.json", 1) })
	if within(10*time.Second, func() bool { return strings.Contains(d.read("node1.log"), "has gone on without this node") }) {
		t.Error("the removed machine has stopped node1")
	}
}

// node3 goes on alone and is then lost, before the others have heard of that. They come back, and the operator removes it.
func TestRemovingTheLostSurvivorOfAnOverrideEndsItsFile(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes, site := d.foundThree(), d.client("site.json")
	d.write("first.json", d.read("admin.json"))
	d.write("all.json", d.read("admin.json"))
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)
	first, second := d.read("node1.json"), d.read("node2.json")
	d.overrideAt(3)
	d.run("node remove node2 --timeout 2m --credentials first.json")
	end(nodes[2], syscall.SIGKILL)
	onItsHost := d.read("node3.json")
	stolen := d.setAside()

	d.write("node1.json", first)
	d.write("node2.json", second)
	d.serve(1)
	d.serve(2)
	d.upload(site, 0, 0, 1)
	d.run("node remove node3 --timeout 2m")
	d.upload(site, 0, 1, 1)
	if d.readsTheState(stolen, "node3") {
		t.Error("the removed machine's file has read the whole state")
	}
	d.write("node3.json", onItsHost)
	d.serve(3)
	if within(10*time.Second, func() bool { return strings.Contains(d.read("node1.log"), "has gone on without this node") }) {
		t.Errorf("the removed machine has stopped the cluster; node1 serves: %v, node3 serves: %v", d.passesBarrier("all.json", 1), d.passesBarrier("all.json", 3))
	}
}

// The earlier side has been told by the later one's leader, ten times a second, that it is serving.
func TestTheEarlierOfTwoOverridesThatHaveRemovedEachOtherCannotOverrideBesideTheLater(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	d.overrideTwiceAndRemoveEachOther(func() {})
	await(t, "node1 to hear of the later override", func() bool { return strings.Contains(d.read("node1.log"), "has gone on without this node") })
	await(t, "node2 to serve", func() bool { return d.passesBarrier("all.json", 2) })
	await(t, "node1 to say that it is out", func() bool {
		status, _ := d.client("all.json").StatusAt(t.Context(), 0)
		return strings.Contains(strings.Join(status.Summary, "\n"), "of which this node is no member")
	})
	await(t, "node1 to refuse an override", func() bool {
		_, stderr, _ := d.try("node override node1 --credentials all.json")
		return strings.Contains(stderr, "node2 has a newer ledger")
	})
}

func TestOfTwoOverridesThatHaveReplacedEachOtherOnlyOneServes(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	for _, name := range []string{"first.json", "second.json", "all.json"} {
		d.write(name, d.read("admin.json"))
	}
	goOnAlone := func(survivor, rival, credentials string) {
		flags := " --timeout 2m --credentials " + credentials
		await(t, "the override", func() bool { _, _, err := d.try("node override --confirm " + survivor + flags); return err == nil })
		fresh := must(local.Addresses(1))[0]
		d.run(fmt.Sprintf("node replace %s %s,%s --dir . --data-dir fresh", rival, fresh.Public, fresh.Peer) + flags)
	}
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	unchanged := d.read("node2.json")
	goOnAlone("node1", "node2", "first.json")
	end(nodes[0], syscall.SIGKILL)
	d.write("node2.json", unchanged)
	unchanged = d.read("node1.json")
	d.serve(2)
	goOnAlone("node2", "node1", "second.json")
	d.write("node1.json", unchanged)
	d.serve(1)
	await(t, "node1 to hear of the later override", func() bool { return strings.Contains(d.read("node1.log"), "has gone on without this node") })
	await(t, "node2 to serve", func() bool { return d.passesBarrier("all.json", 2) })
	if d.passesBarrier("all.json", 1) {
		t.Error("both overrides serve")
	}
}

// serveUnheard starts a node that listens where the others do not look for it, so that it learns only what it asks for.
func (d desk) serveUnheard(node int) {
	name := fmt.Sprintf("node%d", node)
	cfg := must(config.Load(d.file("%s.json", name)))
	cfg.PeerListen = must(local.Addresses(1))[0].Peer
	ensure(cfg.Save(d.file("%s.json", name)))
	d.servePatiently(node)
}

// servePatiently starts a node with a new log. It waits for a removed machine that takes its call for as long as need be.
func (d desk) servePatiently(node int) {
	log := d.file("node%d.log", node)
	ensure(os.Remove(log))
	cmd := d.command(fmt.Sprintf("serve --log-level debug --config node%d.json", node))
	cmd.Env = append(cmd.Env, patientWithOutsiders+"=1")
	p := must(local.Start(cmd, log))
	d.Cleanup(func() { end(p, syscall.SIGTERM) })
}

// stopsUnanswering demands that node1 hears of an override before it has led anybody.
func (d desk) stopsUnanswering() {
	logged := func(words string) bool { return strings.Contains(d.read("node1.log"), words) }
	await(d.T, "node1 to stop or to lead", func() bool { return logged("has gone on without this node") || logged("the ledger has a leader") })
	if logged("the ledger has a leader") {
		d.Error("the earlier side has served beside the later one")
	}
}

// node1 starts the moment that node2's file has its new certificate, and before node2's notices can reach it.
func TestTheEarlierOfTwoOverridesThatHaveRemovedEachOtherDoesNotServeAtItsStart(t *testing.T) {
	d := newDesk(t)
	d.overrideTwice(".", func() {})
	d.serveUnheard(1)
	d.stopsUnanswering()
}

// The earlier side has never been overridden, and its file no longer has the address of the machine that it has replaced.
func TestANodeHearsAtItsStartOfTheOverrideOfAMachineThatWasReplaced(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	d.write("second.json", d.read("admin.json"))
	unchanged := d.read("node2.json")
	end(nodes[1], syscall.SIGKILL)
	nodes[1] = d.place("replace", 2)
	d.survives(1)
	for _, node := range nodes {
		end(node, syscall.SIGKILL)
	}
	first := d.read("node1.json")
	d.write("node2.json", unchanged)
	d.serve(2)
	d.goOnAlone("node2", "second.json", "node1", "node3")
	d.write("node1.json", first)
	d.serveUnheard(1)
	d.stopsUnanswering()
}

// Neither side has heard of the other when the operator, at the earlier one, removes the later one's survivor.
func TestOfTwoOverridesOnlyOneServesIfTheEarlierRemovesTheLaterOnesSurvivorAfterwards(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	for _, name := range []string{"first.json", "second.json", "all.json"} {
		d.write(name, d.read("admin.json"))
	}
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	d.goOnAlone("node1", "first.json", "node3")
	end(nodes[0], syscall.SIGKILL)
	first := d.read("node1.json")
	later := d.serve(2)
	d.goOnAlone("node2", "second.json", "node1", "node3")
	end(later, syscall.SIGKILL)
	second := d.read("node2.json")
	d.write("node1.json", first)
	earlier := d.serve(1)
	d.run("node remove node2 --timeout 2m --credentials first.json")
	d.write("node2.json", second)
	end(earlier, syscall.SIGKILL)
	d.servePatiently(1) // so that it is not serving yet when it is asked
	await(t, "node1 to listen", func() bool { return strings.Contains(d.read("node1.log"), "listening") })
	d.servePatiently(2)
	logged := func(words string) bool { return strings.Contains(d.read("node2.log"), words) }
	await(t, "node2 to stop or to lead", func() bool { return logged("does not accept its override") || logged("the ledger has a leader") })
	if logged("the ledger has a leader") {
		t.Fatal("both overrides serve")
	}
	await(t, "node1 alone to serve", func() bool { return d.passesBarrier("all.json", 1) && !d.passesBarrier("all.json", 2) })
}
