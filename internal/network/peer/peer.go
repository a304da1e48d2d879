// Package peer connects the nodes of a cluster: one port with mutual TLS, and
// any number of named services on it, each of which gets plain connections.
package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/network/guard"
)

// greetingTimeout bounds the handshake of a caller that has shown no certificate yet.
const greetingTimeout = 10 * time.Second

// strangerBytes is the memory for callers that have shown no certificate yet. It holds about 680 handshakes,
// which is more than all the other nodes of a large cluster begin at once.
const strangerBytes = 32 << 20

// Network is one node's end of every connection between nodes.
type Network struct {
	// RereadCertificate returns once the node's certificate is the one that its file has now. It may be replaced before any service is offered.
	RereadCertificate func()

	self     string
	listener *guard.Port
	// tls is for the connections that this node opens, and acceptTLS for those that it accepts.
	tls, acceptTLS *tls.Config
	dial           func(ctx context.Context, node, addr string) (net.Conn, error)
	handlers       sync.WaitGroup
	passes         *passes
	// retirements is what Retire was last given.
	retirements atomic.Pointer[map[string]uint64]

	mu       sync.Mutex
	services map[string]func(from string, c net.Conn)
	// retiredServices are the only ones that are open to a retired machine.
	retiredServices map[string]func(from string, c net.Conn)
	open            map[net.Conn]struct{} // nil once closed
}

// Listen opens the port of the node named self. tlsConfig serves both as client
// and as server; a certificate proves a node's name by having it as a DNS name.
// A nil dial means TCP.
func Listen(self, listenAddr string, tlsConfig *tls.Config, dial func(ctx context.Context, node, addr string) (net.Conn, error)) (*Network, error) {
	listener, err := net.Listen("tcp", listenAddr)
	if err != nil {
		return nil, fmt.Errorf("listening for peers: %w", err)
	}
	return Serve(self, listener, tlsConfig, dial), nil
}

