package main

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// copySetUp makes another set-up directory, with the authority and some more files.
func (d desk) copySetUp(dir string, files ...string) {
	ensure(os.Mkdir(d.file("%s", dir), 0o700))
	for _, file := range append(files, "authority.json") {
		d.write(dir+"/"+file, d.read(file))
	}
}

func TestNoChangeOfNodesIsMadeWithoutTheAuthority(t *testing.T) {
	d := newDesk(t)
	d.foundThree()
	d.copySetUp("safe", "node1.json", "node2.json")
	d.run("backup monday")
	d.run("restore --backup monday --authority authority.json --dir restored " + unusedHost())
	ensure(os.Remove(d.file("authority.json")))
	for _, line := range []string{"remove node3", "add node4 lx4.example.org --dir .", "replace node3 lx7.example.org --dir .", "override node1 --confirm"} {
		d.fails("node "+line, "needs the cluster's authority")
	}
	d.fails("node remove node3 --dir restored", "is the set-up of cluster")
	d.fails("node override node1 --confirm --dir restored --config node1.json", "is the set-up of cluster")

	// The nodes refuse as well, as they must for a script, or for the command of the earlier release.
	admin := d.client("admin.json")
	override := wire.Override{Confirm: true, Proof: must(config.Load(d.file("node1.json"))).OverrideProof(wire.HashToken(admin.Credentials().Token))}
	for what, signer := range map[string]*config.Signer{"no signature": nil, "another cluster's": must(config.LoadSigner(d.file("restored")))} {
		admin.SignWith(signer)
		_, overridden := admin.OverrideAt(t.Context(), 0, override)
		for _, err := range []error{
			overridden, admin.RemoveNode(t.Context(), "node3"),
			admin.PlaceNode(t.Context(), "node4", wire.Placement{Peer: "127.0.0.1:1", Public: "https://127.0.0.1:2"}),
		} {
			if !wire.IsRefusal(err, wire.Forbidden) {
				t.Errorf("a request with %s was answered with %v", what, err)
			}
		}
	}
	if members := len(d.status().Nodes); members != 3 {
		t.Fatalf("the cluster has %d members", members)
	}

	before, _ := wire.IncarnationAt(time.Now(), 0)
	d.run("node remove node3 --dir safe --timeout 2m")
	after, _ := wire.IncarnationAt(time.Now(), 0)
	d.run("renew --dir safe safe/node1.json")
	// A number from the clock has the second above the epoch.
	if revoked := must(config.Load(d.file("safe/node1.json"))).SignedRetirements()["node3"]; revoked <= wire.FirstSuccessionIn(before) || revoked >= wire.FirstSuccessionIn(after+1) {
		t.Errorf("node1 tells clients that the certificates of node3 below %d have ended", revoked)
	}
}

func TestARemovalFailsIfItHasNoNodesFileToWrite(t *testing.T) {
	d := newDesk(t)
	d.foundThree()
	d.copySetUp("safe")
	d.fails("node remove node3 --dir safe --timeout 2m", "node3 is out", "no node's file")
	d.write("safe/node1.json", d.read("node1.json"))
	d.run("node remove node3 --dir safe --timeout 2m", "copy them out")
}

// Another operator changes node3 between a command's look at the members and its request.
func TestAChangeOfNodesLeavesAloneWhatAnotherHasDoneSinceItLooked(t *testing.T) {
	t.Parallel()
	const successor = "https://127.0.0.1:1"
	for name, c := range map[string]struct{ late, meanwhile, refusal, node3 string }{
		"a replacement after a removal":     {"replace node3 HOST", "remove node3", "is not a member", ""},
		"a replacement after a replacement": {"replace node3 HOST", "replace node3 " + successor + ",127.0.0.1:2", "since this command looked", successor},
		"a removal after a replacement":     {"remove node3", "replace node3 " + successor + ",127.0.0.1:2", "since this command looked", successor},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			end(d.foundThree()[2], syscall.SIGKILL)
			node1, credentials := must(config.Load(d.file("node1.json"))), d.credentials("admin.json")
			way := httputil.NewSingleHostReverseProxy(must(url.Parse(node1.Self().Public)))
			way.Transport = &http.Transport{TLSClientConfig: must(client.TLSConfig(credentials))}
			var once sync.Once
			d.copySetUp("other", "node1.json", "node2.json", "node3.json") // commands in one directory take turns
			node3 := d.setAside()
			d.answerAt(node3, must(node1.PublicCertificate()), func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodGet {
					once.Do(func() {
						if _, stderr, err := d.try("node " + c.meanwhile + " --dir other --timeout 2m --credentials direct.json"); err != nil {
							t.Error(stderr)
						}
					})
				}
				way.ServeHTTP(w, r)
			})
			addresses := credentials.Addresses
			credentials.Addresses = addresses[:2]
			ensure(config.WriteJSON(d.file("direct.json"), credentials))
			credentials.Addresses = addresses[2:]
			ensure(config.WriteJSON(d.file("slow.json"), credentials))
			late := strings.Replace(c.late, "HOST", node3.Self().Public+","+node3.Self().Peer, 1)
			d.fails("node "+late+" --dir . --timeout 2m --credentials slow.json", c.refusal)
			if got := addressOf(parse[wire.Status](d.run("status --json --credentials direct.json")), "node3"); got != c.node3 {
				t.Errorf("node3 is at %q", got)
			}
		})
	}
}
