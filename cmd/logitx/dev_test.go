package main

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// withSite makes an exchange and its one site, whose credentials are site.json.
func (d desk) withSite() {
	d.run("exchange create xray --classes a,b,c --shards 51 --items-per-shard 20")
	d.run("site add clinic-7 --exchange xray --out site.json")
}

func TestDevReportsFaultsAndResumes(t *testing.T) {
	d := newDesk(t)
	dev := d.dev("--nodes 3")
	if s := d.status(); !s.Healthy || s.Survives != 1 || len(s.Nodes) != 3 {
		t.Errorf("admin.json came before the cluster was ready: %+v", s)
	}
	d.fails("dev --dir .", "another")
	d.withSite()
	site, admin := d.client("site.json"), d.read("admin.json")
	receipt := d.upload(site, 0, 7, 1)

	pids := []int{d.pid(1), d.pid(2), d.pid(3)}
	d.kill(pids[0])
	await(t, "the command that restarts node1", func() bool { return strings.Contains(d.read("dev.log"), "serve --config "+d.file("node1.json")) })
	d.upload(site, 1, 8, 1)
	d.run("status", "node1 is unreachable")
	d.fails("status --wait --timeout 1s", "did not become healthy")

	ensure(syscall.Kill(pids[1], syscall.SIGSTOP))
	if s := d.status(); s.Serving || s.Node != "node3" {
		t.Errorf("with one node dead and one hung: %+v", s)
	}

	end(dev, syscall.SIGINT)
	if dev.Err != nil || !gone(pids[1]) || !gone(pids[2]) || exists(d.file("admin.json")) {
		t.Errorf("after Ctrl-C: %v, and a node or admin.json may be left", dev.Err)
	}
	s := parse[wire.Status](d.fails("status --json --credentials dev.json", "no node answered"))
	if s.Serving || len(s.Nodes) != 3 || !strings.Contains(s.Nodes[0].Why, "refused") {
		t.Errorf("with no node: %+v", s)
	}
	d.fails("dev --dir . --nodes 5", "has 3 nodes")

	ensure(os.RemoveAll(d.file("node3")))
	dev = d.dev("")
	if d.read("admin.json") != admin {
		t.Error("the cluster resumed with other credentials")
	}
	if again := d.upload(site, 2, 7, 1); again != receipt {
		t.Errorf("the wiped node gave %v, not %v", again, receipt)
	}

	pids = []int{d.pid(1), d.pid(2), d.pid(3)}
	end(dev, syscall.SIGKILL)
	for _, pid := range pids {
		await(t, "the nodes to end with their parent", func() bool { return gone(pid) })
	}
}

func TestDevNeverCreatesALostDiskAgain(t *testing.T) {
	d := newDesk(t)
	dev := d.dev("")
	d.withSite()
	receipt := d.upload(d.client("site.json"), 0, 7, 1)
	d.kill(d.pid(1))
	<-dev.Done

	dev = d.dev("")
	if again := d.upload(d.client("site.json"), 0, 7, 1); again != receipt {
		t.Errorf("got %v, not %v", again, receipt)
	}
	end(dev, syscall.SIGTERM)

	ensure(os.RemoveAll(d.file("node1")))
	d.fails("create --config node1.json", "used to create a disk already")
	d.start("dev --dir .", "dev.log")
	await(t, "dev to say why it waits", func() bool { return strings.Contains(d.read("dev.log"), "node1 is waiting") })
	if exists(d.file("admin.json")) {
		t.Error("a cluster that has lost everything is said to be ready")
	}
}
