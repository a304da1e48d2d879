// Package config reads and writes the files that people handle: a node's file, the certificate
// authority, and credentials. All of them hold secrets, and none lives in a data directory.
package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

// Format is that of a node's file and of the authority's.
const Format = 1

// Address says where a node is reached.
type Address struct {
	Name string `json:"name"`
	// Peer is host:port, for other nodes.
	Peer string `json:"peer"`
	// Public is https://host:port, for sites, readers and administrators.
	Public string `json:"public"`
	// Zone is set for every node of a cluster, or for none.
	Zone string `json:"zone,omitempty"`
}

// Node is a node's file. It lives outside the data directory, so a node whose disk is wiped
// keeps its name and certificates. Relative paths in the file start at the file's directory.
type Node struct {
	Format int `json:"format"`
	// Cluster is a random id, which keeps one cluster's disks and nodes out of another.
	Cluster string `json:"cluster"`
	Name    string `json:"name"`

	DataDir string `json:"data_dir"`
	// MarkerDir must not be restored along with DataDir, so it is in memory or on another device.
	MarkerDir string `json:"witness_dir,omitempty"`
	// TrustDisk lets the node resume after a power cut with any majority, unless its anchor or a peer shows its disk to be old. In
	// the simulation two nodes of three then answered within 3.7 s, where they otherwise wait for the third or for a vouch. It is off
	// because a restored image of a disk can pass both tests, and then lose receipts. Turn it on only if no image or snapshot of the
	// node's disk will ever be restored. See journal/restored-disks.md.
	//
	// A release of level 0 refuses a file with this key, so no command writes it for a cluster that may go back to one.
	TrustDisk bool `json:"trust_disk,omitempty"`

	PeerListen   string `json:"peer_listen"`
	PublicListen string `json:"public_listen"`
	// MonitorListen, if set, serves health and metrics over plain HTTP with no token.
	MonitorListen string `json:"monitor_listen,omitempty"`

	// Nodes are the founding nodes, or for a later node those that it may ask, and itself.
	Nodes []Address `json:"nodes"`
	// MayCreate is set in a founding node's file until it has been used to create a disk.
	MayCreate bool `json:"may_create,omitempty"`
	// FoundingLevel, with MayCreate, is the level at which the cluster starts. It is in the file because every founder must make
	// the same first entry, whichever release creates its disk. A cluster that is restored never starts below the level of its backup.
	FoundingLevel wire.Level `json:"founding_level,omitempty"`
	// Restore, with MayCreate, says that the disk is to be created from a backup.
	Restore *Restore `json:"restore,omitempty"`
	// Succession goes into the node's certificate, and tells this machine from earlier ones of its name.
	Succession uint64 `json:"succession,omitzero"`
	// Retired is wire.Retirements.Retired as of this file's last change. It covers what an empty or old disk does not know.
	Retired map[string]uint64 `json:"retired,omitempty"`
	// AdminTokenHash is of the administrator's token as of this file's last change. It counts only while the node has no state,
	// and for an override.
	AdminTokenHash wire.Digest `json:"admin_token_hash,omitzero"`

	// PublicCertFile and PublicKeyFile name the operator's own certificate, shown in place of Public.
	PublicCertFile string `json:"public_cert_file,omitempty"`
	PublicKeyFile  string `json:"public_key_file,omitempty"`

	CA     string   `json:"ca"`
	Peer   pki.Pair `json:"peer"`
	Public pki.Pair `json:"public"`

	path string // where renewed certificates will appear
}

// Restore declares that a cluster goes on from a backup, in a new incarnation.
type Restore struct {
	// Backup is its checksum.
	Backup      wire.Digest `json:"backup"`
	Incarnation uint32      `json:"history"`
	Time        time.Time   `json:"time"`
	// Revocations is the RevocationsDigest of the list that is applied to the backup, if there is one.
	Revocations wire.Digest `json:"revocations,omitzero"`
}

// DefaultMarkerDir is the node's directory in the machine's memory.
func (n *Node) DefaultMarkerDir() string {
	return filepath.Join("/dev/shm", "logitx-"+n.Cluster+"-"+n.Name)
}

