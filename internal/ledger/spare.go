package ledger

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/peer"
)

const (
	// On spareService the caller sends nothing. It gets one byte if the cluster can do without its disk, and otherwise none.
	spareService = "ledger/spare/1"
	spareTimeout = 3 * time.Second
)

// CanBeSpared is for a node that cannot start. It says whether one of its peers sees a majority that has kept its disks,
// and that could therefore give this node back whatever it lost.
func CanBeSpared(ctx context.Context, network *peer.Network, peers []Member) bool {
	ctx, cancel := context.WithTimeout(ctx, spareTimeout)
	defer cancel()
	answers := make(chan bool, len(peers))
	for _, p := range peers {
		go func() {
			conn, err := network.Dial(ctx, p.Name, p.Peer, spareService)
			if err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() })
				_, err = io.ReadFull(conn, make([]byte, 1))
			}
			answers <- err == nil
		}()
	}
	for range peers {
		if <-answers {
			return true
		}
	}
	return false
}

func (l *Ledger) serveSpare(from string, conn net.Conn) {
	can := false
	l.step(func(r *replica.Replica) { can = r.CanSpare(from) })
	if can {
		_, _ = conn.Write([]byte{1}) // to the caller a failure is a no
	}
}
