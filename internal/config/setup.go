package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

// authority is the file that stays with the operator. No node needs it.
type authority struct {
	Format         int         `json:"format"`
	Cluster        string      `json:"cluster"`
	AdminTokenHash wire.Digest `json:"admin_token_hash"`
	// LastIncarnation is the highest incarnation that a restore or an override is known to have begun under this authority.
	LastIncarnation uint32 `json:"last_history,omitempty"`
	// Successions has, for each name, the highest that a certificate of this cluster has been given, unless that is 0.
	Successions map[string]uint64 `json:"successions,omitempty"`
	// Retired has the retirements that the operator has asked for. The authority signs no others.
	Retired map[string]uint64 `json:"retired,omitempty"`
	pki.Authority
}

// noteSuccession records that a node's certificate has been signed. Its file may be gone by the time that it is to be revoked.
func noteSuccession(dir, name string, succession uint64) error {
	a, err := readAuthority(dir)
	if err != nil || succession <= a.Successions[name] {
		return err
	}
	if a.Successions == nil {
		a.Successions = map[string]uint64{}
	}
	a.Successions[name] = succession
	return a.rewrite(AuthorityFile(dir))
}

// HighestSuccession is that of the certificates for a name, as far as the node's file or the authority's in dir can tell.
func HighestSuccession(dir, cluster, name string) (succession uint64) {
	if a, err := readAuthority(dir); err == nil && a.Cluster == cluster {
		succession = a.Successions[name]
	}
	if n, err := readNode(NodeFile(dir, name)); err == nil && n.Cluster == cluster {
		succession = max(succession, n.Succession)
	}
	return succession
}

// LastIncarnation returns the highest incarnation that NoteIncarnation has recorded in an authority's file, or 0.
func LastIncarnation(authorityFile string) (uint32, error) {
	var a authority
	err := readJSON(authorityFile, "certificate authority", &a, true)
	return a.LastIncarnation, err
}

// NoteIncarnation records in an authority's file that an incarnation has begun. A backup from before that incarnation cannot
// know of it, and a later restore must be numbered above it.
func NoteIncarnation(authorityFile string, incarnation uint32) error {
	var a authority
	if err := readJSON(authorityFile, "certificate authority", &a, true); err != nil {
		return err
	}
	a.LastIncarnation = max(a.LastIncarnation, incarnation)
	return a.rewrite(authorityFile)
}

// rewrite follows a link, so that a key which is kept elsewhere gets no copy in the link's place.
func (a authority) rewrite(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return WriteJSON(path, a)
}

// AuthorityFile is where a set-up directory keeps its certificate authority.
func AuthorityFile(dir string) string { return filepath.Join(dir, "authority.json") }

// NodeFile is where a set-up directory keeps a node's file.
func NodeFile(dir, name string) string { return filepath.Join(dir, name+".json") }

// Init sets up a new cluster in dir: an authority, and a file for each founding node. It creates no
// disk. The administrator's credentials are returned, and stored nowhere.
//
// A node's data goes in a directory of its name beside its file. It listens on the ports of its addresses,
// on every interface unless the address is a loopback one. Each edit may change that before the file is written.
func Init(dir string, nodes []Address, edits ...func(*Node)) (wire.Credentials, error) {
	a := authority{Format: Format, Cluster: newClusterID()}
	var err error
	if a.Authority, err = pki.NewAuthority(a.Cluster); err != nil {
		return wire.Credentials{}, err
	}
	return a.found(dir, nodes, edits)
}

// InitUnder is Init with the authority of an earlier cluster, so that whoever trusted that one trusts this one.
func InitUnder(authorityFile, dir string, nodes []Address, edits ...func(*Node)) (wire.Credentials, error) {
	var a authority
	if err := readJSON(authorityFile, "certificate authority", &a, true); err != nil {
		return wire.Credentials{}, err
	}
	a.Cluster, a.Successions, a.Retired = newClusterID(), nil, nil
	return a.found(dir, nodes, edits)
}

