package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/wire"
)

func (d desk) cutPower(nodes []*local.Process) {
	for i, p := range nodes {
		end(p, syscall.SIGKILL)
		d.loseMemory(i + 1)
	}
}

func (d desk) foundOne() *local.Process {
	a := must(local.Addresses(1))[0]
	d.run(fmt.Sprintf("init --dir . --data-dir {name} %s,%s", a.Public, a.Peer))
	d.run("create --config node1.json")
	node := d.serve(1)
	d.run("status --wait --timeout 2m")
	d.withSite()
	return node
}

// awaitVouches demands that the audit log comes to have so many, and only the incarnation that the cluster began with.
func (d desk) awaitVouches(n int) {
	d.Helper()
	var log string
	await(d.T, "the audit log", func() bool {
		log, _, _ = d.try("audit-log")
		return strings.Count(log, "admin vouched") >= n
	})
	if strings.Count(log, "admin vouched") != n || strings.Count(log, "began history") != 1 {
		d.Errorf("want %d vouches and one history in:\n%s", n, log)
	}
}

func TestVouchingEndsTheWaitForADeadNodeAfterAPowerCut(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	site := d.client("site.json")
	saved := d.upload(site, 0, 0, 1)
	d.run("node vouch node1 --confirm", "Nothing has been done")
	d.cutPower(nodes)

	nodes[0] = d.serve(1)
	d.fails("node vouch node1 --confirm --timeout 5s", "majority")
	nodes[1] = d.serve(2)
	d.awaitStatus("`logitx node vouch node1 --confirm`")
	d.run("node vouch node1", "without node3", "Nothing has been done")
	d.fails("node vouch node1 --confirm --config node2.json", "the file that node1 runs with")
	d.fails("node vouch node7 --confirm", "node7")
	if err := site.CallAt(t.Context(), 0, http.MethodPost, "/v1/vouch", wire.Vouch{Confirm: true}, nil); !wire.IsRefusal(err, wire.Forbidden) {
		t.Errorf("a site's vouch got %v", err)
	}

	// A word ends with its process, but its line for the audit log does not.
	d.run("node vouch node1 --confirm", "goes on without node3")
	end(nodes[0], syscall.SIGKILL)
	d.serve(1)
	d.run("node vouch node2 --confirm", "goes on without node3")
	d.awaitStatus("`logitx node vouch node1 --confirm`")
	d.run("node vouch node1 --confirm", "goes on without node3")
	if again := d.upload(site, 1, 0, 1); again != saved {
		t.Errorf("got %v, not %v", again, saved)
	}
	d.upload(site, 0, 0, 2)
	d.awaitVouches(3)
	d.serve(3)
	d.survives(1)
}

func TestNoVouchIsTakenForARestoredDisk(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	site := d.client("site.json")
	end(nodes[0], syscall.SIGTERM)
	takeImage(d.file("image"), d.file("node1"))
	copyFiles(d.file("copy"), d.file("node1"))
	nodes[0] = d.serve(1)
	d.survives(1)
	end(nodes[2], syscall.SIGKILL)
	d.upload(site, 0, 0, 1)
	d.upload(site, 1, 0, 2)
	time.Sleep(time.Second) // for a report, from which node2 learns what node1 has saved
	for _, backup := range []string{"image", "copy"} {
		d.cutPower(nodes[:1])
		ensure(os.RemoveAll(d.file("node1")))
		ensure(os.Rename(d.file("%s", backup), d.file("node1")))
		nodes[0] = d.serve(1)
		d.awaitStatus("older than another node recalls it")
		d.fails("node vouch node1 --moved --confirm", "known to be old")
		if said := d.summary(); strings.Contains(said, "vouch node1") {
			t.Errorf("status advises a vouch:\n%s", said)
		}
	}
}

