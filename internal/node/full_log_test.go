package node_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestNodesWithNoRoomForTheirLogsSaySo(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	nodes := startCluster(t, 3)
	for _, n := range nodes {
		n.noRoomForLog.Store(true)
	}
	for _, n := range nodes {
		n.Ledger.Propose(exchange.Command{Tick: &exchange.Tick{}}.Encode())
		waitUntil(t, "the node refuses as disk_full", func() bool { return wire.IsRefusal(n.Ready(), wire.DiskFull) })
	}
	for _, n := range nodes {
		n.noRoomForLog.Store(false)
	}
	waitUntil(t, "the nodes serve again", func() bool { return nodes[0].Ready() == nil })
}
