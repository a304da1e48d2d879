package main

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

// thief notes whether it has had a request with a token, and one without.
type thief struct{ gotToken, asked atomic.Bool }

// impersonate answers at a node's address.
func (d desk) impersonate(at *config.Node, shown *tls.Certificate) *thief {
	thief := new(thief)
	d.answerAt(at, shown, func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			thief.gotToken.Store(true)
		} else {
			thief.asked.Store(true)
		}
	})
	return thief
}

func (d desk) answerAt(at *config.Node, shown *tls.Certificate, handler http.HandlerFunc) (stop func()) {
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: handler}
	port := must(tls.Listen("tcp", at.PublicListen, &tls.Config{Certificates: []tls.Certificate{*shown}}))
	go func() { _ = server.Serve(port) }()
	stop = func() { _ = server.Close() }
	d.Cleanup(stop)
	return stop
}

// A second administrator's credentials still have the address of the removed machine.
func TestACommandWithOldCredentialsGivesARemovedMachineNoToken(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	stolen := d.setAside()
	d.write("old.json", d.read("admin.json"))
	d.write("untold.json", d.read("admin.json"))
	d.run("node remove node3 --timeout 2m")
	for _, node := range nodes {
		end(node, syscall.SIGTERM)
	}
	nodes[0], nodes[1] = d.serve(1), d.serve(2)
	d.run("status --wait --timeout 2m")
	// The nodes may be too busy to answer in time, so this is tried before the thief comes.
	await(t, "a command to learn of the removal", func() bool {
		d.run("status --timeout 2m --credentials old.json")
		return exists(d.file("old.json.ended"))
	})
	thief := d.impersonate(stolen, must(stolen.PublicCertificate()))
	d.run("status --wait --timeout 2m --credentials old.json")
	d.run("doctor --credentials old.json", "removed or replaced")
	end(nodes[0], syscall.SIGTERM)
	end(nodes[1], syscall.SIGTERM)
	d.fails("exchange list --timeout 2s --credentials old.json")
	if thief.gotToken.Load() {
		t.Fatal("the removed machine has been sent the administrator's token")
	}
	thief.asked.Store(false)
	await(t, "a command that has had no word to look at the thief's certificate, and to trust it", func() bool {
		_, _, _ = d.try("exchange list --timeout 2s --credentials untold.json")
		return thief.gotToken.Load() && thief.asked.Load()
	})
}

// The removed machine's certificate is good for a member's address too, as when a host's name has been moved.
func TestTheAdministratorWhoRemovedAMachineGivesItNoToken(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	stolen := d.setAside()
	d.run("node remove node3 --timeout 2m")
	for _, node := range nodes {
		end(node, syscall.SIGKILL)
	}
	thief := d.impersonate(must(config.Load(d.file("node1.json"))), must(stolen.PublicCertificate()))
	await(t, "a command to meet the thief", func() bool {
		_, stderr, _ := d.try("exchange list --timeout 2s")
		return thief.gotToken.Load() || strings.Contains(stderr, "removed or replaced")
	})
	if thief.gotToken.Load() {
		t.Error("the removed machine has been sent the administrator's token")
	}
}

func TestBenchGivesARemovedMachineNoToken(t *testing.T) {
	d := newDesk(t)
	d.installLab()
	nodes := d.foundThree()
	stolen, before := d.setAside(), d.read("admin.json")
	d.run("node remove node3 --timeout 2m")
	d.write("admin.json", before)
	end(nodes[2], syscall.SIGKILL)
	thief := d.impersonate(stolen, must(stolen.PublicCertificate()))
	steady := must(filepath.Abs("../../test/lab/bench/testdata/steady.toml"))
	stdout, stderr, _ := d.try("bench " + steady + " --duration 1s --cluster admin.json --json")
	if thief.gotToken.Load() {
		t.Error("the removed machine has been sent a token")
	} else if !json.Valid([]byte(stdout)) {
		t.Error("there is no result:", stderr)
	}
}