// The holder has lost power too, but no node can know that.
func TestAVouchAfterACleanShutdownAsksAboutTheHolder(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	end(nodes[0], syscall.SIGUSR2)
	holder, other := 2, 3
	if strings.Contains(d.read("node1.log"), `"holder":"node3"`) {
		holder, other = 3, 2
	}
	d.loseMemory(1)
	end(nodes[holder-1], syscall.SIGKILL)
	d.serve(1)
	command := fmt.Sprintf("node vouch node1 --stopped node%d --confirm", holder)
	d.awaitStatus(command)
	d.fails("node vouch node1 --confirm", "may have left its rollback marker", command)
	d.run(command)
	d.upload(d.client("site.json"), other-1, 0, 1)
}

func TestASoleNodeNeedsAnOperatorOnlyIfItsFilesAreCopies(t *testing.T) {
	d := newDesk(t)
	node := d.foundOne()
	site := d.client("site.json")
	saved := d.upload(site, 0, 0, 1)
	anchor := d.file("node1/ledger/anchor")
	for _, harmless := range []func(){
		func() {},
		func() {
			ensure(filepath.WalkDir(d.file("node1"), func(path string, _ os.DirEntry, _ error) error { return os.Chown(path, os.Getuid(), os.Getgid()) }))
		},
		func() {
			ensure(os.Rename(d.file("node1"), d.file("moved")))
			d.write("node1.json", strings.Replace(d.read("node1.json"), `"data_dir": "node1"`, `"data_dir": "moved"`, 1))
			anchor = d.file("moved/ledger/anchor")
		},
		func() { ensure(os.Link(anchor, anchor+".new")) },
		func() { ensure(os.Truncate(anchor, 20)) },
		func() { ensure(os.Remove(anchor)) },
	} {
		d.cutPower([]*local.Process{node})
		ensure(os.RemoveAll(anchor + ".new"))
		harmless()
		node = d.serve(1)
		d.upload(site, 0, 0, 1)
	}

	end(node, syscall.SIGTERM)
	ensure(os.Rename(d.file("moved"), d.file("old")))
	copyFiles(d.file("moved"), d.file("old"))
	node = d.serve(1)
	d.awaitStatus("`logitx node vouch node1 --moved --confirm`")
	d.fails("node vouch node1 --confirm", "files are copies")
	d.run("node vouch node1 --moved --confirm")
	d.awaitVouches(1)
	d.cutPower([]*local.Process{node})
	d.serve(1)
	if again := d.upload(site, 0, 0, 1); again != saved {
		t.Errorf("got %v, not %v", again, saved)
	}
}

func TestNodesThatTrustTheirDisksResumeWithoutADeadNode(t *testing.T) {
	d := newDesk(t)
	hosts := ""
	for _, a := range must(local.Addresses(3)) {
		hosts += " " + a.Public + "," + a.Peer
	}
	d.run("init --dir default"+hosts, "node vouch", "--trust-disk", "--marker-dir")
	if strings.Contains(d.read("default/node1.json"), "trust") {
		t.Error("a default file has a key that the earlier release refuses")
	}
	d.run("init --dir . --data-dir {name} --trust-disk"+hosts, "Never restore an image")
	var nodes []*local.Process
	for node := 1; node <= 3; node++ {
		d.run(fmt.Sprintf("create --config node%d.json", node))
	}
	for node := 1; node <= 3; node++ {
		nodes = append(nodes, d.serve(node))
	}
	d.run("status --wait --timeout 2m", "trust_disk is set on node1, node2, node3")
	d.withSite()
	site := d.client("site.json")
	saved := d.upload(site, 0, 0, 1)

	d.cutPower(nodes)
	nodes = []*local.Process{d.serve(1), d.serve(2)}
	if again := d.upload(site, 0, 0, 1); again != saved {
		t.Errorf("got %v, not %v", again, saved)
	}

	d.cutPower(nodes)
	ensure(os.Rename(d.file("node1"), d.file("old")))
	copyFiles(d.file("node1"), d.file("old"))
	d.serve(1)
	d.serve(2)
	d.awaitStatus("`logitx node vouch node1 --moved --confirm`")
	if within(3*time.Second, func() bool { return d.passesBarrier("admin.json", 2) }) {
		t.Error("a node goes on with copied files")
	}
}
