package copies_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/lab/cluster"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

// Node 1 cannot fetch what it has deferred, because its peers' disks take writes and fail reads.
// Once it has lacked one of those uploads for longer than the limit, it must be sent every new one.
func TestANodeThatCannotFetchWhatItDeferredDefersNoMore(t *testing.T) {
	const limit = 3 * time.Second
	l, _ := startSaturated(t, 3, 0, limit)
	_, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.FailRead, Target: cluster.Several(2, 3), In: server.PayloadDir})
	l.must(err)
	l.uploadSome(1, 30)
	l.must(l.WaitNode(l.ctx, 1, func(n wire.NodeStatus) bool { return n.RepairLagS > 3*limit.Seconds() }))

	l.receipted = map[uint32]wire.Content{}
	l.uploadSome(1, 60)
	time.Sleep(5 * time.Second)
	if lacked := l.lackedBy(1); lacked > 0 {
		t.Errorf("node 1 had lacked an upload for three times the limit, and still left out %d of the next %d", lacked, len(l.receipted))
	}
}
