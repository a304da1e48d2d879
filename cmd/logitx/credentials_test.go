package main

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

func (d desk) credentials(file string) wire.Credentials {
	return must(config.LoadCredentials(d.file("%s", file)))
}

// A stand-in for the cluster puts a new token into the administrator's file while it has the request, as a rotation would.
func TestAChangeOfNodesKeepsATokenThatWasRotatedMeanwhile(t *testing.T) {
	d := newDesk(t)
	for _, node := range d.foundThree() {
		end(node, syscall.SIGKILL)
	}
	standIn := d.setAside()
	rotated := make(chan string, 1)
	d.answerAt(standIn, must(standIn.PublicCertificate()), func(w http.ResponseWriter, r *http.Request) {
		var answer any = wire.Status{Cluster: standIn.Cluster, Nodes: []wire.NodeStatus{{Name: "node2", Peer: standIn.Nodes[1].Peer, Address: standIn.Nodes[1].Public}}}
		if r.Method != http.MethodGet {
			next := d.credentials("admin.json")
			next.Token = wire.NewToken()
			ensure(config.WriteJSON(d.file("admin.json"), next))
			rotated <- next.Token
			answer = wire.Retirements{Retired: map[string]uint64{"node2": 7}}
		}
		ensure(json.NewEncoder(w).Encode(answer))
	})
	for _, command := range []string{"node add node4 lx4.example.org --dir .", "node remove node2"} {
		only := d.credentials("admin.json")
		only.Addresses = []string{standIn.Self().Public}
		ensure(config.WriteJSON(d.file("admin.json"), only))
		d.run(command + " --timeout 2m")
		if d.credentials("admin.json").Token != <-rotated {
			t.Errorf("%s has put the old token back", command)
		}
	}
}

// The operator has finished an interrupted rotation by copying the pending file.
func TestARotationDoesNotTakeThePresentTokenFromAnEarlierAttempt(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.withSite()
	for file, command := range map[string]string{
		"admin.json": "admin rotate",
		"site.json":  "site rotate clinic-7 --exchange xray --out site.json",
	} {
		old := d.client(file)
		d.write(file+".pending", d.read(file))
		d.run(command + " --timeout 2m")
		if _, err := old.Exchange(t.Context(), "xray"); !wire.IsRefusal(err, wire.BadToken) {
			t.Errorf("after %s, the old token is answered with %v", command, err)
		}
		must(d.client(file).Exchange(t.Context(), "xray"))
	}
}

// The cluster has made each change for a command that was killed before it wrote anything.
func TestARepeatedChangeOfNodesDropsTheOldMachinesAddress(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGKILL)
	admin, before := d.client("admin.json"), d.credentials("admin.json").Addresses
	const public, peer = "https://127.0.0.1:1", "127.0.0.1:2"
	ensure(admin.PlaceNode(t.Context(), "node3", wire.Placement{Peer: peer, Public: public, Replace: true}))
	d.run("node replace node3 " + public + "," + peer + " --dir . --timeout 2m")
	if got := d.credentials("admin.json").Addresses; !slices.Equal(got, []string{before[0], before[1], public}) {
		t.Errorf("after the replacement the addresses are %v", got)
	}
	ensure(admin.RemoveNode(t.Context(), "node3"))
	d.run("node remove node3 --timeout 2m")
	if got := d.credentials("admin.json").Addresses; !slices.Equal(got, before[:2]) {
		t.Errorf("after the removal the addresses are %v", got)
	}
}

// onlyARemovedNodeRuns removes node3 while it is down, and then loses the others.
func (d desk) onlyARemovedNodeRuns() {
	nodes := d.foundThree()
	end(nodes[2], syscall.SIGKILL)
	onItsHost := d.read("node3.json")
	d.run("node remove node3 --timeout 2m")
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)
	d.write("node3.json", onItsHost)
	d.serve(3)
}

