package peer

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// passPrefix begins the name of an application protocol in a hello. No node offers it, so TLS chooses the cluster's own.
	passPrefix = "logitx-pass/"
	passBytes  = 16
	// passesKept is how many of a peer's latest passes are honoured. The peer may have missed the handshakes that made the last few.
	passesKept = 64
)

// passes let a peer's handshake go ahead of a flood's, which looks the same until it has been paid for.
//
// A flooded node can still dial out. Each connection that it opens gives both ends a secret, which the other end then shows
// in its own hellos. A pass wins only a place in the port: the certificate is checked as for any caller.
type passes struct {
	mu sync.Mutex
	// held has the pass that this node shows to each peer.
	held map[string]string
	// given has each peer's latest passes, the oldest first, and holders has the machine that each of those went to.
	given   map[string][]string
	holders map[string]holder
}

type holder struct {
	name       string
	succession uint64
}

func newPasses() *passes {
	return &passes{held: map[string]string{}, given: map[string][]string{}, holders: map[string]holder{}}
}

// passOf is the same at both ends of a connection.
func passOf(state tls.ConnectionState) (pass string, ok bool) {
	secret, err := state.ExportKeyingMaterial("EXPERIMENTAL logitx pass", nil, passBytes)
	return hex.EncodeToString(secret), err == nil
}

// give honours the pass of a connection that this node has opened.
func (p *passes) give(c *conn) {
	pass, ok := passOf(c.ConnectionState())
	if !ok || c.peer == "" {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	given := append(p.given[c.peer], pass)
	if len(given) > passesKept {
		delete(p.holders, given[0])
		given = given[1:]
	}
	p.given[c.peer] = given
	p.holders[pass] = holder{c.peer, c.peerSuccession}
}

// hold keeps the pass of a connection that a peer has opened.
func (p *passes) hold(c *conn) {
	if pass, ok := passOf(c.ConnectionState()); ok {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.held[c.peer] = pass
	}
}

// show gives the further application protocols for a hello to the node.
func (p *passes) show(node string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pass, ok := p.held[node]; ok {
		return []string{passPrefix + pass}
	}
	return nil
}

// recognize looks for a pass in the first bytes of a hello, and returns what stands for its holder.
func (n *Network) recognize(hello []byte) (caller wire.Digest, ok bool) {
	_, rest, _ := bytes.Cut(hello, []byte(passPrefix))
	if len(rest) < 2*passBytes {
		return caller, false
	}
	n.passes.mu.Lock()
	h, ok := n.passes.holders[string(rest[:2*passBytes])]
	n.passes.mu.Unlock()
	return wire.HashToken(h.name), ok && !n.retired(h.name, h.succession)
}
