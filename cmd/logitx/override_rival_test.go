package main

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config"
)

// overrideTwiceAndRemoveEachOther has node1 go on alone, and then node2 while node1 is down. It leaves both running,
// and neither's file knows of the other's removals. The credentials in all.json lead to both.
func (d desk) overrideTwiceAndRemoveEachOther(between func()) {
	nodes := d.foundThree()
	for _, name := range []string{"first.json", "second.json", "all.json"} {
		d.write(name, d.read("admin.json"))
	}
	goOnAlone := func(survivor, rival, credentials string) {
		flags := " --timeout 2m --credentials " + credentials
		await(d.T, "the override", func() bool { _, _, err := d.try("node override --confirm " + survivor + flags); return err == nil })
		d.run("node remove " + rival + flags)
		d.run("node remove node3" + flags)
	}
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	unchanged := d.read("node2.json")
	goOnAlone("node1", "node2", "first.json")
	end(nodes[0], syscall.SIGKILL)
	d.write("node2.json", unchanged)
	unchanged = d.read("node1.json")
	between()
	d.serve(2)
	goOnAlone("node2", "node1", "second.json")
	d.write("node1.json", unchanged)
	d.serve(1)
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

// Whoever has a removed machine, and even the token, can do all that the operator did at node2 but sign a certificate.
func TestARemovedMachinesOwnOverrideAndRemovalsStopNobody(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	d.overrideTwiceAndRemoveEachOther(func() { ensure(os.Remove(d.file("authority.json"))) })
	await(t, "node1 to serve", func() bool { return d.passesBarrier("all.json", 1) })
	if within(10*time.Second, func() bool { return strings.Contains(d.read("node1.log"), "has gone on without this node") }) {
		t.Error("the removed machine has stopped node1")
	}
}
