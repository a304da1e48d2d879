package replicate

import (
	"bytes"
	"net"
	"testing"
	"time"
)

// flipping is a connection whose reader's memory corrupts the last byte of some content wherever it arrives.
type flipping struct {
	net.Conn
	content []byte
}

func (c flipping) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if at := bytes.Index(b[:n], c.content); at >= 0 {
		b[at+len(c.content)-1] ^= 1
	}
	return n, err
}

// The sender's bytes are right, and so are those of a majority. That majority is only slower than the faulty peer.
func TestOnePeerWithBadMemoryFailsNoSave(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(1, 100)
	faulty, slow := nodes[1], nodes[2]
	faulty.network.Handle(pushService, func(from string, raw net.Conn) {
		faulty.servePushes(from, flipping{raw, items[0].Data})
	})
	slow.stall.Lock()
	time.AfterFunc(300*time.Millisecond, slow.stall.Unlock)
	if _, err := nodes[0].save(t.Context(), items); err != nil {
		t.Fatalf("two of three nodes are sound, and the save has failed: %v", err)
	}
}
