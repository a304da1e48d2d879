package config

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

var addresses = []Address{
	{Name: "north", Peer: "10.0.0.1:7444", Public: "https://north.example.org:7443"},
	{Name: "south", Peer: "127.0.0.1:7444", Public: "https://127.0.0.1:7443"},
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func setUp(t *testing.T) (dir string, admin wire.Credentials, north, south *Node) {
	dir = t.TempDir()
	admin = must(Init(dir, addresses))
	return dir, admin, must(Load(NodeFile(dir, "north"))), must(Load(NodeFile(dir, "south")))
}

// handshake returns the serial number that the server showed.
func handshake(client, server *tls.Config, name string) (string, error) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	served := make(chan error)
	go func() {
		c := tls.Server(must(l.Accept()), server)
		defer c.Close()
		served <- c.Handshake()
	}()
	client = client.Clone()
	client.ServerName = name
	c, err := tls.Dial("tcp", l.Addr().String(), client)
	if err := errors.Join(err, <-served); err != nil {
		return "", err
	}
	defer c.Close()
	return c.ConnectionState().PeerCertificates[0].SerialNumber.String(), nil
}

func TestInit(t *testing.T) {
	dir, admin, north, south := setUp(t)
	if north.PublicListen != ":7443" || south.PeerListen != "127.0.0.1:7444" || north.DataDir != filepath.Join(dir, "north") {
		t.Errorf("listens on %s and %s, with data in %s", north.PublicListen, south.PeerListen, north.DataDir)
	}
	if north.AdminTokenHash != wire.HashToken(admin.Token) {
		t.Error("the node does not know the administrator")
	}
	for _, path := range must(filepath.Glob(dir + "/*")) {
		if must(os.Stat(path)).Mode() != 0o600 || strings.Contains(string(must(os.ReadFile(path))), admin.Token) {
			t.Errorf("%s can be read by others, or has the token", path)
		}
	}
	if _, err := Init(dir, addresses); err == nil || must(Load(NodeFile(dir, "north"))).Cluster != north.Cluster {
		t.Error("a second Init replaced the first")
	}
}

func TestOnlyAClustersNodesAreItsPeers(t *testing.T) {
	dir, _, north, south := setUp(t)
	_, _, stranger, _ := setUp(t)
	later := must(Load(must(AddNode(dir, Address{Name: "east", Peer: "10.0.0.3:7444", Public: "https://east:7443"}, addresses))))
	if later.MayCreate {
		t.Error("a later node could create a disk")
	}
	showing := func(c pki.Pair) *tls.Config {
		return &tls.Config{RootCAs: must(pki.Pool(north.CA)), Certificates: []tls.Certificate{*must(c.TLS())}}
	}
	earlier := must(north.PeerTLS())
	earlier.NextProtos = []string{"logitx/" + north.Cluster}
	if _, err := handshake(must(south.PeerTLS()), earlier, "north"); err == nil {
		t.Error("a node of an earlier release was called")
	}
	for _, c := range []struct {
		who    string
		client *tls.Config
		calls  string
		ok     bool
	}{
		{"a founder", must(north.PeerTLS()), "south", true},
		{"a later node", must(later.PeerTLS()), "south", true},
		{"a node that wanted another", must(north.PeerTLS()), "east", false},
		{"a node of an earlier release", earlier, "south", false},
		{"another cluster's node", showing(stranger.Peer), "south", false},
		{"a public certificate", showing(north.Public), "south", false},
		{"a site", &tls.Config{RootCAs: must(pki.Pool(north.CA))}, "south", false},
	} {
		if _, err := handshake(c.client, must(south.PeerTLS()), c.calls); (err == nil) != c.ok {
			t.Errorf("%s: got %v", c.who, err)
		}
	}
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	rereadEvery = 0
	dir, admin, north, _ := setUp(t)
	path := NodeFile(dir, "north")
	site, server := &tls.Config{RootCAs: must(pki.Pool(admin.CA))}, must(north.PublicTLS())
	shown := func() string { return must(handshake(site, server, "north.example.org")) }
	first, whole := shown(), must(os.ReadFile(path))

	must(0, os.WriteFile(path, whole[:len(whole)/2], 0o600))
	for range 5 {
		if shown() != first {
			t.Fatal("a half-copied file changed the certificate")
		}
	}
	must(0, os.WriteFile(path, whole, 0o600))
	if must(Renew(dir, path)).MayCreate {
		t.Error("a renewed file could create a disk")
	}
	for deadline := time.Now().Add(time.Minute); shown() == first; {
		if time.Now().After(deadline) {
			t.Fatal("the renewed certificate was never shown")
		}
	}
}

func TestOwnPublicCertificate(t *testing.T) {
	dir, hospital := t.TempDir(), must(pki.NewAuthority("hospital"))
	own := must(hospital.Public("", "own", 0, nil, "north.example.org"))
	must(0, os.WriteFile(dir+"/cert.pem", []byte(own.Certificate), 0o600))
	must(0, os.WriteFile(dir+"/key.pem", []byte(own.Key), 0o600))
	must(Init(dir, addresses, func(n *Node) { n.PublicCertFile, n.PublicKeyFile = "cert.pem", "key.pem" }))
	server := must(must(Load(NodeFile(dir, "north"))).PublicTLS())
	if _, err := handshake(&tls.Config{RootCAs: must(pki.Pool(hospital.Certificate))}, server, "north.example.org"); err != nil {
		t.Error(err)
	}
}

