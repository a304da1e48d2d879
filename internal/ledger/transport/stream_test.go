package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/network/peer/peertest"
)

func TestAStreamSucceedsOnlyIfWholeAndTaken(t *testing.T) {
	authority := peertest.NewAuthority(t)
	start := func(name string) *Transport {
		network, err := peer.Listen(name, "127.0.0.1:0", authority.TLS(name), nil)
		if err != nil {
			t.Fatal(err)
		}
		transport := New(roster.Address{Name: name, Peer: network.Addr()}, network)
		t.Cleanup(func() { transport.Close(); _ = network.Close() })
		return transport
	}
	from, to := start("a"), start("b")
	data, taken := bytes.Repeat([]byte("snapshot"), chunkBytes), make(chan error, 1)
	to.AcceptStreams(func(caller roster.Address, header []byte, body io.Reader) error {
		err := errors.New("not wanted")
		if string(header) == "wanted" && caller == from.self {
			var got []byte
			if got, err = io.ReadAll(body); err == nil && !bytes.Equal(got, data) {
				t.Errorf("%d of %d bytes passed for the whole", len(got), len(data))
			}
		}
		taken <- err
		return err
	})
	for _, c := range []struct {
		name, header string
		body         io.Reader
		ok           bool
	}{
		{"whole", "wanted", bytes.NewReader(data), true},
		{"refused", "unwanted", bytes.NewReader(data), false},
		{"cut between chunks", "wanted", io.MultiReader(bytes.NewReader(data[:chunkBytes]), iotest.ErrReader(io.ErrClosedPipe)), false},
	} {
		if sent, got := from.Stream(t.Context(), to.self, []byte(c.header), c.body), <-taken; (sent == nil) != c.ok || (got == nil) != c.ok {
			t.Errorf("%s: the sender had %v, and the receiver %v", c.name, sent, got)
		}
	}
}
