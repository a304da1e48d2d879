package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/ledger/transport"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// The holder of a removed node's file speaks to the nodes that are left, about what has happened since the removal.
func TestARemovedNodeCanNeitherReadNorChangeTheCluster(t *testing.T) {
	t.Parallel()
	for name, retire := range map[string]func(d desk, old *config.Node){
		"removed":  func(d desk, _ *config.Node) { d.run("node remove node3 --timeout 2m") },
		"replaced": func(d desk, _ *config.Node) { d.place("replace", 3) },
		"replaced at its address": func(d desk, old *config.Node) {
			d.run(fmt.Sprintf("node replace node3 %s,%s --dir . --data-dir again --timeout 2m", old.Self().Public, old.Self().Peer))
			d.serve(3)
		},
		"added again at its address": func(d desk, old *config.Node) {
			d.run("node remove node3 --timeout 2m")
			d.run(fmt.Sprintf("node add node3 %s,%s --dir . --data-dir again --timeout 2m", old.Self().Public, old.Self().Peer))
			d.run("renew --dir . node3.json")
			d.serve(3)
		},
	} {
		t.Run(name, func(t *testing.T) { abuseRetiredFile(t, retire) })
	}
}

// setAside copies node3's file to where no command will change it.
func (d desk) setAside() *config.Node {
	path := filepath.Join(d.TempDir(), "node3.json")
	ensure(os.WriteFile(path, []byte(d.read("node3.json")), 0o600))
	return must(config.Load(path))
}

func abuseRetiredFile(t *testing.T, retire func(d desk, old *config.Node)) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGTERM)
	cfg := d.setAside()
	retire(d, cfg)
	d.run("status --wait --timeout 2m")
	labels := bytes.Repeat([]byte{0, 1, 1, 0, 0}, 30)
	ensure(d.client("admin.json").Call(t.Context(), http.MethodPut, "/v1/exchanges/xray/validation", wire.ValidationSet{Name: "secret", Labels: labels}, nil))
	site := d.client("site.json")
	receipt := d.upload(site, 0, 0, 1)

	network := must(peer.Listen(cfg.Name, "127.0.0.1:0", must(cfg.PeerTLS()), nil))
	defer network.Close()
	calls := transport.New(roster.Address{Name: cfg.Name, Peer: cfg.Self().Peer}, network)
	defer calls.Close()
	node1 := roster.Address{Name: cfg.Nodes[0].Name, Peer: cfg.Nodes[0].Peer}
	node2 := roster.Address{Name: cfg.Nodes[1].Name, Peer: cfg.Nodes[1].Peer}

	var stolen *exchange.State
	store := must(state.Open(vfs.Default, d.file("stolen"), slog.New(slog.DiscardHandler)))
	defer store.Close()
	_ = calls.Fetch(node1, []byte("{}"), func(_ []byte, rows io.Reader) (err error) {
		stolen, _, err = store.Restore(rows)
		return err
	})
	if stolen != nil && bytes.Equal(stolen.Exchanges[0].Validation.Labels, labels) {
		t.Error("it has read the whole state, with the validation labels")
	}

	if c, err := network.Dial(t.Context(), node1.Name, node1.Peer, "payloads/fetch/3"); err == nil {
		_ = c.SetDeadline(time.Now().Add(5 * time.Second))
		_, _ = c.Write(append(binary.LittleEndian.AppendUint32(nil, 1), receipt.Digest[:]...))
		var size uint32
		if binary.Read(c, binary.LittleEndian, &size) == nil && size < 1<<20 {
			stored := make([]byte, size)
			if _, err := io.ReadFull(c, stored); err == nil && payload.Matches(receipt.Digest, stored) {
				t.Error("it has read a site's upload")
			}
		}
	}

	// It claims to lead after an override that took over every entry.
	self := roster.Member{Name: cfg.Name, Peer: cfg.Self().Peer, Replica: 1 << 20, Voter: true}
	forged := &roster.Membership{Epoch: 1000, LogIncarnation: 1, Members: []roster.Member{self}, Forks: map[uint64]roster.Position{0: {Term: 1 << 40, Index: 1 << 40}}}
	claim := replica.Message{LogIncarnation: 1, Report: &replica.Report{Epoch: forged.Epoch, Membership: forged, Leads: true}}
	for range 10 {
		calls.Send([]replica.Envelope{{To: node1, Message: claim}, {To: node2, Message: claim}})
		time.Sleep(200 * time.Millisecond)
	}
	for _, log := range []string{"node1.log", "node2.log"} {
		if strings.Contains(d.read(log), "discarding it to rejoin") {
			t.Errorf("on its word, the node of %s has discarded its ledger", log)
		}
	}
	known := within(time.Minute, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := site.ReceiptStatusAt(ctx, 0, must(wire.ParseReceiptID(receipt.ID)))
		return err == nil
	})
	if !known {
		t.Error("the cluster no longer tells the fate of a receipt")
	}
}

