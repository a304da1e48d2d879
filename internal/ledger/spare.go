package ledger

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/network/peer"
)

const (
	// On spareService the caller sends nothing.
	// It gets the peer's log incarnation if the cluster can do without its disk, and otherwise nothing.
	spareService = "ledger/spare/2"
	spareTimeout = 3 * time.Second
)

// CanBeSpared is for a node that cannot start. It says whether one of its peers sees a majority that has kept its disks,
// and that could therefore give this node back whatever it lost. The nodes that an override has left behind could not, even if
// they have yet to hear of it, so the answer must be from a log incarnation as late as any that the ledger in dir has been in.
func CanBeSpared(ctx context.Context, disk vfs.FS, dir string, network *peer.Network, peers []Member) bool {
	ours, err := latestLogIncarnation(disk, dir)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, spareTimeout)
	defer cancel()
	answers := make(chan bool, len(peers))
	for _, p := range peers {
		go func() {
			var theirs uint64
			conn, err := network.Dial(ctx, p.Name, p.Peer, spareService)
			if err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() })
				err = binary.Read(conn, binary.LittleEndian, &theirs)
			}
			answers <- err == nil && theirs >= ours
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
	var can bool
	var logIncarnation uint64
	l.step(func(r *replica.Replica) { can, logIncarnation = r.CanSpare(from), r.Known().LogIncarnation })
	if can {
		_ = binary.Write(conn, binary.LittleEndian, logIncarnation) // to the caller a failure is a no
	}
}
