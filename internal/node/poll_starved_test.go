package node

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/network/peer/peertest"
)

func TestAStarvedNodePollsOnOneConnectionForAsLongAsThatWorks(t *testing.T) {
	authority := peertest.NewAuthority(t)
	var dials atomic.Int32
	var latest atomic.Pointer[net.Conn]
	listen := func(name string) *peer.Network {
		network, err := peer.Listen(name, "127.0.0.1:0", authority.TLS(name), func(ctx context.Context, _, addr string) (net.Conn, error) {
			dials.Add(1)
			c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			latest.Store(&c)
			return c, err
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { network.Close() })
		return network
	}
	double := func(q int) int { return 2 * q }
	other := listen("node2")
	answerPolls(other, nil, "double", double)
	n := &Node{Parts: Parts{Network: listen("node1"), Scheduler: sched.New(nil)}}
	n.Scheduler.Starved = func() bool { return true }
	p := newPoll(n, "double", double)
	ask := func(q int, wantDials int32) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if got, err := p.ask(ctx, ledger.Member{Name: "node2", Peer: other.Addr()}, q); got != 2*q || dials.Load() != wantDials {
			t.Errorf("question %d gave %d and %v, after %d dials", q, got, err, dials.Load())
		}
	}
	ask(1, 1)
	ask(2, 1)
	(*latest.Load()).Close()
	ask(3, 2)
}