// A node with an empty disk believes whoever answers first, so its file must say whom to refuse.
func TestANodeWithAnEmptyDiskRefusesARemovedNode(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	old := d.setAside()
	d.run("node remove node3 --timeout 2m", "copy them out")
	for _, node := range nodes {
		end(node, syscall.SIGKILL)
	}
	ensure(os.RemoveAll(d.file("node1")))
	d.serve(1)
	answers := func(caller *config.Node) bool {
		network := must(peer.Listen(caller.Name, "127.0.0.1:0", must(caller.PeerTLS()), nil))
		defer network.Close()
		_, err := node.AskStatus(t.Context(), network, roster.Member{Name: "node1", Peer: old.Nodes[0].Peer})
		return err == nil
	}
	member := must(config.Load(d.file("node2.json")))
	await(t, "node1 to answer a member", func() bool { return answers(member) })
	if answers(old) {
		t.Error("node1 answers the removed node")
	}
}

// The others take nothing from a retired machine, but still tell it what has become of it.
func TestARetiredMachineIsToldWhyItIsShutOut(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGTERM)
	admin, old := d.client("admin.json"), d.read("node3.json")
	self := must(config.Load(d.file("node3.json"))).Self()
	says := func(words string) {
		d.write("node3.json", old)
		process := d.serve(3)
		defer end(process, syscall.SIGTERM)
		await(t, "node3 to say: "+words, func() bool {
			status, _ := admin.StatusAt(t.Context(), 2)
			plan, _ := admin.OverrideAt(t.Context(), 2, wire.Override{})
			return strings.Contains(fmt.Sprint(status, plan), words)
		})
	}
	d.run("node remove node3 --timeout 2m")
	says("is not a member")
	d.run(fmt.Sprintf("node add node3 %s,%s --dir . --timeout 2m", self.Public, self.Peer))
	says("file is of a machine that has been removed or replaced")
}

// readsTheState says whether the holder of a file, calling itself name, can fetch node1's whole state.
func (d desk) readsTheState(cfg *config.Node, name string) bool {
	// node1 has heard of every change once it has answered a read.
	await(d.T, "node1 to answer", func() bool {
		return d.client("admin.json").CallAt(d.Context(), 0, http.MethodGet, "/v1/exchanges", nil, nil) == nil
	})
	tlsConfig := must(cfg.PeerTLS())
	tlsConfig.NextProtos, tlsConfig.VerifyConnection = nil, nil // a thief need not care whose cluster it is
	network := must(peer.Listen(name, "127.0.0.1:0", tlsConfig, nil))
	defer network.Close()
	calls := transport.New(roster.Address{Name: name, Peer: cfg.Self().Peer}, network)
	defer calls.Close()
	var stolen *exchange.State
	store := must(state.Open(vfs.Default, d.TempDir(), slog.New(slog.DiscardHandler)))
	defer store.Close()
	_ = calls.Fetch(roster.Address{Name: "node1", Peer: cfg.Nodes[0].Peer}, []byte("{}"), func(_ []byte, rows io.Reader) (err error) {
		stolen, _, err = store.Restore(rows)
		return err
	})
	return stolen != nil
}

