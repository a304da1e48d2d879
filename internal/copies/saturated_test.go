package copies_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/lab/cluster"
	"github.com/lanternway/logitx/internal/pace"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

// neverLimited outlasts every test, so a deferred payload that is fetched under load is fetched for another reason.
const neverLimited = time.Hour

// startSaturated returns a cluster whose nodes take any write for saturation, and have each deferred some of the lab's uploads.
// Another site keeps them saturated until relieve is called.
func startSaturated(t *testing.T, nodes, zones int, limit time.Duration) (l *lab, relieve func()) {
	deferral := server.Deferral{SaturatedAfter: time.Nanosecond, Limit: limit}
	l = startLabWith(t, cluster.Options{Nodes: nodes, Zones: zones, AllFaults: true, Deferral: deferral})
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
	relieve = func() {
		stop()
		running.Wait()
	}
	t.Cleanup(relieve)
	for node := 1; node <= nodes; node++ {
		l.must(l.WaitNode(l.ctx, node, func(n wire.NodeStatus) bool { return n.DeferredPayloads > 0 }))
	}
	for node := 1; node <= nodes; node++ {
		for had := len(l.receipted); l.lackedBy(node) == 0 || len(l.receipted) < had+10; {
			l.uploadSome(node, 1)
		}
	}
	return l, relieve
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

func TestSaturatedNodesStayInSyncAndWriteEveryCopyOnceTheLoadFalls(t *testing.T) {
	l, relieve := startSaturated(t, 3, 0, neverLimited)
	l.eventually("a status that shows the deferral, and still the same tolerance", func() error {
		s, err := l.admin.Status(l.ctx)
		if summary := strings.Join(s.Summary, " "); err != nil || !s.Healthy || s.Survives != 1 || !strings.Contains(summary, "put off") {
			return fmt.Errorf("%s (%v)", summary, err)
		}
		return nil
	})
	for node := 1; node <= 3; node++ {
		l.readAll(node)
	}
	relieve()
	for node := 1; node <= 3; node++ {
		l.awaitCopies(node)
	}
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
			l, _ := startSaturated(t, test.nodes, test.zones, neverLimited)
			for _, node := range test.lost {
				l.begin(test.by, node)
			}
			l.uploadSome(1, 20)
			l.readAll(1)
			if test.zones == 0 { // what it has deferred may be on one other running node, so it does not leave that for later
				l.awaitCopies(1)
			}
		})
	}
}

// Each wipe would lose the uploads that the third node has deferred, if the node wiped before had not fetched them all.
func TestSaturatedNodesCanBeWipedInTurn(t *testing.T) {
	l, _ := startSaturated(t, 3, 0, neverLimited)
	for node := 1; node <= 3; node++ {
		l.must(l.begin(cluster.Wipe, node).End())
		l.must(l.WaitNode(l.ctx, node, func(n wire.NodeStatus) bool { return n.State == wire.NodeSound }))
		if lacked := l.lackedBy(node); lacked > 0 {
			t.Fatalf("node %d is in sync without %d uploads", node, lacked)
		}
	}
	l.readAll(1)
}

func TestARemovalFinishesUnderSaturationWithEveryCopyWritten(t *testing.T) {
	l, _ := startSaturated(t, 3, 0, neverLimited)
	l.must(l.admin.RemoveNode(l.ctx, "node3"))
	for node := 1; node <= 2; node++ {
		if lacked := l.lackedBy(node); lacked > 0 {
			t.Errorf("node %d lacks %d uploads", node, lacked)
		}
	}
}

func TestWhatANodeDefersIsBoundedHoweverLongItIsSaturated(t *testing.T) {
	l, _ := startSaturated(t, 3, 0, 4*time.Second)
	for node := 1; node <= 3; node++ {
		l.awaitCopies(node)
	}
}
