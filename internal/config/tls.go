package config

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/config/pki"
)

// peerProtocol changes with the rules by which entries are applied and labels are made. Nodes that differ in those must
// not talk, or they would give one version two sets of labels.
const peerProtocol = "logitx-4"

// PeerTLS is mutual, and serves both ends of a connection between nodes. Dial with the node's name as ServerName.
func (n *Node) PeerTLS() (*tls.Config, error) {
	config, _, err := n.RereadablePeerTLS()
	return config, err
}

// RereadablePeerTLS is PeerTLS, with a function that returns once the certificate is the one that the file has now.
func (n *Node) RereadablePeerTLS() (_ *tls.Config, reread func(), _ error) {
	roots, err := pki.Pool(n.CA)
	if err != nil {
		return nil, nil, err
	}
	c, err := n.follow("peer", n.PeerCertificate)
	if err != nil {
		return nil, nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// A restored cluster has the old one's authority and names. The protocol's name turns a survivor of that one
		// away before any work is done, and the certificate keeps out whoever has one of its files.
		NextProtos: []string{peerProtocol + "/" + n.Cluster},
		VerifyConnection: func(state tls.ConnectionState) error {
			if !pki.IsPeerOf(state.PeerCertificates[0], n.Cluster) {
				return fmt.Errorf("the certificate is not that of a node of cluster %s", n.Cluster)
			}
			return nil
		},
		RootCAs: roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.get(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.get(), nil },
	}, c.rereadNow, nil
}

// PublicTLS serves sites, readers and administrators. It allows TLS 1.2, which some hospital proxies still need.
func (n *Node) PublicTLS() (*tls.Config, error) {
	c, err := n.follow("public", n.PublicCertificate)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.get(), nil },
	}, nil
}

// PeerCertificate is the one that other nodes are shown, as its file has it now.
func (n *Node) PeerCertificate() (*tls.Certificate, error) {
	now, err := n.Reread()
	if err != nil {
		return nil, err
	}
	return now.Peer.TLS()
}

// PublicCertificate is the one that clients are shown, as its file has it now.
func (n *Node) PublicCertificate() (*tls.Certificate, error) {
	if n.PublicCertFile != "" {
		c, err := tls.LoadX509KeyPair(n.PublicCertFile, n.PublicKeyFile)
		return &c, err
	}
	now, err := n.Reread()
	if err != nil {
		return nil, err
	}
	return now.Public.TLS()
}

// CheckFiles says why a start would fail with the node's file and certificates as they are now.
func (n *Node) CheckFiles() error {
	if _, err := n.PeerTLS(); err != nil {
		return err
	}
	_, err := n.PublicTLS()
	return err
}

// Reread returns the node's file as it is now, without its defaults.
func (n *Node) Reread() (*Node, error) {
	if n.path == "" {
		return n, nil
	}
	now, err := readNode(n.path)
	if err == nil && (now.Cluster != n.Cluster || now.Name != n.Name) {
		err = fmt.Errorf("%s now belongs to node %s of cluster %s", n.path, now.Name, now.Cluster)
	}
	return now, err
}

// rereadEvery is how often, at most, handshakes make a node look for a renewed certificate.
var rereadEvery = 5 * time.Second

// renewable is a certificate that follows its file, so that renewing one needs no restart.
type renewable struct {
	log     *slog.Logger
	load    func() (*tls.Certificate, error)
	current atomic.Pointer[tls.Certificate]

	reading sync.Mutex
	readAt  time.Time
}

func (n *Node) follow(port string, load func() (*tls.Certificate, error)) (*renewable, error) {
	c, err := load()
	if err != nil {
		return nil, fmt.Errorf("loading the %s certificate: %w", port, err)
	}
	r := &renewable{log: slog.With("port", port), load: load, readAt: time.Now()}
	r.current.Store(c)
	return r, nil
}

// get never waits for the disk: a handshake that finds the certificate due for a look uses the one it has.
func (r *renewable) get() *tls.Certificate {
	if r.reading.TryLock() {
		if time.Since(r.readAt) < rereadEvery {
			r.reading.Unlock()
		} else {
			go r.reread()
		}
	}
	return r.current.Load()
}

func (r *renewable) rereadNow() {
	r.reading.Lock()
	r.reread()
}

// reread is called with the lock, and releases it.
func (r *renewable) reread() {
	defer r.reading.Unlock()
	r.readAt = time.Now()
	if c, err := r.load(); err != nil {
		// A file caught half copied must not take the port down.
		r.log.Warn("keeping the certificate in use", "error", err)
	} else if !c.Leaf.Equal(r.current.Swap(c).Leaf) {
		r.log.Info("using a renewed certificate", "expires", c.Leaf.NotAfter)
	}
}
