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
	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

// place adds or replaces a node at a new address, and starts it.
func (d desk) place(verb string, node int) *local.Process {
	a := must(local.Addresses(1))[0]
	d.run(fmt.Sprintf("node %s node%d %s,%s --dir . --data-dir %s-{name} --timeout 2m", verb, node, a.Public, a.Peer, verb), "is a member")
	return d.serve(node)
}

func (d desk) survives(failures int) {
	d.Helper()
	await(d.T, fmt.Sprint("a cluster that survives ", failures), func() bool {
		return parse[wire.Status](d.run("status --wait --json --timeout 2m")).Survives == failures
	})
}

// readdress gives the senders the administrator's addresses.
func (d desk) readdress(senders []*sender) {
	for _, s := range senders {
		credentials := s.site.Credentials()
		credentials.Addresses = must(config.LoadCredentials(d.file("admin.json"))).Addresses
		ensure(config.WriteJSON(d.file("moved.json"), credentials))
		s.site = d.client("moved.json")
	}
}

func (d desk) senders() []*sender {
	d.run("exchange create xray --classes a,b,c --shards 100000 --items-per-shard 50")
	d.run("site add site --exchange xray --out site.json")
	return []*sender{{site: d.client("site.json")}}
}

func TestGrowReplaceAndShrinkUnderUploads(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	senders, nodes := d.senders(), map[int]*local.Process{}
	d.fails("node remove node1", "only voter")
	d.fails("node remove \xff", "lower-case letters")
	for _, size := range []int{3, 5} {
		during(d, senders, func() {
			nodes[size-1], nodes[size] = d.place("add", size-1), d.place("add", size)
			d.survives(size / 2)
		})
	}
	d.fails("node add node2 127.0.0.1:1 --dir .", "already a member")
	during(d, senders, func() {
		end(nodes[2], syscall.SIGKILL)
		nodes[2] = d.place("replace", 2)
		d.survives(2)
		d.run("node remove node5 --timeout 2m", "no longer")
	})
	d.run("node remove node1 --timeout 2m", "no longer")
	d.kill(d.pid(1))
	d.survives(1)
	end(nodes[3], syscall.SIGKILL)
	d.readdress(senders)
	settle(d, senders, 0) // the machine that replaced node2
	d.run("audit-log", "asked to add node4 at", "asked to replace node2", "asked to remove node1")
}

func TestOverrideAfterTwoOfThreeDisksAreLost(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	senders := d.senders()
	during(d, senders, func() {})
	settle(d, senders, 0)
	await(t, "an override to be refused", func() bool {
		_, stderr, _ := d.try("node override node1")
		return strings.Contains(stderr, "nothing to override")
	})
	d.kill(d.pid(2), d.pid(3))
	for node := 2; node <= 3; node++ {
		ensure(os.RemoveAll(d.file("node%d", node)))
		d.serve(node)
	}
	await(t, "status to point to the override", func() bool { return strings.Contains(d.run("status"), "node override") })
	d.run("node override node1", "given up", "Nothing has been done")
	d.fails("node override node1 --confirm --config absent.json", "needs the file of node1")
	d.fails("node override node1 --confirm --config node2.json", "needs the file that node1 runs with")
	d.run("node override node1 --confirm", "Done")
	d.run("open --timeout 2m")
	d.survives(1)
	d.kill(d.pid(1))
	settle(d, senders, 2)
	if next := d.upload(senders[0].site, 1, 0, 2); next.Version < 1<<22 {
		t.Errorf("version %d is of the old history", next.Version)
	}
	d.run("audit-log", "the disk of node1 by an override")
}

func unusedHost() string {
	a := must(local.Addresses(1))[0]
	return a.Public + "," + a.Peer
}

