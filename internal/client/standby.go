package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/pace"
)

// standbyFor is well below the time for which a node keeps an idle connection.
const standbyFor = 30 * time.Second

// A standby is a second connection, which a site on a long path keeps for a while if its node is in doubt.
// There a handshake takes half of the 3 s, so the site could not afford another if that node failed.
type standby struct {
	node int
	// settled is closed once the node has answered or failed.
	settled chan struct{}
	conn    atomic.Pointer[conn]
}

// twoMayFail says whether the cluster could carry on without the next node as well as this one.
func (u *Uploader) twoMayFail() bool { return u.c.Nodes() >= 5 }

// newStandby picks the node for a site that is about to use a connection. It returns nil if the site needs no standby.
// It needs one if it has already spent part of its 3 s: on leaving its home, or on a late handshake.
func (u *Uploader) newStandby(n *conn) *standby {
	hasMoved := n.node != u.Home && u.twoMayFail()
	if !u.Path.isLong() || !hasMoved && n.late < nodeTime {
		return nil
	}
	others := u.route(n.node, 0).nodes[1:]
	at := slices.IndexFunc(others, func(node int) bool { return node != u.Home && !u.c.isShunned(node, time.Now()) })
	if at < 0 {
		return nil
	}
	return &standby{node: others[at], settled: make(chan struct{})}
}

// keep connects, and closes the connection again unless it has been taken in time.
func (b *standby) keep(ctx context.Context, u *Uploader) {
	b.conn.Store(u.connectIfWell(ctx, b.node))
	close(b.settled)
	pace.Sleep(ctx, standbyFor)
	if unused := b.conn.Swap(nil); unused != nil {
		unused.discard()
	}
}

// take returns the connection if it leads to the node, and otherwise nil. b may be nil.
func (b *standby) take(ctx context.Context, node int) *conn {
	if b == nil || b.node != node {
		return nil
	}
	select {
	case <-b.settled:
		return b.conn.Swap(nil)
	case <-ctx.Done():
		return nil
	}
}
