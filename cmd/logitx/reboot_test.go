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
	"github.com/lanternway/logitx/internal/disk/volume"
	"github.com/lanternway/logitx/internal/wire"
)

// foundThree sets up three nodes by hand, starts them, and enrols a site.
func (d desk) foundThree() []*local.Process { return d.foundThreeAt(wire.NewestLevel) }

func (d desk) foundThreeAt(level wire.Level) (nodes []*local.Process) {
	hosts := ""
	for _, a := range must(local.Addresses(3)) {
		hosts += " " + a.Public + "," + a.Peer
	}
	d.run("init --dir . --data-dir {name}" + hosts)
	for node := 1; node <= 3; node++ {
		name := fmt.Sprintf("node%d.json", node)
		d.write(name, strings.Replace(d.read(name), fmt.Sprint(`"founding_level": `, wire.NewestLevel), fmt.Sprint(`"founding_level": `, level), 1))
		d.run("create --config " + name)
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
	ensure(os.RemoveAll(cfg.MarkerDir))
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

// reboot does to a node what deploy/logitx.service and the machine do, and starts it again.
func (d desk) reboot(node int, p *local.Process) *local.Process {
	d.Helper()
	end(p, syscall.SIGUSR2)
	if p.Err != nil {
		d.Errorf("node%d stopped with %v", node, p.Err)
	}
	d.loseMemory(node)
	return d.serve(node)
}

func TestACleanRebootBesideADeadNodeIsNoOutage(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	site := d.client("site.json")
	end(nodes[2], syscall.SIGKILL)
	first := d.upload(site, 0, 0, 1)
	for round, i := range []int{0, 1, 1} {
		nodes[i] = d.reboot(i+1, nodes[i])
		d.upload(site, i, 1, uint64(round+1))
		if again := d.upload(site, i, 0, 1); again != first {
			t.Errorf("got %v, not %v", again, first)
		}
	}

	// A plain stop keeps the marker where it is, so both can be stopped with no node left to hold one.
	for i := range 2 {
		end(nodes[i], syscall.SIGTERM)
	}
	d.serve(1)
	d.serve(2)
	d.upload(site, 0, 2, 1)
}

// These two follow "Reboots and the rollback marker" in docs/guides/install.md.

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
	await(d.T, "status to say "+words, func() bool { return strings.Contains(d.summary(), words) })
}

// summary is what status prints, whatever its exit code.
func (d desk) summary() string {
	stdout, _, _ := d.try("status")
	return stdout
}

// A sole voter that reboots waits for a node that was added and never started.
func TestStatusDoesNotPromiseARebootToASoleVoterWithAnAbsentMember(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	a := must(local.Addresses(1))[0]
	d.run(fmt.Sprintf("node add node2 %s,%s --dir . --data-dir {name} --timeout 2m", a.Public, a.Peer), "is a member")
	status := d.status()
	words := strings.Join(status.Summary, "\n")
	if status.Tolerates.Reboots != 0 || !strings.Contains(words, "may stop until node2") {
		t.Errorf("status tolerates %+v, and says:\n%s", status.Tolerates, words)
	}

	d.run("node remove node2")
	if status := d.status(); status.Tolerates.Reboots != 1 {
		t.Errorf("without that member, status tolerates %+v", status.Tolerates)
	}
}

// The marker that node1 leaves behind must be compared with the disk that it comes back with.
func TestACleanRebootDoesNotVouchForAnOlderImage(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	site := d.client("site.json")
	end(nodes[0], syscall.SIGTERM)
	ensure(os.CopyFS(d.file("image"), os.DirFS(d.file("node1"))))
	nodes[0] = d.serve(1)
	d.survives(1)
	end(nodes[2], syscall.SIGKILL)
	d.upload(site, 0, 0, 1)

	end(nodes[0], syscall.SIGUSR2)
	d.contains("the log", d.read("node1.log"), "left the rollback marker with another node")
	d.loseMemory(1)
	ensure(os.RemoveAll(d.file("node1")))
	ensure(os.Rename(d.file("image"), d.file("node1")))
	d.serve(1)
	vouched := func() bool { return strings.Contains(d.read("node1.log"), "shows that its log is current") }
	await(t, "node1 to start", func() bool {
		return vouched() || strings.Contains(d.summary(), "waits for a leader or for every voter")
	})
	if within(5*time.Second, vouched) {
		t.Error("a disk from before a receipt was taken for current")
	}
}

// Here neither the anchor nor the holder's recollection has anything against the disk, so only the marker's stamp can tell.
func TestACleanRebootDoesNotVouchForAnOlderImageOrAnyOtherLog(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	end(nodes[2], syscall.SIGKILL)
	d.upload(d.client("site.json"), 0, 0, 1)
	end(nodes[0], syscall.SIGUSR2)
	d.contains("the log", d.read("node1.log"), "left the rollback marker with another node")
	d.loseMemory(1)

	ensure(nodes[1].Signal(syscall.SIGSTOP))
	unheard := d.serve(1) // which writes to the log
	await(t, "node1 to wait", func() bool { return strings.Contains(d.summary(), "after a reboot this node cannot tell") })
	end(unheard, syscall.SIGTERM)
	ensure(nodes[1].Signal(syscall.SIGCONT))
	d.serve(1)
	if within(5*time.Second, func() bool { return strings.Contains(d.read("node1.log"), "shows that its log is current") }) {
		t.Error("the marker was taken for that of a log which has changed since")
	}
}

// The founder's host has a copy of its file, which "logitx node add" does not reach.
func TestAFounderGivesNoSecondVoteUntilItsFileNamesTheNewcomer(t *testing.T) {
	d := newDesk(t)
	addresses := must(local.Addresses(2))
	d.run(fmt.Sprintf("init --dir . --data-dir {name} %s,%s", addresses[0].Public, addresses[0].Peer))
	d.run("create --config node1.json")
	copyOut := func() { ensure(os.WriteFile(d.file("installed.conf"), []byte(d.read("node1.json")), 0o600)) }
	copyOut()
	d.start("serve --config installed.conf", "node1.log")
	d.run("status --wait --timeout 2m")

	d.run(fmt.Sprintf("node add node2 %s,%s --dir . --data-dir {name} --timeout 2m", addresses[1].Public, addresses[1].Peer))
	d.serve(2)
	await(t, "node2 to catch up", func() bool { return d.nodeStatus(2).State == wire.NodeHealthy })
	if within(3*time.Second, func() bool { return d.nodeStatus(2).Voter }) {
		t.Fatal("node2 votes, and an old disk of node1 would not know to ask it")
	}
	d.awaitStatus("gives node2 no vote until its own file names them")
	copyOut()
	await(t, "node2 to vote", func() bool { return d.nodeStatus(2).Voter })

	// An old disk would not ask a name that it knows to have been removed.
	d.run("node remove node2 --timeout 2m")
	d.fails(fmt.Sprintf("node add node2 %s,%s --dir . --data-dir {name} --timeout 2m", addresses[1].Public, addresses[1].Peer), "choose another")
}
