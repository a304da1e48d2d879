package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/peer"
	"github.com/lanternway/logitx/internal/peer/peertest"
)

type counter struct{ received atomic.Int64 }

func (c *counter) Receive(roster.Address, replica.Message) { c.received.Add(1) }
func (*counter) Disconnected(string)                       {}

func TestANodeThatWasReachedIsGivenMoreTimeToAnswer(t *testing.T) {
	authority := peertest.NewAuthority(t)
	atTheLastMoment := func(ctx context.Context, _, addr string) (net.Conn, error) {
		<-ctx.Done()
		return net.Dial("tcp", addr)
	}
	var messages counter
	start := func(name string) *Transport {
		network, err := peer.Listen(name, "127.0.0.1:0", authority.TLS(name), atTheLastMoment)
		if err != nil {
			t.Fatal(err)
		}
		transport := New(roster.Address{Name: name, Peer: network.Addr()}, network)
		transport.Listen(&messages)
		t.Cleanup(func() { transport.Close(); _ = network.Close() })
		return transport
	}
	from, to := start("a"), start("b")
	for began := time.Now(); messages.received.Load() == 0; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 9*time.Second { // which is time for one dial to run out, and not for two
			t.Fatal("no message has arrived")
		}
		from.Send([]replica.Envelope{{To: to.self, Message: replica.Message{Report: new(replica.Report)}}})
	}
}