func TestMistakesInAFileAreNamed(t *testing.T) {
	dir, _, _, _ := setUp(t)
	good := string(must(os.ReadFile(NodeFile(dir, "north"))))
	for _, c := range []struct{ old, new, want string }{
		{`"format": 1`, `"format": 2, "later": true`, "has format 2"},
		{`"data_dir"`, `"datadir"`, `unknown field "datadir"`},
		{`"data_dir": "north"`, `"data_dir": "."`, "outside data_dir"},
		{`"data_dir": "north"`, `"data_dir": "d", "witness_dir": "d/w"`, "outside data_dir"},
		{`"name": "north"`, `"name": "west"`, "not among its own nodes"},
		{`https://north`, `http://north`, "must be https"},
		{`10.0.0.1:7444`, `127.0.0.1:7444`, "two nodes share"},
	} {
		must(0, os.WriteFile(dir+"/bad.json", []byte(strings.Replace(good, c.old, c.new, 1)), 0o600))
		if _, err := Load(dir + "/bad.json"); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestAnAuthorityThatIsKeptElsewhereStaysThere(t *testing.T) {
	dir, _, north, _ := setUp(t)
	vault := AuthorityFile(t.TempDir())
	must(0, os.Rename(AuthorityFile(dir), vault))
	must(0, os.Symlink(vault, AuthorityFile(dir)))
	must(AddNode(dir, north.Self(), north.Nodes, func(n *Node) { n.Succession = 7 }))
	must(0, NoteIncarnation(AuthorityFile(dir), 9))
	if _, err := os.Readlink(AuthorityFile(dir)); err != nil || must(LastIncarnation(vault)) != 9 {
		t.Error("the link has been replaced by a copy of the key")
	}
}

// The files are not the authority, and whoever wrote them may have believed a node.
func TestTheAuthoritySignsNoRetirementThatANodeHasMadeUp(t *testing.T) {
	dir, _, north, _ := setUp(t)
	must(EditNodes(dir, north.Cluster, func(n *Node) { n.Retired = map[string]uint64{"south": 1 << 50} }))
	_ = CertifyRetirements(dir, north.Cluster)
	if pki.Retired(must(north.PublicCertificate()).Leaf)["south"] != 0 {
		t.Error("the authority has ended a member")
	}
}

// A lie about the number can end only a name that the operator has asked for, and does not end that name's next machine.
func TestANewMachineIsNotEndedByWhatTheAuthorityHasSigned(t *testing.T) {
	dir, _, north, south := setUp(t)
	must(0, NoteRetirements(dir, north.Cluster, map[string]uint64{south.Name: 1 << 50}))
	fresh := must(Load(must(AddNode(dir, south.Self(), north.Nodes, func(n *Node) { n.Succession = 7 }))))
	if got := pki.Succession(must(fresh.PublicCertificate()).Leaf); got < 1<<50 {
		t.Errorf("the new machine has the succession %d", got)
	}
}

func TestAReinstatedMachineKeepsItsPublicNumberUntilItIsRemovedAgain(t *testing.T) {
	dir, _, north, south := setUp(t)
	must(0, NoteRetirements(dir, north.Cluster, map[string]uint64{south.Name: 7}))
	must(Reinstate(dir, south))
	must(Renew(dir, NodeFile(dir, south.Name)))
	public, peer := pki.Succession(must(south.PublicCertificate()).Leaf), pki.Succession(must(south.PeerCertificate()).Leaf)
	if toEnd := HighestSuccession(dir, south.Cluster, south.Name); public != 7 || peer != 0 || toEnd != 7 {
		t.Errorf("it shows clients %d and nodes %d, and a removal would end %d", public, peer, toEnd)
	}
}

// The file is the one on the host of a machine that was replaced, and the authority's file has no note of that.
func TestAReinstatedMachinesNewFileIsWrittenIntoTheSetUpDirectoryAlone(t *testing.T) {
	dir, _, north, south := setUp(t)
	onItsHost, before := NodeFile(t.TempDir(), "node"), must(os.ReadFile(NodeFile(dir, south.Name)))
	must(0, os.WriteFile(onItsHost, before, 0o600))
	must(AddNode(dir, south.Self(), north.Nodes, func(n *Node) { n.Succession = 7 }))
	must(EditNodes(dir, north.Cluster, func(n *Node) { n.Retired = map[string]uint64{south.Name: 7} }))
	must(Reinstate(dir, must(Load(onItsHost))))
	if string(must(os.ReadFile(onItsHost))) != string(before) {
		t.Error("the host's file has been written, and may now have another owner")
	}
	file := must(Load(NodeFile(dir, south.Name)))
	if public := pki.Succession(must(file.PublicCertificate()).Leaf); file.Peer != south.Peer || public != 7 {
		t.Errorf("the set-up directory has another machine's file, or one with the number %d", public)
	}
}
