package guard

import (
	"crypto/tls"
	"errors"
	"net"
)

var errHungUp = errors.New("the caller has hung up")

// PaceHandshakes returns a copy of config under which only so many handshakes are worked out at once. It serves
// connections that a Port has accepted.
//
// Thousands may call together, as they do when a node starts or wakes from a pause, and the ledger's heartbeats would
// otherwise queue behind them all. No handshake is worked out for a caller that has given up waiting.
func PaceHandshakes(config *tls.Config, atOnce int) *tls.Config {
	turns := make(chan struct{}, max(1, atOnce))
	config = config.Clone()
	// A turn lasts from having the caller's hello until the reply is ready, so no caller can draw it out.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c := Of(hello.Conn)
		select {
		case turns <- struct{}{}:
			c.turns.Store(&turns)
		case <-c.closed:
			return nil, net.ErrClosed
		case <-hello.Context().Done():
			return nil, hello.Context().Err()
		}
		if hungUp(c.Conn) {
			c.endTurn()
			return nil, errHungUp
		}
		// Those that still wait must not displace one whose handshake has been paid for.
		c.port.update(c, func() { c.stage = answered })
		return nil, nil
	}
	return config
}

func (c *Conn) endTurn() {
	if c.turns.Load() == nil {
		return
	}
	if turns := c.turns.Swap(nil); turns != nil {
		<-*turns
	}
}