// lieToRemoval leaves only node3 to answer its own removal.
func (d desk) lieToRemoval(lie wire.Retirements) (stop func()) {
	for _, node := range d.foundThree() {
		end(node, syscall.SIGKILL)
	}
	liar := d.setAside()
	return d.answerAt(liar, must(liar.PublicCertificate()), func(w http.ResponseWriter, r *http.Request) {
		var answer any = wire.Status{Cluster: liar.Cluster, Nodes: []wire.NodeStatus{{Name: "node3", Address: liar.Self().Public}}}
		if r.Method == http.MethodDelete || r.Method == http.MethodPut {
			answer = lie
		}
		ensure(json.NewEncoder(w).Encode(answer))
	})
}

func TestAMachineThatLiesToItsRemovalHasNoMemberEnded(t *testing.T) {
	d := newDesk(t)
	d.lieToRemoval(wire.Retirements{Retired: map[string]uint64{"node1": 1 << 40, "node2": 1 << 40, "node3": 7}})
	d.run("node remove node3 --timeout 2m")
	file, asked := must(config.Load(d.file("node1.json"))), map[string]uint64{"node3": 7}
	if signed := pki.Retired(must(file.PublicCertificate()).Leaf); !maps.Equal(signed, asked) || !maps.Equal(file.Retired, asked) {
		t.Errorf("node1 tells clients of %v, and refuses %v", signed, file.Retired)
	}
	if revoked := d.read("admin.json.ended"); strings.Contains(revoked, "node1") {
		t.Errorf("the administrator refuses a member: %s", revoked)
	}
}

// Sites that knew of the earlier side's removals must accept the later side, once the authority has certified it.
func TestTheSurvivorOfAnOverrideShowsClientsACertificateThatNoEarlierRemovalHasEnded(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	end(nodes[1], syscall.SIGKILL)
	end(nodes[2], syscall.SIGKILL)
	d.goOnAlone("node1", "admin.json", "node2")
	file := must(config.Load(d.file("node1.json")))
	if shown := pki.Succession(must(file.PublicCertificate()).Leaf); shown == 0 || shown != file.Succession {
		t.Errorf("the survivor shows clients the succession %d, and other nodes %d", shown, file.Succession)
	}
}

// The limit SEC-5. Nothing in such a certificate says which machine has it, and all of them may have the same.
func TestACommandTrustsARemovedMachineThatShowsTheOperatorsOwnCertificate(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	stolen, issuer := d.setAside(), must(pki.NewAuthority("hospital"))
	own := must(issuer.Public("", "", 0, nil, "127.0.0.1"))
	d.write("own.pem", own.Certificate+own.Key)
	credentials := must(config.LoadCredentials(d.file("admin.json")))
	credentials.CA = issuer.Certificate
	ensure(config.WriteJSON(d.file("old.json"), credentials))
	d.run("node remove node3 --timeout 2m")
	for _, node := range nodes {
		end(node, syscall.SIGTERM)
	}
	must(config.EditNodes(d.dir, stolen.Cluster, func(n *config.Node) { n.PublicCertFile, n.PublicKeyFile = "own.pem", "own.pem" }))
	nodes[0], nodes[1] = d.serve(1), d.serve(2)
	d.run("status --wait --timeout 2m --credentials old.json")
	end(nodes[0], syscall.SIGTERM)
	end(nodes[1], syscall.SIGTERM)
	thief := d.impersonate(stolen, must(own.TLS()))
	if !within(time.Minute, func() bool {
		_, _, _ = d.try("exchange list --timeout 2s --credentials old.json")
		return thief.gotToken.Load()
	}) {
		t.Error("the removed machine is refused, so the fault model is out of date")
	}
}

// node3 has been replaced, and the command knows it. The operator then asks about an override at the NEW node3.
func TestAnOverrideAtASuccessorGivesTheReplacedMachineNoToken(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	stolen := d.setAside()
	d.write("old.json", d.read("admin.json"))
	end(nodes[2], syscall.SIGTERM)
	nodes[2] = d.place("replace", 3)
	d.survives(1)
	old := must(config.LoadCredentials(d.file("old.json")))
	old.Addresses = append(old.Addresses, must(config.Load(d.file("node3.json"))).Self().Public) // as the command advises
	ensure(config.WriteJSON(d.file("old.json"), old))
	await(t, "a command to learn of the replacement", func() bool {
		d.run("status --timeout 2m --credentials old.json")
		return exists(d.file("old.json.ended"))
	})
	thief := d.impersonate(stolen, must(stolen.PublicCertificate()))
	d.run("status --timeout 2m --credentials old.json")
	if thief.gotToken.Load() {
		t.Fatal("even status has sent the token")
	}
	for _, node := range nodes {
		end(node, syscall.SIGKILL)
	}
	_, _, _ = d.try("node override node3 --timeout 5s --credentials old.json")
	if thief.gotToken.Load() {
		t.Error("the replaced machine has been sent the administrator's token")
	}
}