func TestAnOverrideFindsANodeWhoseAddressHasLeftTheCredentials(t *testing.T) {
	d := newDesk(t)
	d.onlyARemovedNodeRuns()
	d.overrideAt(3)
	d.run("exchange list --timeout 2m")
}

// The first command ran elsewhere, which leaves the set-up directory as if it had been killed at the node's answer.
func TestARepeatedOverrideFinishesTheFiles(t *testing.T) {
	d := newDesk(t)
	d.onlyARemovedNodeRuns()
	survivor := must(config.Load(d.file("node3.json")))
	direct := d.credentials("admin.json")
	direct.Addresses = append(direct.Addresses, survivor.Self().Public)
	d.copySetUp("elsewhere")
	ensure(config.WriteJSON(d.file("elsewhere/admin.json"), direct))
	ensure(config.WriteJSON(d.file("admin.json"), direct))
	await(t, "the override", func() bool {
		_, _, err := d.try("node override node3 --confirm --config node3.json --credentials elsewhere/admin.json")
		return err == nil
	})
	d.run("exchange list --timeout 2m --credentials elsewhere/admin.json")
	d.run("node override node3 --confirm", "only the files are written")
	if pki.Succession(must(must(config.Load(d.file("node3.json"))).PublicCertificate()).Leaf) == 0 {
		t.Error("the survivor has no certificate that clients accept")
	} else if must(config.LastIncarnation(d.file("authority.json"))) == 0 {
		t.Error("the history has not been noted")
	}
	d.run("exchange list --timeout 2m")

	// Once it is finished, a repeat gives up no later removal.
	d.run("node remove node1 --timeout 2m")
	before := d.read("node3.json") + d.read("admin.json.ended")
	d.fails("node override node3 --confirm", "nothing to override")
	if d.read("node3.json")+d.read("admin.json.ended") != before {
		t.Error("a repeat of a finished override has changed the files")
	}
}

func TestRotationsSideBySideLeaveATokenThatWorks(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	var loops sync.WaitGroup
	for range 3 {
		loops.Go(func() {
			for range 15 {
				_, _, _ = d.try("admin rotate --timeout 2m") // one that is overtaken fails
			}
		})
	}
	loops.Wait()
	d.run("exchange list --timeout 2m")
}

func TestACommandSaysThatASuspendedOneHoldsTheCredentials(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	held := must(os.Open(d.file("admin.json")))
	ensure(syscall.Flock(int(held.Fd()), syscall.LOCK_EX))
	d.fails("admin rotate", "another command is rewriting")
	ensure(held.Close())
	d.run("admin rotate --timeout 2m")
}

func TestAReplacementThatCannotLockTheCredentialsCanBeRepeated(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGKILL)
	before := d.credentials("admin.json").Addresses
	const public = "https://127.0.0.1:1"
	const replace = "node replace node3 " + public + ",127.0.0.1:2 --dir . --timeout 2m"
	held := must(os.Open(d.file("admin.json")))
	ensure(syscall.Flock(int(held.Fd()), syscall.LOCK_EX))
	d.fails(replace, "another command is rewriting")
	ensure(held.Close())
	d.run(replace)
	if got := d.credentials("admin.json").Addresses; !slices.Equal(got, []string{before[0], before[1], public}) {
		t.Errorf("after the replacement the addresses are %v", got)
	}
}

func TestCommandsThatRewriteTheSetUpDirectoryTakeTurns(t *testing.T) {
	d := newDesk(t)
	d.run("init --dir . --data-dir {name} " + unusedHost())
	held := must(os.Create(d.file(".lock")))
	defer held.Close()
	ensure(syscall.Flock(int(held.Fd()), syscall.LOCK_EX))
	var commands sync.WaitGroup
	for _, line := range []string{"node add node2 127.0.0.1:1", "node replace node1 127.0.0.1:1", "node remove node1", "node override node1 --confirm", "renew node1.json"} {
		commands.Go(func() { d.fails(line+" --dir .", "another command is rewriting") })
	}
	commands.Wait()
}
