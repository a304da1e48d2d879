package replicate_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// loseAllButAnUnreadableCopy reboots every node but one of those that have an upload, and corrupts their copies meanwhile.
// The last copy cannot be read until the fault that is returned ends.
func (l *lab) loseAllButAnUnreadableCopy(nodes int, id wire.ReceiptID) (holder int, others []int, failing *cluster.Active) {
	var holders []int
	l.eventually("a copy in each zone", func() error {
		holders = nil
		for node := 1; node <= nodes; node++ {
			l.eachSegment(node, func(_ *os.File, data []byte) {
				if bytes.Contains(data, l.receipted[id.Shard]) && !slices.Contains(holders, node) {
					holders = append(holders, node)
				}
			})
		}
		if len(holders) < 3 {
			return fmt.Errorf("only nodes %v have one", holders)
		}
		return nil
	})
	holder, others = holders[0], holders[1:]
	stopped, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.Kill, Target: cluster.Several(others...), Reboot: true})
	l.must(err)
	for _, node := range others {
		l.corrupt(node, id.Shard)
	}
	failing, err = l.Begin(l.ctx, cluster.Fault{Do: cluster.FailRead, Target: fmt.Sprint(holder), In: server.PayloadDir, Percent: 100})
	l.must(err)
	l.must(l.WaitNode(l.ctx, holder, func(n wire.NodeStatus) bool { return n.UnreadablePayloads > 0 }))
	l.must(stopped.End())
	return holder, others, failing
}

func TestOneUploadThatNoNodeCanReadDoesNotStopEveryShardAfterReboots(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, zones int }{{3, 0}, {6, 3}} {
		t.Run(fmt.Sprint(size.zones, " zones"), func(t *testing.T) {
			l := startLabWith(t, cluster.Options{Nodes: size.nodes, Zones: size.zones, AllFaults: true, ScrubEvery: quickScrub, SegmentBytes: 1})
			id := l.receiptOf(1, l.newFrame())
			holder, others, failing := l.loseAllButAnUnreadableCopy(size.nodes, id)
			for _, node := range others {
				l.receiptOf(node, l.newFrame())
			}

			// The upload is not given up, and no disk may go while it is missing.
			if status, err := l.admin.Status(l.ctx); err != nil || status.Healthy || status.Tolerates.DiskLosses != 0 {
				t.Errorf("status says %+v, %v", status, err)
			}
			if size.zones == 0 {
				if l.admin.CallAt(l.ctx, others[0]-1, http.MethodDelete, fmt.Sprint("/v1/nodes/node", holder), nil, nil) == nil {
					t.Fatal("the node with the last copy was removed")
				}
			}
			l.must(failing.End())
			l.readAll(others[0])
		})
	}
}

// The wiped node is needed for a majority once another has stopped.
func TestAWipedNodeGetsItsVoteBesideAnUploadThatNoNodeCanRead(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, AllFaults: true, ScrubEvery: quickScrub, SegmentBytes: 1})
	l.loseAllButAnUnreadableCopy(3, l.receiptOf(1, l.newFrame()))
	l.receiptOf(2, l.newFrame())
	l.must(l.begin(cluster.Wipe, 3).End())
	l.must(l.WaitNode(l.ctx, 3, func(n wire.NodeStatus) bool { return n.State == wire.NodeHealthy && n.Voter }))
	l.begin(cluster.Kill, 1)
	l.receiptOf(3, l.newFrame())
}

func (l *lab) timesLogged(node int, words string) int {
	log, err := os.ReadFile(filepath.Join(l.Dir(), fmt.Sprintf("node%d.log", node)))
	l.must(err)
	return strings.Count(string(log), words)
}

// After a power cut every voter must answer the roll call, so the others wait for a node that cannot start.
func TestTwoGoodDisksResumeAfterAPowerCutBesideABadSectorInTheThirdNodesLog(t *testing.T) {
	resumesBesideABadSector(t, server.LedgerDir)
}

func TestTwoGoodDisksResumeAfterAPowerCutBesideABadSectorInTheThirdNodesOtherStores(t *testing.T) {
	t.Parallel()
	for _, store := range []string{server.PayloadDir, server.StateDir} {
		t.Run(store, func(t *testing.T) { resumesBesideABadSector(t, store) })
	}
}

func resumesBesideABadSector(t *testing.T, store string) {
	l := startLabWith(t, cluster.Options{Nodes: 3, AllFaults: true, KeepLogBytes: 16 << 10})
	if store == server.StateDir {
		l.flushState(1)
	}
	cannotStart := func() bool { return l.timesLogged(1, "cannot start just now") > 0 }
	// The sector is drawn at random, so this goes on until it is one that the node needs.
	for !cannotStart() {
		l.uploadMany(2, 20)
		cut, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.PowerCut, Target: cluster.All})
		l.must(err)
		sector, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.BadSector, Target: "1", In: store})
		l.must(err)
		l.must(cut.End())
		l.receiptOf(2, l.newFrame())
		if !cannotStart() {
			l.must(sector.End())
		}
		l.must(l.WaitHealthy(l.ctx))
	}
	l.awaitSetAside(1, store)
	l.readAll(1)
	l.readAll(2)
}

// The last copy cannot be read, and its node restarts meanwhile. The disk's error passes, so nothing may be lost.
func TestARestartDoesNotGiveUpTheLastCopyOfAnUploadThatCannotBeReadJustNow(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, AllFaults: true, ScrubEvery: quickScrub, SegmentBytes: 1})
	id := l.receiptOf(1, l.newFrame())
	holder, others, failing := l.loseAllButAnUnreadableCopy(3, id)
	for _, node := range others {
		l.must(l.WaitNode(l.ctx, node, lacksOne))
	}
	l.must(l.begin(cluster.Kill, holder).End())
	l.receiptOf(holder, l.newFrame())
	// A node that reboots becomes healthy only by a round of inquiry, which has either declared the loss or heard of the copy.
	rebooted, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.Kill, Target: fmt.Sprint(others[0]), Reboot: true})
	l.must(err)
	l.must(rebooted.End())
	l.receiptOf(others[0], l.newFrame())
	if receiptStatus := l.statusOf(others[0], id); receiptStatus.Status != "live" {
		t.Fatalf("the upload is %s, although its copy on node %d is intact", receiptStatus.Status, holder)
	}
	l.must(failing.End())
	l.readAll(others[0])
	l.awaitHealthy()
}