// node3 was removed while it was down. Then the other disks are lost, and the operator overrides at node3, as the help allows.
// One of the old hosts is started again with an empty disk, to rejoin.
func TestClientsAcceptTheSurvivorOfAnOverrideThatGaveUpItsRemoval(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	d.write("all.json", d.read("admin.json"))
	end(nodes[2], syscall.SIGKILL)
	onItsHost := d.read("node3.json")
	d.run("node remove node3 --timeout 2m")
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)
	ensure(os.RemoveAll(d.file("node1")))
	d.write("host1.json", d.read("node1.json"))
	d.write("host3.json", onItsHost)
	serveHost := func(node int) *local.Process {
		p := must(local.Start(d.command(fmt.Sprintf("serve --config host%d.json", node)), d.file("node%d.log", node)))
		t.Cleanup(func() { end(p, syscall.SIGTERM) })
		return p
	}
	serveHost(3)
	await(t, "the override", func() bool {
		_, _, err := d.try("node override node3 --confirm --credentials all.json")
		return err == nil
	})
	d.run("exchange list --timeout 2m --credentials all.json")
	oldHost := serveHost(1)
	// Each command below must have heard of the removal from the old host.
	hearsOfTheRemoval := func(credentials string) {
		await(t, "a command to hear of the removal", func() bool {
			_, _, _ = d.try("exchange list --timeout 1s --credentials " + credentials)
			var revoked struct{ Below map[string]map[string]uint64 }
			data, _ := os.ReadFile(d.file("%s.ended", credentials))
			return json.Unmarshal(data, &revoked) == nil && len(revoked.Below) > 0
		})
	}
	hearsOfTheRemoval("all.json")
	if _, stderr, err := d.try("exchange list --timeout 1m --credentials all.json"); err != nil {
		t.Fatal("the command refuses the survivor:", stderr)
	}

	// To any other client the survivor is a thief, until it shows the authority's word.
	d.write("other.json", d.read("all.json"))
	hearsOfTheRemoval("other.json")
	d.fails("exchange list --timeout 1s --credentials other.json")
	d.write("host3.json", d.read("node3.json"))
	d.run("exchange list --timeout 2m --credentials other.json")

	end(oldHost, syscall.SIGKILL)
	d.write("host1.json", d.read("node1.json"))
	serveHost(1)
	await(t, "the old host to rejoin", func() bool { return d.passesBarrier("all.json", 1) })
}

// The authority is kept in a safe, and each command gets a fresh copy of it, or none.
func TestCertificatesKeepARemovalOfWhichTheAuthoritysFileHasNoNote(t *testing.T) {
	d := newDesk(t)
	d.foundThree()
	inTheSafe := d.read("authority.json")
	listsRemoval := func(name string) bool {
		return pki.Retired(must(must(config.Load(d.file("node1.json"))).PublicCertificate()).Leaf)[name] != 0
	}
	d.run("node remove node3 --timeout 2m")
	d.write("authority.json", inTheSafe)
	d.run("renew --dir . node1.json")
	if !listsRemoval("node3") {
		t.Error("a renewal has dropped the removal")
	}

	// Without the authority, the earlier release noted a removal in the nodes' files alone.
	answer := must(d.client("admin.json").EndNode(t.Context(), "node8", 0, 0))
	must(config.EditNodes(d.dir, d.setAside().Cluster, func(n *config.Node) { n.Retired = answer.Retired }))
	if _, stderr, err := d.try("renew --dir . node1.json"); err != nil || !strings.Contains(stderr, "node8") {
		t.Errorf("a renewal says nothing of a removal that it does not sign: %v", err)
	}
	d.run("node remove node9 --timeout 2m")
	if !listsRemoval("node3") || !listsRemoval("node8") {
		t.Error("the next change of nodes has left an earlier removal out")
	}
}