// After a restore there are two set-up directories, and every example of "logitx node" names the earlier one.
func TestANodeIsNotAddedFromAnotherClustersSetUpDirectory(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run("backup monday")
	d.run("restore --backup monday --authority authority.json --dir rehearsal " + unusedHost())
	stdout, _, err := d.try("node add node2 " + unusedHost() + " --dir rehearsal")
	members := len(parse[wire.Status](d.run("status --json")).Nodes)
	if err == nil {
		written, running := must(config.Load(d.file("rehearsal/node2.json"))), must(config.Load(d.file("node1.json")))
		t.Errorf("the command wrote a file for cluster %s, which can never join cluster %s, and said:\n%s", written.Cluster, running.Cluster, stdout)
	}
	if members != 1 {
		t.Errorf("the cluster now has %d members", members)
	}
}

// Their --help describes --timeout as "how long to keep trying". "site list" passes, and is the control.
func TestCommandsAboutNodesKeepTryingForTheirTimeout(t *testing.T) {
	d := newDesk(t)
	d.run("init --dir . " + unusedHost()) // and no node is started
	for _, line := range []string{
		"site list --exchange x",
		"node remove node1",
		"node override node1",
		"node add node2 127.0.0.1:1,127.0.0.1:2 --dir .",
		"node replace node1 127.0.0.1:1,127.0.0.1:2 --dir .",
	} {
		began := time.Now()
		d.fails(line + " --timeout 2s")
		if took := time.Since(began); took < 2*time.Second {
			t.Errorf("logitx %s --timeout 2s gave up after %v", line, took.Round(time.Millisecond))
		}
	}
}

func TestANodeIsNotAddedWithACertificateThatNoClientTrusts(t *testing.T) {
	d := newDesk(t)
	issuer := must(pki.NewAuthority("hospital"))
	own := must(issuer.Public("", "", 0, nil, "127.0.0.1"))
	d.write("own.pem", own.Certificate+own.Key)
	const flags = " --dir . --data-dir {name} "
	const certificate = "--public-cert own.pem --public-key own.pem "
	addresses := must(local.Addresses(2))
	d.run("init" + flags + certificate + addresses[0].Public + "," + addresses[0].Peer)
	admin := must(config.LoadCredentials(d.file("admin.json")))
	admin.CA = issuer.Certificate // in place of the system's authorities
	ensure(config.WriteJSON(d.file("admin.json"), admin))
	d.run("create --config node1.json")
	d.serve(1)
	d.run("status --wait --timeout 2m")
	add := "node add node2 --timeout 2m" + flags + addresses[1].Public + "," + addresses[1].Peer + " "
	d.fails(add, "--public-cert")
	ensure(os.Rename(d.file("node1.json"), d.file("on-its-host")))
	d.fails(add, "--public-cert")
	ensure(os.Rename(d.file("on-its-host"), d.file("node1.json")))
	if members := len(d.status().Nodes); members != 1 {
		t.Errorf("the cluster has %d members", members)
	}
	d.run(add + certificate)
}

func TestANodeIsNotAddedWithAnOwnCertificateIfClientsTrustOnlyTheAuthority(t *testing.T) {
	d := newDesk(t)
	d.foundThree()
	d.fails("node add node4 127.0.0.1:1,127.0.0.1:2 --dir . --public-cert own.pem --public-key own.pem --timeout 2m", "leave out --public-cert")
}

func TestAReplacementFromAnOldCopyOfTheSetUpDirectoryEndsThePresentFile(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGKILL)
	authority, file, self := d.read("authority.json"), d.read("node3.json"), d.setAside().Self()
	replace := func() uint64 {
		d.write("authority.json", authority)
		d.write("node3.json", file)
		d.run("node replace node3 --dir . --timeout 2m " + self.Public + "," + self.Peer)
		return d.setAside().Succession
	}
	if first, second := replace(), replace(); second <= first {
		t.Errorf("the second file has the succession %d, and does not end the first with %d", second, first)
	}
}

func TestAReplacementWritesItsFileThoughTheNumbersAreYearsAhead(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGKILL)
	must(d.client("admin.json").EndNode(t.Context(), "node9", 1<<50, 0))
	d.place("replace", 3)
}