// Serve is Listen on a port that is open already.
func Serve(self string, listener net.Listener, tlsConfig *tls.Config, dial func(ctx context.Context, node, addr string) (net.Conn, error)) *Network {
	if dial == nil {
		dial = func(ctx context.Context, _, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	n := &Network{
		self:     self,
		listener: guard.Limit(listener, guard.Limits{Connections: guard.PeerConnections(), Bytes: strangerBytes}),
		tls:      tlsConfig.Clone(),
		dial:     dial,
		passes:   newPasses(),
		services: map[string]func(string, net.Conn){},
		open:     map[net.Conn]struct{}{},

		retiredServices:   map[string]func(string, net.Conn){},
		RereadCertificate: func() {},
	}
	n.Retire(nil)
	n.listener.Recognize = n.recognize
	n.tls.DynamicRecordSizingDisabled = true // small first records only cost system calls here
	// These turns are apart from the public port's, so that a crowd of sites never delays a peer.
	n.acceptTLS = guard.PaceHandshakes(n.tls, runtime.GOMAXPROCS(0)/4)
	n.acceptTLS.ClientAuth = tls.RequireAnyClientCert
	n.acceptTLS.VerifyConnection = n.verifyCaller
	n.handlers.Go(n.accept)
	return n
}

// verifyCaller requires a certificate that the cluster's authority has signed itself, as it does every node's.
//
// This runs after the handshake's turn has ended. The TLS library's own check would search the caller's intermediates,
// which can take a hundred signature checks with keys of a stranger's choosing. Here the only key is the authority's.
func (n *Network) verifyCaller(state tls.ConnectionState) error {
	options := x509.VerifyOptions{Roots: n.tls.ClientCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if n.tls.Time != nil {
		options.CurrentTime = n.tls.Time()
	}
	_, err := state.PeerCertificates[0].Verify(options)
	if err == nil && n.tls.VerifyConnection != nil {
		err = n.tls.VerifyConnection(state)
	}
	return err
}

// Addr is the address that the network listens on.
func (n *Network) Addr() string { return n.listener.Addr().String() }

// Evictions counts the callers that were closed to make room before they had shown a certificate.
func (n *Network) Evictions() *guard.Hits { return &n.listener.Evictions }

// Handle calls h, on a goroutine of its own, for each connection to the service.
// The connection is closed when h returns. from is proved by the caller's certificate.
func (n *Network) Handle(service string, h func(from string, c net.Conn)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.services[service] = h
}

// Dial connects to a service of the named node. ctx bounds the dialling alone.
// A service that the node does not offer (yet) shows as a connection that ends.
func (n *Network) Dial(ctx context.Context, node, addr, service string) (net.Conn, error) {
	raw, err := n.Reach(ctx, node, addr)
	if err != nil {
		return nil, err
	}
	return n.Greet(ctx, raw, node, service)
}

// Reach is the first half of Dial, which needs only the network and the node's kernel.
func (n *Network) Reach(ctx context.Context, node, addr string) (net.Conn, error) {
	raw, err := n.dial(ctx, node, addr)
	if err != nil {
		return nil, fmt.Errorf("dialling %s: %w", node, err)
	}
	return raw, nil
}

// Greet is the second half, which waits for the node's process. It closes raw if it fails.
func (n *Network) Greet(ctx context.Context, raw net.Conn, node, service string) (net.Conn, error) {
	return n.greet(ctx, raw, node, service, (*conn).identify)
}

func (n *Network) greet(ctx context.Context, raw net.Conn, node, service string, identify func(*conn, string)) (net.Conn, error) {
	config := n.tls.Clone()
	config.ServerName = node
	config.NextProtos = slices.Concat(config.NextProtos, n.passes.show(node))
	c, err := n.track(tls.Client(&socket{Conn: raw}, config))
	if err != nil {
		return nil, err
	}
	if err = c.HandshakeContext(ctx); err == nil {
		identify(c, node)
		n.passes.give(c)
		_, err = c.Write(appendName(appendName(nil, n.self), service))
	}
	if err != nil {
		_ = c.Close()
		return nil, fmt.Errorf("greeting %s: %w", node, err)
	}
	return c, nil
}

// Close ends every connection, in either direction, and waits for the handlers.
func (n *Network) Close() error {
	n.mu.Lock()
	open := n.open
	n.open = nil
	n.mu.Unlock()
	if open == nil {
		return nil
	}
	err := n.listener.Close()
	for c := range open {
		_ = c.Close()
	}
	n.handlers.Wait()
	return err
}

func (n *Network) accept() {
	for {
		raw, err := n.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of file descriptors, most likely, which passes
			time.Sleep(50 * time.Millisecond)
			continue
		}
		if c, err := n.track(tls.Server(&socket{Conn: raw}, n.acceptTLS)); err == nil {
			n.handlers.Go(func() { n.serve(c) })
		}
	}
}

func (n *Network) serve(c *conn) {
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(greetingTimeout))
	from, err := readName(c)
	// The name must be spelt as in the certificate, or a retired machine could pass under another spelling.
	if err != nil || !slices.Contains(c.ConnectionState().PeerCertificates[0].DNSNames, from) {
		return
	}
	// A retired machine stays a stranger, within the port's limits.
	services := n.retiredServices
	if !n.retired(from, c.succession()) {
		services = n.services
		c.identify(from)
		guard.Of(c).Trust()
		n.passes.hold(c)
	}
	service, err := readName(c)
	if err != nil {
		return
	}
	_ = c.SetDeadline(time.Time{})
	n.mu.Lock()
	h := services[service]
	n.mu.Unlock()
	if h != nil {
		h(from, c)
	}
}

func (n *Network) track(t *tls.Conn) (*conn, error) {
	c := &conn{Conn: t, network: n}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.open == nil {
		_ = t.NetConn().Close()
		return nil, net.ErrClosed
	}
	n.open[c] = struct{}{}
	return c, nil
}

type conn struct {
	*tls.Conn
	network *Network
	writing sync.Mutex
	// peer and peerSuccession are of the machine at the other end. They are set before any service has the connection,
	// and left empty for a service that is meant for retired machines.
	peer           string
	peerSuccession uint64
}

// Read gives nothing that has arrived from a machine that is retired by now.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.peerIsRetired() {
		return 0, errRetired
	}
	return n, err
}

// Write sends the records of a large b together.
func (c *conn) Write(b []byte) (n int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.peerIsRetired() {
		return 0, errRetired
	}
	if len(b) <= recordBytes {
		return c.Conn.Write(b)
	}
	for part := range slices.Chunk(b, burstBytes) {
		if err := c.NetConn().(*socket).together(func() error { _, err := c.Conn.Write(part); return err }); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

// Close never blocks: TLS's farewell would wait for a peer that has stopped
// reading, so it is left out. Services frame their own messages.
func (c *conn) Close() error {
	c.network.mu.Lock()
	delete(c.network.open, c)
	c.network.mu.Unlock()
	return c.NetConn().Close()
}

func appendName(b []byte, name string) []byte {
	return append(append(b, byte(len(name))), name...)
}

func readName(r io.Reader) (string, error) {
	var size [1]byte
	if _, err := io.ReadFull(r, size[:]); err != nil {
		return "", err
	}
	name := make([]byte, size[0])
	_, err := io.ReadFull(r, name)
	return string(name), err
}