func newClusterID() string { return strings.ToLower(rand.Text()[:16]) }

func (a authority) found(dir string, nodes []Address, edits []func(*Node)) (wire.Credentials, error) {
	if len(nodes) == 0 {
		return wire.Credentials{}, errors.New("a cluster needs at least one node")
	}
	if err := CheckFounders(nodes); err != nil {
		return wire.Credentials{}, err
	}
	admin := wire.Credentials{Format: wire.Format, Role: wire.RoleAdmin, Name: "admin", CA: a.Certificate, Token: wire.NewToken()}
	a.AdminTokenHash = wire.HashToken(admin.Token)
	var files []*Node
	for _, address := range nodes {
		n, err := a.node(address.Name, nodes, edits)
		if err != nil {
			return wire.Credentials{}, err
		}
		n.MayCreate, n.FoundingLevel = true, wire.NewestLevel
		files, admin.Addresses = append(files, n), append(admin.Addresses, address.Public)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return wire.Credentials{}, err
	}
	if err := CreateJSON(AuthorityFile(dir), a); errors.Is(err, fs.ErrExist) {
		return wire.Credentials{}, fmt.Errorf("%s already holds a cluster's set-up; choose another directory", dir)
	} else if err != nil {
		return wire.Credentials{}, err
	}
	for _, n := range files {
		if err := CreateJSON(NodeFile(dir, n.Name), n); err != nil {
			return wire.Credentials{}, err
		}
	}
	return admin, nil
}

// AddNode writes the file of a node that will join the cluster set up in dir, and may ask the others.
// It replaces an earlier file of that name. Such a node's disk can never be created, only caught up.
func AddNode(dir string, self Address, others []Address, edits ...func(*Node)) (path string, err error) {
	n, err := DraftNode(dir, self, others, edits...)
	if err != nil {
		return "", err
	}
	if err := noteSuccession(dir, n.Name, n.Succession); err != nil {
		return "", err
	}
	path = NodeFile(dir, n.Name)
	return path, n.Save(path)
}

// DraftNode gives the file that AddNode would write.
func DraftNode(dir string, self Address, others []Address, edits ...func(*Node)) (*Node, error) {
	a, err := readAuthority(dir)
	if err != nil {
		return nil, err
	}
	others = slices.DeleteFunc(slices.Clone(others), func(o Address) bool { return o.Name == self.Name })
	// Clients may have been told a higher number than the cluster now has, if an override has given a removal up.
	notRevoked := func(n *Node) { n.Succession = max(n.Succession, a.Retired[n.Name]) }
	return a.node(self.Name, append(others, self), append(slices.Clip(edits), notRevoked))
}

// Introduce names a new machine in the files in dir of the others, and spends those files. A node whose disk is
// lost, or from before that machine, then knows to ask it.
func Introduce(dir string, newcomer Address, others []Address) error {
	for _, other := range others {
		path := NodeFile(dir, other.Name)
		if _, err := os.Stat(path); err != nil || other.Name == newcomer.Name {
			continue
		}
		n, err := readNode(path)
		if err != nil {
			return err
		}
		n.Nodes = slices.DeleteFunc(n.Nodes, func(a Address) bool {
			return a.Name == newcomer.Name || a.Name != n.Name && (a.Peer == newcomer.Peer || a.Public == newcomer.Public)
		})
		n.Nodes, n.MayCreate, n.Restore = append(n.Nodes, newcomer), false, nil
		if err := n.Save(path); err != nil {
			return err
		}
	}
	return nil
}

// EditNodes changes the file of every node of the cluster that is in dir under the name that Init gave it, and returns how many there are.
// It also spends the files, which are about to be copied over ones that are spent.
func EditNodes(dir, cluster string, edit func(*Node)) (edited int, err error) {
	nodes, err := readNodes(dir, cluster)
	for _, n := range nodes {
		edit(n)
		n.MayCreate, n.Restore = false, nil
		if err := n.Save(n.path); err != nil {
			return edited, err
		}
		edited++
	}
	return edited, err
}