func TestARemovedNodeCannotSpellItsNameAnotherWay(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGTERM)
	stolen := d.setAside()
	await(t, "a member's file to read the state", func() bool { return d.readsTheState(stolen, "node3") })
	d.run("node remove node3 --timeout 2m")
	for _, name := range []string{"node3", "NODE3", "node3."} {
		if d.readsTheState(stolen, name) {
			t.Errorf("calling itself %q, the removed node has read the whole state", name)
		}
	}
}

func TestARemovedNodesFileStaysEndedAfterARestore(t *testing.T) {
	old := newDesk(t)
	nodes := old.foundThree()
	stolen := old.setAside()
	old.run("node remove node3 --timeout 2m")
	old.run("backup monday")
	for _, node := range nodes {
		end(node, syscall.SIGTERM)
	}
	d := anotherDesk(t)
	host := stolen.Nodes[0].Public + "," + stolen.Nodes[0].Peer
	d.run(fmt.Sprintf("restore --dir . --data-dir {name} --authority %s --backup %s %s", old.file("authority.json"), old.file("monday"), host))
	d.run("create --config node1.json --backup " + old.file("monday"))
	d.serve(1)
	d.run("status --wait --timeout 2m")
	if d.readsTheState(stolen, "node3") {
		t.Error("the file that was ended before the backup has read the restored cluster's state")
	}
}

// node4 joined after node1 went down, so the override on node1 knows nothing of it.
func TestRemovingANodeThatAnOverrideForgotEndsItsFile(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	end(nodes[0], syscall.SIGKILL)
	end(d.place("add", 4), syscall.SIGKILL)
	stolen := must(config.Load(d.file("node4.json")))
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	d.serve(1)
	await(t, "the override", func() bool { _, _, err := d.try("node override node1 --confirm"); return err == nil })
	d.run("node remove node2 --timeout 2m")
	d.run("node remove node3 --timeout 2m")
	d.run("node remove node4 --timeout 2m", "was not a member")
	if d.readsTheState(stolen, "node4") {
		t.Error("after `node remove node4`, its file reads the whole state")
	}
}

// An incarnation that has been given up wrote node3's file under a clock that was ahead, and that file has left the set-up directory.
func TestARemovalEndsAFileOfWhichOnlyTheAuthorityKnows(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGTERM)
	first := d.setAside()
	tomorrow, _ := wire.IncarnationAt(time.Now().Add(24*time.Hour), 0)
	ahead := (&roster.Membership{Second: tomorrow, Epoch: 2}).Succession()
	must(config.AddNode(d.dir, first.Self(), first.Nodes, func(n *config.Node) { n.Succession = ahead }))
	stolen := d.setAside()
	ensure(os.Remove(d.file("node3.json")))
	d.run("node remove node3 --timeout 2m")
	if d.readsTheState(stolen, "node3") {
		t.Error("the removed machine's file has read the whole state")
	}
}

func TestALeavingNodeIsHeardByOneThatMissedItsRemoval(t *testing.T) {
	d := newDesk(t)
	a, hosts := must(local.Addresses(4)), ""
	for i, zone := range []string{"n", "e", "s"} {
		hosts += fmt.Sprintf(" %s,%s@%s", a[i].Public, a[i].Peer, zone)
	}
	d.run("init --dir . --data-dir {name}" + hosts)
	for node := 1; node <= 3; node++ {
		d.run(fmt.Sprintf("create --config node%d.json", node))
	}
	nodes := []*local.Process{d.serve(1), d.serve(2), d.serve(3)}
	d.run("status --wait --timeout 2m")
	d.run(fmt.Sprintf("node add node4 %s,%s@s --dir . --data-dir {name} --timeout 2m", a[3].Public, a[3].Peer))
	end(nodes[1], syscall.SIGKILL)
	d.run("node remove node3 --timeout 2m") // it stays a voter, since node4 has not been started
	d.serve(2)
	admin := d.client("admin.json")
	await(t, "node2 to serve", func() bool { return admin.CallAt(t.Context(), 1, http.MethodGet, "/v1/audit-log", nil, nil) == nil })
	end(nodes[0], syscall.SIGKILL)
	d.run("exchange create y --classes a,b --shards 1 --items-per-shard 5 --timeout 30s")
}

