package replicate_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

func lacksOne(n wire.NodeStatus) bool { return n.State == wire.NodeHealthy && n.OverduePayloads == 1 }

// refuseRemoval asks node 1, once, to remove a node that has the last copy of an upload.
func (l *lab) refuseRemoval(name string) {
	l.t.Helper()
	err := l.admin.CallAt(l.ctx, 0, http.MethodDelete, "/v1/nodes/"+name, nil, nil)
	if err == nil {
		l.t.Fatalf("%s was removed with the last copy of an upload", name)
	}
	if !strings.Contains(err.Error(), "node1 lacks 1") {
		l.t.Fatalf("the removal does not say what it waits for: %v", err)
	}
}

// Both of the nodes that stay lack an upload, and know it. The membership has not changed since that upload.
func TestARemovalWaitsWhileOnlyTheRemovedNodeHasAnUpload(t *testing.T) {
	l := startLab(t, 3)
	away := l.begin(cluster.Kill, 2)
	frame := l.newFrame()
	l.receiptOf(1, frame)
	l.awaitCopies(1)
	l.awaitCopies(3)
	l.corrupt(1, frame.Shard)
	holder := l.begin(cluster.Kill, 3)
	l.must(l.begin(cluster.Kill, 1).End()) // which also drops the push that was waiting for node 2
	l.must(away.End())
	for node := 1; node <= 2; node++ {
		l.must(l.WaitNode(l.ctx, node, lacksOne))
	}
	l.refuseRemoval("node3")

	l.must(holder.End())
	l.must(l.admin.RemoveNode(l.ctx, "node3"))
	l.readAll(1)
}

// Both of the nodes that stay held every upload a moment ago, in these very processes.
func TestARemovalWaitsForCopiesThatHaveRottedSinceTheLastChange(t *testing.T) {
	l := startLab(t, 3)
	frame := l.newFrame()
	l.receiptOf(1, frame)
	l.awaitCopies(3)
	l.begin(cluster.Kill, 3)
	l.corruptEverywhere(frame.Shard, 1, 2)
	l.must(l.WaitHealthy(l.ctx))
	if l.read(1, frame.Shard) == nil {
		t.Fatal("the shard can be read with both copies damaged")
	}
	l.must(l.WaitNode(l.ctx, 1, lacksOne))
	l.refuseRemoval("node3")
}
