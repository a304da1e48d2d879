package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"sync/atomic"
)

// Dial opens a connection of the caller's own to a node, for HTTP/1.1, and gives the name for its Host header.
// The handshake is left to the caller. It resumes the session of the last such connection to that node.
func (c *Client) Dial(ctx context.Context, node int) (conn *tls.Conn, host string, err error) {
	address, err := url.Parse(c.credentials.Addresses[node])
	if err != nil {
		return nil, "", err
	}
	raw, err := c.dial(ctx, "tcp", net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), "443")))
	if err != nil {
		return nil, "", err
	}
	config := c.tls.Clone()
	config.ServerName, config.NextProtos, config.DynamicRecordSizingDisabled = address.Hostname(), []string{"http/1.1"}, true
	config.ClientSessionCache = &c.tickets[node]
	return tls.Client(raw, config), address.Host, nil
}

// ticket is one node's TLS session. The usual cache goes by host name, which nodes may share.
type ticket struct {
	session atomic.Pointer[tls.ClientSessionState]
}

func (t *ticket) Put(_ string, s *tls.ClientSessionState) { t.session.Store(s) }

func (t *ticket) Get(string) (*tls.ClientSessionState, bool) {
	s := t.session.Load()
	return s, s != nil
}