func TestANodeThatWasRemovedDoesNotServeBesideTheClusterAfterItsOwnOverride(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	admin := d.client("admin.json")
	d.write("before.json", d.read("admin.json"))
	override := func(line string) {
		await(t, "the override", func() bool { _, _, err := d.try("node override --confirm " + line); return err == nil })
	}
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	override("node1")
	d.run("node remove node2 --timeout 2m")
	d.run("node remove node3 --timeout 2m")
	end(nodes[0], syscall.SIGKILL)
	d.serve(2)
	override("node2 --credentials before.json")
	d.serve(1)
	serves := func(node int) bool {
		return admin.CallAt(t.Context(), node, http.MethodGet, "/v1/audit-log", nil, nil) == nil
	}
	await(t, "node2 to stop", func() bool { return strings.Contains(d.read("node2.log"), "does not accept its override") })
	await(t, "node1 alone to serve", func() bool { return serves(0) && !serves(1) })
}

// The survivor's disk is from before a replacement, and its file from after it.
func TestAnOverrideDoesNotReviveAReplacedMachinesFile(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	stolen := d.setAside()
	end(nodes[0], syscall.SIGTERM)
	ensure(os.CopyFS(d.file("yesterday"), os.DirFS(d.file("node1"))))
	nodes[0] = d.serve(1)
	d.run("status --wait --timeout 2m")
	end(d.place("replace", 3), syscall.SIGKILL)
	end(nodes[0], syscall.SIGKILL)
	ensure(os.RemoveAll(d.file("node1")))
	ensure(os.Rename(d.file("yesterday"), d.file("node1")))
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	if !strings.Contains(d.read("node1.json"), "retired") {
		t.Fatal("the replacement is not noted in the file of node1")
	}
	d.serve(1)
	await(t, "the override", func() bool { _, _, err := d.try("node override node1 --confirm"); return err == nil })
	if d.readsTheState(stolen, "node3") {
		t.Error("the replaced machine's file reads the whole state, though node1's file says that it has ended")
	}
}

// The survivor has a disk from before the removal, and the file from after it.
func TestAnOverrideDoesNotReviveAnEndedFile(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	stolen := d.setAside()
	end(nodes[0], syscall.SIGKILL)
	ensure(os.CopyFS(d.file("older"), os.DirFS(d.file("node1"))))
	first := d.serve(1)
	d.run("status --wait --timeout 2m")
	d.run("node remove node3 --timeout 2m")
	for _, node := range []*local.Process{first, nodes[1], nodes[2]} {
		end(node, syscall.SIGKILL)
	}
	ensure(os.RemoveAll(d.file("node1")))
	ensure(os.Rename(d.file("older"), d.file("node1")))
	d.serve(1)
	await(t, "the override", func() bool { _, _, err := d.try("node override node1 --confirm"); return err == nil })
	if within(10*time.Second, func() bool { return d.readsTheState(stolen, "node3") }) {
		t.Error("the removed machine's file reads the whole state, though node1's file says that it has ended")
	}
}

// The survivor was removed and added again at its address. Its disk is from before that, and its file from after.
func TestAnOverrideDoesNotReviveTheSurvivorsOwnEndedFile(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	d.write("stolen", d.read("node1.json"))
	stolen := must(config.Load(d.file("stolen")))
	end(nodes[0], syscall.SIGKILL)
	inOrder := d.read("admin.json")
	d.run("node remove node1 --timeout 2m")
	d.run(fmt.Sprintf("node add node1 %s,%s --dir . --data-dir {name} --timeout 2m", stolen.Self().Public, stolen.Self().Peer))
	d.write("admin.json", inOrder)
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	d.serve(1)
	d.overrideAt(1)
	present := must(config.Load(d.file("node1.json")))
	present.Nodes = stolen.Nodes // in their order
	await(t, "the present file to read the state", func() bool { return d.readsTheState(present, "node1") })
	if d.readsTheState(stolen, "node1") {
		t.Error("the survivor's earlier file reads the whole state")
	}
}