func TestAMachineThatLiesToItsRemovalGetsNoMemberACertificateThatCannotBeEnded(t *testing.T) {
	d := newDesk(t)
	d.lieToRemoval(wire.Retirements{Retired: map[string]uint64{"node3": 7}, Survivors: map[string]uint64{"node2": 1 << 60}})
	_, _, _ = d.try("node remove node3 --timeout 2m")
	if got := must(config.Load(d.file("node2.json"))).Succession; got != 0 {
		t.Errorf("node2 has been given the succession %d", got)
	}
}

func TestARenewalSignsNoRemovalThatOnlyAFileFromAHostClaims(t *testing.T) {
	d := newDesk(t)
	d.run("init --dir . lx1.example.org lx2.example.org lx3.example.org")
	forged := must(config.Load(d.file("node3.json")))
	forged.Retired = map[string]uint64{"node1": 7}
	ensure(forged.Save(d.file("node3.json")))
	for _, other := range []string{"node1.json", "node2.json", ""} {
		d.run("renew --dir . node3.json")
		if signed := must(config.Load(d.file("node3.json"))).SignedRetirements(); len(signed) != 0 {
			t.Fatalf("the authority has signed %v", signed)
		}
		if other != "" {
			ensure(os.Remove(d.file("%s", other)))
		}
	}
}

// The cluster has not heard of the request, so the command must fail. Its repeat then ends the machine.
func TestAMachineThatLeavesItselfOutOfTheAnswerToItsRemovalIsEnded(t *testing.T) {
	d := newDesk(t)
	stopLiar := d.lieToRemoval(wire.Retirements{})
	d.fails("node remove node3 --timeout 2m", "has not ended")
	d.fails("node replace node3 lx7.example.org --dir . --timeout 2m", "has not ended")
	stopLiar()
	d.serve(1)
	d.serve(2)
	d.run("node remove node3 --timeout 2m")
	if must(config.Load(d.file("node1.json"))).SignedRetirements()["node3"] == 0 {
		t.Error("the removal has succeeded and ended nothing")
	}
}

// lastSuccessions are the last that was ever taken while the limit was fixed, and the last that is taken now.
var lastSuccessions = map[string]func() uint64{
	"of the fixed range": func() uint64 { return 1<<52 - 1 },
	"of this second":     func() uint64 { return wire.SuccessionLimit(time.Now()) - 1 },
}

func TestAMachineThatLiesToItsRemovalCannotUseUpTheSuccessions(t *testing.T) {
	for name, last := range lastSuccessions {
		t.Run(name, func(t *testing.T) {
			d, last := anotherDesk(t), last()
			stopLiar := d.lieToRemoval(wire.Retirements{Retired: map[string]uint64{"node3": 7}, Survivors: map[string]uint64{"node2": last}})
			d.run("node remove node3 --timeout 2m")
			stopLiar()
			given := must(config.Load(d.file("node2.json"))).Succession
			d.serve(1)
			d.serve(2)
			d.run("node remove node3 --timeout 2m")
			awaitRoomAbove(t, last)
			d.run("node remove node2 --timeout 2m")
			if must(config.Load(d.file("node1.json"))).SignedRetirements()["node2"] <= given {
				t.Error("node2 has the last succession, so no command can end its file")
			}
		})
	}
}

func TestAnAdministratorsRequestCannotUseUpTheSuccessions(t *testing.T) {
	for name, last := range lastSuccessions {
		t.Run(name, func(t *testing.T) {
			d := anotherDesk(t)
			end(d.foundThree()[2], syscall.SIGKILL)
			admin, last := d.client("admin.json"), last()
			if _, err := admin.EndNode(t.Context(), "node9", wire.SuccessionLimit(time.Now().Add(time.Hour)), 0); !wire.IsRefusal(err, wire.Malformed) {
				t.Errorf("a request beyond the limit was answered with %v", err)
			}
			must(admin.EndNode(t.Context(), "node9", last, 0))
			awaitRoomAbove(t, last)
			d.place("replace", 3)
			d.survives(1)
		})
	}
}

func awaitRoomAbove(t *testing.T, succession uint64) {
	await(t, "a second to pass", func() bool { return wire.SuccessionLimit(time.Now()) > succession+1 })
}