// Load reads a node's file and fills in its defaults.
func Load(path string) (*Node, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	n, err := readNode(path)
	if err != nil {
		return nil, err
	}
	if n.MarkerDir == "" {
		n.MarkerDir = n.DefaultMarkerDir()
	}
	for _, p := range []*string{&n.DataDir, &n.MarkerDir, &n.PublicCertFile, &n.PublicKeyFile} {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(filepath.Dir(path), *p)
		}
	}
	if within(n.DataDir, path) || within(n.DataDir, n.MarkerDir) {
		return nil, fmt.Errorf("%s: this file and witness_dir must both be outside data_dir, to outlive it", path)
	}
	return n, nil
}

func readNode(path string) (*Node, error) {
	n := &Node{path: path}
	if err := readJSON(path, "node's file", n, true); err != nil {
		return nil, err
	}
	if err := n.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return n, nil
}

// Save writes the node's file, replacing any that is there.
func (n *Node) Save(path string) error { return WriteJSON(path, n) }

// Self is this node's entry in Nodes.
func (n *Node) Self() Address {
	if i := slices.IndexFunc(n.Nodes, func(a Address) bool { return a.Name == n.Name }); i >= 0 {
		return n.Nodes[i]
	}
	return Address{}
}

func (n *Node) check() error {
	switch {
	case n.Cluster == "" || n.DataDir == "" || n.PeerListen == "" || n.PublicListen == "":
		return errors.New("cluster, data_dir, peer_listen and public_listen must all be set")
	case n.MarkerDir != "" && within(n.DataDir, n.MarkerDir):
		return errors.New("the rollback marker's directory (witness_dir) must be outside data_dir, to outlive it")
	case n.Self().Name == "":
		return fmt.Errorf("node %q is not among its own nodes", n.Name)
	case (n.PublicCertFile == "") != (n.PublicKeyFile == ""):
		return errors.New("public_cert_file and public_key_file go together")
	}
	return checkAddresses(n.Nodes)
}

// A node's name is a DNS name in its certificate, and a file name.
var nodeName = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)

var zoneName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// Deal puts the nodes in so many zones, named a, b and so on, in turn.
func Deal(nodes []Address, zones int) {
	for i := 0; i < len(nodes) && zones > 0; i++ {
		nodes[i].Zone = ZoneName(i % zones)
	}
}

// ZoneName is what Deal calls a zone, from 0.
func ZoneName(i int) string { return string(rune('a' + i)) }

// CheckFounders says what is wrong with the zones of a cluster's first nodes, if anything.
func CheckFounders(nodes []Address) error {
	zones := map[string]bool{}
	for _, a := range nodes {
		zones[a.Zone] = true
	}
	switch {
	case zones[""] && len(zones) > 1:
		return errors.New("either every node is in a zone, or none is")
	case !zones[""] && len(zones) != 3 && len(zones) != 5:
		return fmt.Errorf("a cluster has 3 or 5 zones with a node in each, not %d", len(zones))
	}
	return nil
}

// Check says what is wrong with the name or the addresses, if anything.
func (a Address) Check() error { return checkAddresses([]Address{a}) }

// CheckName says what is wrong with a node's name, if anything.
func CheckName(name string) error {
	if !nodeName.MatchString(name) || name == "admin" || name == "authority" {
		return fmt.Errorf("node name %q must be lower-case letters, digits and dashes, start with a letter, and be neither admin nor authority", name)
	}
	return nil
}

// CheckZone says what is wrong with the name of a node's zone, if anything.
func CheckZone(node, zone string) error {
	if !zoneName.MatchString(zone) {
		return fmt.Errorf("the zone of %s must be lower-case letters, digits and dashes, not %q", node, zone)
	}
	return nil
}

func checkAddresses(nodes []Address) error {
	seen := map[string]bool{}
	for _, a := range nodes {
		if err := CheckName(a.Name); err != nil {
			return err
		}
		if host, port, err := net.SplitHostPort(a.Peer); err != nil || host == "" || port == "" {
			return fmt.Errorf("the peer address of %s must be host:port, not %q", a.Name, a.Peer)
		}
		if u, err := url.Parse(a.Public); err != nil || u.Hostname() == "" || a.Public != "https://"+u.Host {
			return fmt.Errorf("the public address of %s must be https://host:port, not %q", a.Name, a.Public)
		}
		if err := CheckZone(a.Name, a.Zone); a.Zone != "" && err != nil {
			return err
		}
		for _, s := range []string{a.Name, a.Peer, a.Public} {
			if seen[s] {
				return fmt.Errorf("two nodes share %s", s)
			}
			seen[s] = true
		}
	}
	return nil
}

func within(dir, path string) bool {
	rel, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(rel)
}
