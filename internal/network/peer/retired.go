package peer

import (
	"context"
	"errors"
	"net"

	"github.com/lanternway/logitx/internal/config/pki"
)

var errRetired = errors.New("its certificate is of a machine that has been removed or replaced")

// Retire says which certificates have been revoked: for each name, those whose succession is below the number.
// Nothing more passes on a connection with such a machine, whoever opened it and whenever. The map must not be modified.
func (n *Network) Retire(retirements map[string]uint64) { n.retirements.Store(&retirements) }

// HandleRetired is Handle for the connections of retired machines, which reach no other handler.
func (n *Network) HandleRetired(service string, h func(from string, c net.Conn)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.retiredServices[service] = h
}

// GreetRetired is Greet for a machine that may be retired. Nothing that it sends may be believed.
func (n *Network) GreetRetired(ctx context.Context, raw net.Conn, node, service string) (net.Conn, error) {
	return n.greet(ctx, raw, node, service, func(*conn, string) {})
}

// SelfIsRetired says whether this node's own certificate has been revoked.
func (n *Network) SelfIsRetired() bool {
	if n.tls.GetCertificate == nil {
		return false
	}
	own, err := n.tls.GetCertificate(nil)
	return err == nil && n.retired(n.self, pki.Succession(own.Leaf))
}

func (n *Network) retired(name string, succession uint64) bool {
	return succession < (*n.retirements.Load())[name]
}

func (c *conn) succession() uint64 { return pki.Succession(c.ConnectionState().PeerCertificates[0]) }

// identify takes the name that the handshake has proved.
func (c *conn) identify(peer string) {
	c.peer = peer
	c.peerSuccession = c.succession()
}

func (c *conn) peerIsRetired() bool { return c.network.retired(c.peer, c.peerSuccession) }