func readNodes(dir, cluster string) (nodes []*Node, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if filepath.Ext(path) != ".json" || !entry.Type().IsRegular() {
			continue
		}
		n, err := readNode(path)
		if err != nil || n.Cluster != cluster || path != NodeFile(dir, n.Name) {
			continue // the directory has other files too, and a host's node.json must keep its owner
		}
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// CheckTrust refuses a new node's choice of public certificate, if clients with these credentials would not trust that.
func CheckTrust(dir string, credentials wire.Credentials, ownCertificate bool) error {
	a, err := readAuthority(dir)
	if err != nil {
		return err
	}
	if ownCertificate && credentials.CA == a.Certificate {
		return errors.New("clients trust only the cluster's authority, and would refuse a certificate of your own\n" +
			"Next: leave out --public-cert and --public-key")
	}
	// If the other nodes show the authority's certificates all the same, then a proxy stands before them.
	nodes, _ := readNodes(dir, a.Cluster)
	proxied := len(nodes) > 0 && !slices.ContainsFunc(nodes, func(n *Node) bool { return n.PublicCertFile != "" })
	if !ownCertificate && !strings.Contains(credentials.CA, a.Certificate) && !proxied {
		return errors.New("clients do not trust the cluster's authority, so the new node needs a certificate of your own\n" +
			"Next: give --public-cert and --public-key, as you did to \"logitx init\"")
	}
	return nil
}

// Spend marks a founder's file as used, so that it cannot create a disk again after one is lost.
func Spend(path string) error {
	n, err := readNode(path)
	if err != nil {
		return err
	}
	n.MayCreate, n.Restore = false, nil
	return n.Save(path)
}

// Renew gives the node's file at path new keys and certificates from the authority in dir.
// It also spends the file, which is about to be copied over one that is spent.
func Renew(dir, path string) (*Node, error) {
	a, err := readAuthority(dir)
	if err != nil {
		return nil, err
	}
	n, err := readNode(path)
	if err != nil {
		return nil, err
	}
	if n.Cluster != a.Cluster {
		return nil, fmt.Errorf("%s belongs to cluster %s, and the authority in %s to cluster %s", path, n.Cluster, dir, a.Cluster)
	}
	if err := a.certify(n); err != nil {
		return nil, err
	}
	n.MayCreate = false
	return n, n.Save(path)
}

// AskedRetirements takes a node's answer to the operator's change of one name. It keeps the retirement of that name, and those
// that dir already knows of. The node may be the very machine that is being removed, and could otherwise have the members revoked.
func AskedRetirements(dir, cluster, name string, answer map[string]uint64) map[string]uint64 {
	asked := knownRetirements(dir, cluster)
	raise(asked, map[string]uint64{name: answer[name]})
	return inBoth(asked, answer)
}

// knownRetirements are those in the authority's file or in a node's.
func knownRetirements(dir, cluster string) map[string]uint64 {
	known := map[string]uint64{}
	if a, err := authorityOf(dir, cluster); err == nil {
		raise(known, a.Retired)
	}
	nodes, _ := readNodes(dir, cluster) // the caller finds out when it edits them
	for _, n := range nodes {
		raise(known, n.Retired)
	}
	return known
}

func raise(retired, by map[string]uint64) {
	for name, succession := range by {
		retired[name] = max(retired[name], succession)
	}
}

// inBoth revokes the certificates that each of two lists revokes.
func inBoth(a, b map[string]uint64) map[string]uint64 {
	both := map[string]uint64{}
	for name := range a {
		if succession := min(a[name], b[name]); succession != 0 {
			both[name] = succession
		}
	}
	return both
}

// NoteRetirements records in the authority's file what AskedRetirements has given.
func NoteRetirements(dir, cluster string, asked map[string]uint64) error {
	a, err := authorityOf(dir, cluster)
	if err != nil || maps.Equal(inBoth(asked, a.Retired), asked) {
		return err
	}
	if a.Retired == nil {
		a.Retired = map[string]uint64{}
	}
	raise(a.Retired, asked)
	return a.rewrite(AuthorityFile(dir))
}

func authorityOf(dir, cluster string) (authority, error) {
	a, err := readAuthority(dir)
	if err == nil && a.Cluster != cluster {
		err = fmt.Errorf("%s is the authority of cluster %s", AuthorityFile(dir), a.Cluster)
	}
	return a, err
}

// CertifyRetirements gives the nodes' files in dir public certificates that list the retirements which each file knows of,
// as far as the authority has noted or signed them. A file that has itself been retired gets nothing new.
func CertifyRetirements(dir, cluster string) error {
	a, err := authorityOf(dir, cluster)
	if err != nil {
		return err
	}
	var failures []error
	_, err = EditNodes(dir, cluster, func(n *Node) {
		if old := n.Public; n.Succession >= n.Retired[n.Name] {
			if err := a.certifyPublic(n); err != nil {
				n.Public, failures = old, append(failures, err)
			}
		}
	})
	return errors.Join(append(failures, err)...)
}

// Reinstate gives up the removal of a machine at which the operator has overridden, if dir knows of one. It is safe to repeat.
// Its file is written into dir, in place of any successor's, with a public certificate that the removal has not revoked.
// The other files stop refusing it.
// Its peer certificate stays revoked, so a cluster that has removed it and is still serving does not give way to it.
func Reinstate(dir string, survivor *Node) (changed bool, _ error) {
	a, err := authorityOf(dir, survivor.Cluster)
	retired := knownRetirements(dir, survivor.Cluster)[survivor.Name]
	if err != nil || survivor.Succession >= retired {
		return false, err
	}
	forget := func(n *Node) {
		if n.Retired[survivor.Name] > survivor.Succession {
			n.Retired[survivor.Name] = survivor.Succession
		}
	}
	n, err := readNode(survivor.path)
	if err != nil {
		return false, err
	}
	forget(n)
	n.MayCreate, n.Restore = false, nil
	if err := a.certifyPublicAs(n, retired); err != nil {
		return false, err
	}
	if err := noteSuccession(dir, n.Name, retired); err != nil {
		return false, err
	}
	if err := n.Save(NodeFile(dir, n.Name)); err != nil {
		return false, err
	}
	if _, err := EditNodes(dir, n.Cluster, forget); err != nil {
		return true, err
	}
	return true, CertifyRetirements(dir, n.Cluster)
}

// AwaitsReinstatement says whether the files in dir still refuse a machine for a removal from before an override.
// givenUpBelow is above every such retirement, and below every later one.
func AwaitsReinstatement(dir string, survivor *Node, givenUpBelow uint64) bool {
	name := survivor.Name
	retired := knownRetirements(dir, survivor.Cluster)[name]
	if survivor.Succession >= retired || retired >= givenUpBelow {
		return false
	}
	nodes, _ := readNodes(dir, survivor.Cluster) // Reinstate finds out
	i := slices.IndexFunc(nodes, func(n *Node) bool { return n.Name == name })
	if i < 0 {
		return true
	}
	if nodes[i].Succession >= givenUpBelow { // certified since the override, and survivor is an older copy
		return false
	}
	if public, err := nodes[i].Public.TLS(); err != nil || pki.Succession(public.Leaf) < retired {
		return true
	}
	return slices.ContainsFunc(nodes, func(n *Node) bool {
		return n.Succession >= n.Retired[n.Name] && max(n.Retired[name], n.SignedRetirements()[name]) > survivor.Succession
	})
}

// CopyIn gives dir a spent copy of a node's file, unless it has a file of that name.
func CopyIn(dir string, file *Node) error {
	path := NodeFile(dir, file.Name)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	n, err := readNode(file.path) // with its paths as they were written
	if err != nil {
		return err
	}
	n.MayCreate, n.Restore = false, nil
	return n.Save(path)
}

// CertifySurvivors raises the successions of the survivors' certificates in dir, and returns the files that it has changed.
// They keep their peer keys, so a file that has not been copied out yet still gives the proof for an override.
func CertifySurvivors(dir, cluster string, r wire.Retirements) (changed []string, err error) {
	for _, name := range slices.Sorted(maps.Keys(r.Survivors)) {
		a, err := readAuthority(dir)
		if err != nil {
			return changed, err
		}
		path := NodeFile(dir, name)
		n, err := readNode(path)
		if err != nil {
			return changed, err
		}
		if a.Cluster != cluster || n.Cluster != cluster || n.Name != name || n.Succession < r.Retired[name] {
			return changed, fmt.Errorf("%s is not the file of the present %s under this authority", path, name)
		}
		if n.Succession >= r.Survivors[name] {
			continue
		}
		n.Succession, n.MayCreate, n.Restore = r.Survivors[name], false, nil
		if n.Peer, err = a.Authority.PeerAgain(n.Peer, n.Cluster, n.Name, n.Succession); err != nil {
			return changed, err
		}
		if err := a.certifyPublic(n); err != nil {
			return changed, err
		}
		if err := noteSuccession(dir, n.Name, n.Succession); err != nil {
			return changed, err
		}
		if err := n.Save(path); err != nil {
			return changed, err
		}
		changed = append(changed, path)
	}
	return changed, nil
}

func readAuthority(dir string) (a authority, err error) {
	err = readJSON(AuthorityFile(dir), "certificate authority", &a, true)
	return a, err
}

func (a authority) node(name string, nodes []Address, edits []func(*Node)) (*Node, error) {
	if err := checkAddresses(nodes); err != nil {
		return nil, err
	}
	n := &Node{Format: Format, Cluster: a.Cluster, Name: name, DataDir: name, Nodes: slices.Clone(nodes), AdminTokenHash: a.AdminTokenHash, CA: a.Certificate}
	peerHost, peerPort, _ := net.SplitHostPort(n.Self().Peer)
	n.PeerListen, n.PublicListen = listenOn(peerHost, peerPort), listenOn(n.publicHostPort())
	for _, edit := range edits {
		edit(n)
	}
	if err := n.check(); err != nil {
		return nil, err
	}
	return n, a.certify(n)
}

func (a authority) certify(n *Node) (err error) {
	if n.Peer, err = a.Authority.Peer(n.Cluster, n.Name, n.Succession); err != nil {
		return err
	}
	return a.certifyPublic(n)
}

// certifyPublic keeps a higher succession that Reinstate has given to the public certificate.
func (a authority) certifyPublic(n *Node) error {
	succession := n.Succession
	if old, err := n.Public.TLS(); err == nil {
		succession = max(succession, pki.Succession(old.Leaf))
	}
	return a.certifyPublicAs(n, succession)
}

func (a authority) certifyPublicAs(n *Node, succession uint64) (err error) {
	// The loopback names let a health check or a tunnel on the machine itself verify the node.
	host, _ := n.publicHostPort()
	hosts := []string{host, "localhost", "127.0.0.1", "::1"}
	slices.Sort(hosts)
	// The authority's file may be an older copy, so what it has signed before counts as well.
	asked := map[string]uint64{}
	raise(asked, a.Retired)
	raise(asked, n.SignedRetirements())
	n.Public, err = a.Authority.Public(n.Cluster, n.Name, succession, inBoth(n.Retired, asked), slices.Compact(hosts)...)
	return err
}

// SignedRetirements are those that the file's public certificate lists.
func (n *Node) SignedRetirements() map[string]uint64 {
	c, err := n.Public.TLS()
	if err != nil {
		return nil
	}
	return pki.Retired(c.Leaf)
}

func (n *Node) publicHostPort() (host, port string) {
	u, _ := url.Parse(n.Self().Public) // checkAddresses has parsed it
	return u.Hostname(), cmp.Or(u.Port(), "443")
}

func listenOn(host, port string) string {
	if host != "localhost" && !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	return net.JoinHostPort(host, port)
}
