//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
)

// /dev/shm is open to every user of the machine, and is empty after a reboot. The marker's place there is no secret:
// it is made of the node's name and the cluster's, which is in the certificate that the node shows to anyone.
func TestANodeDoesNotWriteItsMarkerThroughALinkThatSomebodyHasPlanted(t *testing.T) {
	d := newDesk(t)
	addresses := must(local.Addresses(1))
	d.run("init --dir . --data-dir {name} " + addresses[0].Public + "," + addresses[0].Peer)
	d.run("create --config node1.json")
	before := d.read("node1.json")
	markerDir := must(config.Load(d.file("node1.json"))).MarkerDir
	defer os.RemoveAll(markerDir)
	ensure(os.RemoveAll(markerDir))
	ensure(os.Mkdir(markerDir, 0o777))
	ensure(os.Chmod(markerDir, 0o777))
	ensure(os.Symlink(d.file("node1.json"), filepath.Join(markerDir, "witness")))
	node := d.serve(1)
	await(t, "the node to refuse the directory", func() bool { return node.Ended() || d.read("node1.json") != before })
	if d.read("node1.json") != before {
		t.Fatalf("the node has written over its own file, which now begins %q", d.read("node1.json")[:40])
	}
	d.contains("the log", d.read("node1.log"), "can be written by others")
}

func TestAStrangerWhoTakesTheMarkersNameDoesNotKeepANodeFromStarting(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can make another user's directory")
	}
	const nobody = 65534
	d := newDesk(t)
	addresses := must(local.Addresses(1))
	d.run("init --dir . --data-dir {name} " + addresses[0].Public + "," + addresses[0].Peer)
	taken := must(config.Load(d.file("node1.json"))).MarkerDir
	t.Cleanup(func() {
		for _, dir := range must(filepath.Glob(taken + "*")) {
			ensure(os.RemoveAll(dir))
		}
	})
	for _, dir := range []string{taken, taken + "+1"} {
		ensure(os.Mkdir(dir, 0o700))
		ensure(os.Chown(dir, nobody, nobody))
	}
	markers := func() []string { return must(filepath.Glob(taken + "*/witness")) }
	d.run("create --config node1.json")
	first := markers()
	if len(first) != 1 || filepath.Dir(first[0]) == taken || filepath.Dir(first[0]) == taken+"+1" {
		t.Fatalf("the markers are %v", first)
	}
	// The node keeps to that marker, also once the stranger has let go of the name.
	for range 2 {
		node := d.serve(1)
		d.run("status --wait --timeout 2m")
		end(node, syscall.SIGKILL)
		if now := markers(); !slices.Equal(now, first) {
			t.Fatalf("the markers were %v, and are now %v", first, now)
		}
		ensure(os.RemoveAll(taken))
	}
}
