package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/network/peer/peertest"
)

type indifferent struct{}

func (indifferent) Receive(roster.Address, replica.Message)              {}
func (indifferent) Correction(m replica.Message) (replica.Message, bool) { return m, false }
func (indifferent) Notice(bool) (replica.Message, bool)                  { return replica.Message{}, false }
func (indifferent) Disconnected(string)                                  {}

func TestANodeThatWasReachedIsGivenMoreTimeToAnswer(t *testing.T) {
	authority := peertest.NewAuthority(t)
	atTheLastMoment := func(ctx context.Context, _, addr string) (net.Conn, error) {
		<-ctx.Done()
		return net.Dial("tcp", addr)
	}
	start := func(name string) *Transport {
		network, err := peer.Listen(name, "127.0.0.1:0", authority.TLS(name), atTheLastMoment)
		if err != nil {
			t.Fatal(err)
		}
		transport := New(roster.Address{Name: name, Peer: network.Addr()}, network)
		transport.Listen(indifferent{})
		t.Cleanup(func() { transport.Close(); _ = network.Close() })
		return transport
	}
	if _, _, err := start("a").dial(route{start("b").self, controlLane}, 500*time.Millisecond); err != nil {
		t.Error(err)
	}
}
