package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/local"
	"github.com/lanternway/logitx/internal/volume"
)

// foundThree sets up three nodes by hand, starts them, and enrols a site.
func (d desk) foundThree() (nodes []*local.Process) {
	hosts := ""
	for _, a := range must(local.Addresses(3)) {
		hosts += " " + a.Public + "," + a.Peer
	}
	d.run("init --dir . --data-dir {name}" + hosts)
	for node := 1; node <= 3; node++ {
		d.run(fmt.Sprintf("create --config node%d.json", node))
	}
	for node := 1; node <= 3; node++ {
		nodes = append(nodes, d.serve(node))
	}
	d.run("status --wait --timeout 2m")
	d.withSite()
	return nodes
}

// loseMemory does to a stopped node what a reboot does.
func (d desk) loseMemory(node int) {
	cfg := must(config.Load(d.file("node%d.json", node)))
	ensure(os.RemoveAll(cfg.WitnessDir))
}

func TestAMarkerOnTheDatasFileSystemIsRefused(t *testing.T) {
	d := newDesk(t)
	if must(volume.Of(d.dir)).InMemory {
		t.Skip("the temporary directory is in memory, where a marker is safe")
	}
	a := must(local.Addresses(1))[0]
	host := a.Public + "," + a.Peer
	d.fails("init --dir . --data-dir data --marker-dir data/marker "+host, "outside data_dir")
	d.run("init --dir . --data-dir data --marker-dir {name}-marker " + host)
	for _, command := range []string{"create", "serve"} {
		d.fails(command+" --config node1.json", d.file("node1-marker"), "same file system")
	}
}

// These two follow "Reboots and the rollback marker" in docs/operations.md.

func TestRemovingADeadNodeLetsTheOthersLosePower(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	site := d.client("site.json")
	end(nodes[2], syscall.SIGKILL)
	receipt := d.upload(site, 0, 0, 1)
	d.run("node remove node3")
	end(nodes[0], syscall.SIGKILL)
	d.loseMemory(1)
	d.serve(1)
	if again := d.upload(site, 0, 0, 1); again != receipt {
		t.Errorf("got %v, not %v", again, receipt)
	}
	d.upload(site, 0, 1, 1)
}

func TestAnEmptyNodeInADeadOnesPlaceEndsTheWait(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	site := d.client("site.json")
	end(nodes[2], syscall.SIGKILL)
	receipt := d.upload(site, 0, 0, 1)
	end(nodes[0], syscall.SIGKILL)
	d.loseMemory(1)
	d.serve(1)
	d.awaitStatus("after a reboot this node cannot tell")

	ensure(os.RemoveAll(d.file("node3")))
	d.loseMemory(3)
	d.serve(3)
	if again := d.upload(site, 0, 0, 1); again != receipt {
		t.Errorf("got %v, not %v", again, receipt)
	}
	d.run("status --wait --timeout 2m")
}

func (d desk) awaitStatus(words string) {
	d.Helper()
	await(d.T, "status to say "+words, func() bool {
		stdout, _, _ := d.try("status")
		return strings.Contains(stdout, words)
	})
}
