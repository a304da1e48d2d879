package replicate_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// startSaturated returns a cluster whose disks write less than another site offers, and that has some of the lab's uploads.
func startSaturated(t *testing.T, nodes, zones int) *lab {
	l := startLabWith(t, cluster.Options{Nodes: nodes, Zones: zones, AllFaults: true, DiskBytesPerS: 1 << 20})
	ctx, stop := context.WithCancel(l.ctx)
	load := &lab{t: t, ctx: ctx, site: l.enrol("load"), receipted: map[uint32]wire.Content{}}
	var running sync.WaitGroup
	running.Go(func() {
		const firstShard, shards = 3900, 30
		for revision := uint64(1); pace.Sleep(ctx, 50*time.Millisecond); revision++ {
			frames := make([]wire.Frame, shards)
			for i := range frames {
				frames[i] = load.newFrame()
				frames[i].Shard = firstShard + uint32(i)
				frames[i].Revision = revision
			}
			_, _ = load.send(1+int(revision)%nodes, frames...) // that node may be down
		}
	})
	t.Cleanup(running.Wait)
	t.Cleanup(stop)
	for node := 1; node <= nodes; node++ {
		l.uploadSome(node, 10)
	}
	return l
}

func (l *lab) payloadBytesOf(node int) string {
	var all strings.Builder
	l.eachSegment(node, func(_ *os.File, data []byte) { all.Write(data) })
	return all.String()
}

// lackedBy counts the lab's uploads that are not in a node's files.
func (l *lab) lackedBy(node int) (count int) {
	all := l.payloadBytesOf(node)
	for _, content := range l.receipted {
		if !strings.Contains(all, string(content)) {
			count++
		}
	}
	return count
}

func TestTheLossOfAMinorityOfSaturatedNodesStopsNothing(t *testing.T) {
	for _, test := range []struct {
		nodes, zones int
		lost         []int
		by           cluster.Kind
	}{
		{3, 0, []int{2}, cluster.Kill},
		{3, 0, []int{3}, cluster.Pause},
		{5, 0, []int{2, 3}, cluster.Kill},
		{6, 3, []int{2, 5}, cluster.Kill},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			l := startSaturated(t, test.nodes, test.zones)
			for _, node := range test.lost {
				l.begin(test.by, node)
			}
			l.uploadSome(1, 20)
			l.readAll(1)
			if test.zones == 0 {
				l.awaitCopies(1)
			}
		})
	}
}

// Each wipe would lose the uploads that the third node lacks, if the node wiped before had not fetched them all.
func TestSaturatedNodesCanBeWipedInTurn(t *testing.T) {
	l := startSaturated(t, 3, 0)
	for node := 1; node <= 3; node++ {
		l.must(l.begin(cluster.Wipe, node).End())
		l.must(l.WaitNode(l.ctx, node, func(n wire.NodeStatus) bool { return n.State == wire.NodeHealthy }))
		if lacked := l.lackedBy(node); lacked > 0 {
			t.Fatalf("node %d is in sync without %d uploads", node, lacked)
		}
	}
	l.readAll(1)
}

func TestARemovalFinishesUnderSaturationWithEveryCopyWritten(t *testing.T) {
	l := startSaturated(t, 3, 0)
	l.must(l.admin.RemoveNode(l.ctx, "node3"))
	for node := 1; node <= 2; node++ {
		if lacked := l.lackedBy(node); lacked > 0 {
			t.Errorf("node %d lacks %d uploads", node, lacked)
		}
	}
}
