package guard

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

var errHungUp = errors.New("the caller has hung up")

// overloadedRest is about six times what a handshake takes. Sites that wait for an overloaded node dial another,
// and their handshakes would otherwise take the time that their uploads need, so that they went on waiting and dialling.
const overloadedRest = 3 * time.Millisecond

// Rations may hold up handshakes while the process is short of processor time. An error ends the handshake.
type Rations interface {
	// AwaitReader is for a hello with wire.ReaderProtocol, before it has a turn.
	AwaitReader(context.Context) error
	// AwaitHandshake is for any handshake that has its turn.
	AwaitHandshake(context.Context) error
}

// PaceHandshakes returns a copy of config under which only so many handshakes are worked out at once. It serves
// connections that a Port has accepted.
//
// Thousands may call together, as they do when a node starts or wakes from a pause, and the ledger's heartbeats would
// otherwise queue behind them all. No handshake is worked out for a caller that has given up waiting.
func PaceHandshakes(config *tls.Config, atOnce int) *tls.Config {
	ofStrangers, ofRecognized := newTurns(atOnce), newTurns(atOnce)
	config = config.Clone()
	// A turn lasts from having the caller's hello until the reply is ready, so no caller can draw it out.
	// If that reply leaves work to do, the handshake has a further turn whenever it is not waiting for its caller.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c := Of(hello.Conn)
		if rations := c.port.Rations; rations != nil && slices.Contains(hello.SupportedProtos, wire.ReaderProtocol) {
			if err := rations.AwaitReader(hello.Context()); err != nil {
				return nil, err
			}
		}
		turns := ofStrangers
		if c.vouched.Load() {
			turns = ofRecognized
		}
		// If the handshake's context ends, the TLS library closes the connection.
		if err := c.awaitTurn(turns); err != nil {
			return nil, err
		}
		left := hungUp(c.Conn)
		if rations := c.port.Rations; rations != nil && !left {
			left = rations.AwaitHandshake(hello.Context()) != nil || hungUp(c.Conn)
		}
		if left {
			// No work was done, so no rest is due. Callers could give up faster than rests pass, and then
			// the line would grow until every caller had left before its turn.
			if turns := c.turns.Swap(nil); turns != nil {
				turns.giveBack()
			}
			return nil, errHungUp
		}
		c.pacing.Store(turns)
		// Those that still wait must not displace one whose handshake has been paid for.
		c.port.update(c, func() { c.stage = answered })
		return nil, nil
	}
	return config
}

func (c *Conn) awaitTurn(turns *turns) error {
	if !turns.take(c.address, c.closed) {
		return net.ErrClosed
	}
	c.turns.Store(turns)
	return nil
}

func (c *Conn) endTurn() {
	if c.turns.Load() == nil {
		return
	}
	switch turns := c.turns.Swap(nil); {
	case turns == nil:
	case c.port.Overloaded != nil && c.port.Overloaded():
		time.AfterFunc(overloadedRest, turns.giveBack)
	default:
		turns.giveBack()
	}
}

// retryRandom stands in place of a server's random number when it asks for a second hello (RFC 8446, 4.1.3).
var retryRandom = sha256.Sum256([]byte("HelloRetryRequest"))

// leavesWorkToDo says whether a key exchange is still to be worked out after a server has written these records.
func leavesWorkToDo(records []byte) bool {
	const (
		randomAt = 11
		// TLS 1.3 sends this by itself after asking for a second hello.
		changeCipherSpec = "\x14\x03\x03\x00\x01\x01"
		// This ends the first reply of TLS 1.2, in which the caller's key comes afterwards.
		serverHelloDone = "\x16\x03\x03\x00\x04\x0e\x00\x00\x00"
	)
	asksAgain := len(records) > randomAt && bytes.HasPrefix(records[randomAt:], retryRandom[:])
	return asksAgain || string(records) == changeCipherSpec || bytes.HasSuffix(records, []byte(serverHelloDone))
}

// resumeHandshake waits for a turn, if the handshake has work to do.
func (c *Conn) resumeHandshake() error {
	turns := c.pacing.Load()
	if turns == nil {
		return nil
	}
	return c.awaitTurn(turns)
}
