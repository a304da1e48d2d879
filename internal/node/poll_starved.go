package node

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

// A poll usually opens a connection, which also shows that the peer can still be dialled. On a starved node those
// handshakes would take more time than the uploads get, so there a poll uses the connection of the one before.

// keptFor is how long an idle connection is kept.
const keptFor = timing.Refuse

// keptConns has a poll's idle connections, at most one to each peer.
type keptConns struct {
	mu     sync.Mutex
	byPeer map[string]keptConn
}

type keptConn struct {
	net.Conn
	expiry *time.Timer
}

// take may return nil.
func (k *keptConns) take(peer string) net.Conn {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept, ok := k.byPeer[peer]
	delete(k.byPeer, peer)
	if !ok || !kept.expiry.Stop() {
		return nil
	}
	return kept.Conn
}

// put replaces any other, which is closed when it expires.
func (k *keptConns) put(peer string, c net.Conn) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byPeer == nil {
		k.byPeer = map[string]keptConn{}
	}
	k.byPeer[peer] = keptConn{c, time.AfterFunc(keptFor, func() { _ = c.Close() })}
}

// askSparingly lets the question go on after ctx has ended, since a late answer would otherwise cost the next poll a handshake.
func (p poll[Q, A]) askSparingly(ctx context.Context, m ledger.Member, q Q) (answer A, err error) {
	done := make(chan polled[A], 1)
	go func() {
		patient, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.Resume)
		defer cancel()
		answer, err := p.askAndKeep(patient, m, q)
		done <- polled[A]{answer, err}
	}()
	select {
	case a := <-done:
		return a.answer, a.err
	case <-ctx.Done():
		return answer, ctx.Err()
	}
}

func (p poll[Q, A]) askAndKeep(ctx context.Context, m ledger.Member, q Q) (answer A, err error) {
	peer := m.Name + " at " + m.Peer
	askAt := func(c net.Conn) {
		if answer, err = askOn[A](ctx, c, q); err == nil {
			p.kept.put(peer, c)
		} else {
			_ = c.Close()
		}
	}
	// The peer may have restarted since, and release 0.3 hangs up after one answer.
	if c := p.kept.take(peer); c != nil {
		if askAt(c); err == nil {
			return answer, nil
		}
	}
	c, err := p.n.Network.Dial(ctx, m.Name, m.Peer, p.service)
	if err == nil {
		askAt(c)
	}
	return answer, err
}
