package replicate_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/link"
)

// The founder of a grown cluster replays the log from a time when it was the only member, and had nobody to ask.
func TestAWipedFounderIsInSyncOnlyOnceItHoldsItsPayloads(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 1, Link: link.Spec{Kbit: 20_000, RTT: 10 * time.Millisecond}})
	for range 10 {
		frames := make([]wire.Frame, 100)
		for i := range frames {
			frames[i] = l.newFrame()
		}
		_, err := l.send(1, frames...)
		l.must(err)
	}
	// These entries keep the replay in that time for about a second, as a few hours of the clock's steps would.
	for round := range 4 {
		readers := make([]wire.Enrolment, 5000)
		for i := range readers {
			name := fmt.Sprint("reader-", round, "-", i)
			readers[i] = wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)}
		}
		_, err := l.admin.EnrolReaders(l.ctx, "xray", readers)
		l.must(err)
	}
	for range 2 {
		node, address, err := l.AddNode()
		l.must(err)
		l.eventually("the node is added", func() error {
			return l.admin.PlaceNode(l.ctx, address.Name, wire.Placement{Peer: address.Peer, Public: address.Public})
		})
		l.must(l.WaitNode(l.ctx, node, func(n wire.NodeStatus) bool { return n.State == wire.NodeHealthy && n.Voter }))
	}

	for node := 1; node <= 3; node++ {
		l.must(l.begin(cluster.Wipe, node).End())
		var missing int
		l.must(l.WaitNode(l.ctx, node, func(n wire.NodeStatus) bool {
			missing = n.MissingPayloads
			return n.State == wire.NodeHealthy
		}))
		if missing > 0 {
			t.Fatalf("node %d says that it is in sync, and lacks %d of %d payloads", node, missing, len(l.receipted))
		}
	}
	l.readAll(1)
}

// receiptOf sends a frame until it has a receipt.
func (l *lab) receiptOf(node int, frame wire.Frame) (id wire.ReceiptID) {
	l.t.Helper()
	l.eventually("a receipt", func() error {
		answers, err := l.send(node, frame)
		if err != nil {
			return err
		}
		if answers[0].Receipt == nil {
			return answers[0].Refusal
		}
		id, err = wire.ParseReceiptID(answers[0].Receipt.ID)
		return err
	})
	return id
}

func (l *lab) statusOf(node int, id wire.ReceiptID) (receiptStatus *wire.ReceiptStatus) {
	l.t.Helper()
	l.eventually("the receipt's status", func() (err error) {
		receiptStatus, err = l.site.ReceiptStatusAt(l.ctx, node-1, id)
		return err
	})
	return receiptStatus
}

// awaitLoss waits until a receipt is lost. Reading its shard is what makes the nodes notice damage.
func (l *lab) awaitLoss(node int, id wire.ReceiptID) (receiptStatus *wire.ReceiptStatus) {
	l.t.Helper()
	l.eventually("the receipt is lost", func() error {
		_, _ = l.site.VersionAt(l.ctx, node-1, "xray", client.Query{Shard: id.Shard, Labels: wire.ExactLabels}, new(bytes.Buffer))
		receiptStatus = l.statusOf(node, id)
		if receiptStatus.Status != "lost" {
			return fmt.Errorf("it is %s", receiptStatus.Status)
		}
		return nil
	})
	delete(l.receipted, id.Shard)
	return receiptStatus
}

// corruptEverywhere damages a shard's payload on each of the nodes, once they all have it.
func (l *lab) corruptEverywhere(shard uint32, nodes ...int) {
	for _, node := range nodes {
		l.awaitCopies(node)
	}
	for _, node := range nodes {
		l.corrupt(node, shard)
	}
}

func TestAnUploadThatNoNodeHasIsDeclaredLostAndItsShardGoesOn(t *testing.T) {
	l := startLab(t, 3)
	l.uploadSome(1, 3)
	frame := l.newFrame()
	id := l.receiptOf(1, frame)
	l.corruptEverywhere(frame.Shard, 1, 2, 3)

	receiptStatus := l.awaitLoss(1, id)
	for node := 1; node <= 3; node++ {
		v, err := l.site.VersionAt(l.ctx, node-1, "xray", client.Query{Shard: frame.Shard, Labels: wire.ExactLabels}, new(bytes.Buffer))
		if err != nil || v.Number != receiptStatus.EndVersion || v.Receipts != 0 {
			t.Fatalf("node %d gives %+v, %v", node, v, err)
		}
	}
	request, err := l.admin.NewRequest(l.ctx, 0, http.MethodGet, client.ExchangePath("xray")+"/export?uploads=true", nil)
	l.must(err)
	response, err := l.admin.Send(request)
	l.must(err)
	defer response.Body.Close()
	parts, err := wire.NewPartReader(response.Body, wire.MediaExport, new(wire.Cut))
	for err == nil {
		_, _, err = parts.Next()
	}
	if err != io.EOF {
		t.Fatalf("the export ends with %v", err)
	}

	l.eventually("a healthy status that names the receipt", func() error {
		status, err := l.admin.StatusAt(l.ctx, 1)
		if err != nil || !status.Healthy || !strings.Contains(strings.Join(status.Summary, " "), id.String()) {
			return errors.Join(err, fmt.Errorf("%q", status.Summary))
		}
		return nil
	})
	auditEntries, err := l.admin.AuditLog(l.ctx)
	if err != nil || !slices.ContainsFunc(auditEntries, func(a wire.AuditEntry) bool { return strings.Contains(a.What, id.String()) }) {
		t.Errorf("the audit log does not name the receipt: %v", err)
	}

	// The receipt never returns, but the same bytes count again under a new revision.
	if again := l.receiptOf(2, frame); again != id || l.statusOf(2, id).Status != "lost" {
		t.Fatalf("a retry got %s for %s, or brought it back", again, id)
	}
	frame.Revision++
	l.receiptOf(2, frame)
	l.readAll(3)
}

func TestARetryRepairsAPayloadThatNoNodeCanGive(t *testing.T) {
	l := startLab(t, 3)
	frame := l.newFrame()
	id := l.receiptOf(1, frame)
	l.awaitCopies(3)
	// While a member is silent, nothing can be declared lost.
	down := l.begin(cluster.Kill, 3)
	l.corruptEverywhere(frame.Shard, 1, 2)
	l.corrupt(3, frame.Shard)
	l.must(l.WaitHealthy(l.ctx))
	if l.read(1, frame.Shard) == nil {
		t.Fatal("the shard can be read with every copy damaged")
	}

	if again := l.receiptOf(2, frame); again != id {
		t.Fatalf("a retry got %s for %s", again, id)
	}
	l.readAll(1)
	l.must(down.End())
	l.readAll(3)
	if receiptStatus := l.statusOf(3, id); receiptStatus.Status != "live" {
		t.Fatalf("the receipt is %s", receiptStatus.Status)
	}
}

// After a power cut each node must show that it holds its payloads, so here none can be in sync before the
// ledger has declared the loss.
func TestALossIsDeclaredWhileNoNodeIsInSync(t *testing.T) {
	for _, nodes := range [][]int{{1}, {1, 2, 3}} {
		t.Run(fmt.Sprint(len(nodes), " nodes"), func(t *testing.T) {
			l := startLab(t, len(nodes))
			l.uploadSome(1, 3)
			frame := l.newFrame()
			id := l.receiptOf(1, frame)
			l.uploadSome(1, 3)
			for _, node := range nodes {
				l.awaitCopies(node)
			}
			cut, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.PowerCut, Target: cluster.All})
			l.must(err)
			for _, node := range nodes {
				l.corrupt(node, frame.Shard)
			}
			l.must(cut.End())
			l.awaitLoss(1, id)
			l.must(l.WaitHealthy(l.ctx))
			l.readAll(1)
		})
	}
}

// Two of every three payloads here are of replaced uploads, and are needed only until their windows close.
func TestMoreLossesThanOneRoundHoldsAreAllDeclared(t *testing.T) {
	const shards, revisions = 4000, 3
	l := startLab(t, 1)
	var first wire.ReceiptID
	for revision := range uint64(revisions) {
		l.shards = 0
		for range shards / 200 {
			frames := make([]wire.Frame, 200)
			for i := range frames {
				frames[i] = l.newFrame()
				frames[i].Revision = revision + 1
			}
			l.eventually("receipts", func() error {
				answers, err := l.send(1, frames...)
				if i := slices.IndexFunc(answers, func(a wire.Answer) bool { return a.Receipt == nil }); i >= 0 {
					return answers[i].Refusal
				}
				return err
			})
			if first.Version == 0 {
				first = l.receiptOf(1, frames[0])
			}
		}
	}
	wipe, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.Wipe, Target: "1", In: server.PayloadDir})
	l.must(err)
	l.must(wipe.End())
	began := time.Now()
	l.must(l.WaitNode(l.ctx, 1, func(n wire.NodeStatus) bool {
		return n.State == wire.NodeHealthy && n.MissingPayloads == 0 && n.LostPayloads == shards
	}))
	t.Logf("%d payloads were declared lost in %v", shards*revisions, time.Since(began))
	if receiptStatus := l.statusOf(1, first); receiptStatus.Status != "replaced" {
		t.Errorf("a receipt that had been replaced is now %s", receiptStatus.Status)
	}
}

func TestALossIsDeclaredInZones(t *testing.T) {
	l := startLabInZones(t, 6, 3)
	l.uploadSome(1, 3)
	frame := l.newFrame()
	id := l.receiptOf(1, frame)
	l.eventually("the receipt is lost", func() error {
		for node := 1; node <= 6; node++ { // again and again, since the third copy may be on its way
			l.corrupt(node, frame.Shard)
		}
		request, err := l.site.NewRequest(l.ctx, 0, http.MethodGet, client.ExchangePath("xray")+"/receipts/"+id.String()+"/content", nil)
		l.must(err)
		if response, err := l.site.Send(request); err == nil {
			response.Body.Close()
		}
		if receiptStatus := l.statusOf(1, id); receiptStatus.Status != "lost" {
			return fmt.Errorf("it is %s", receiptStatus.Status)
		}
		return nil
	})
	delete(l.receipted, frame.Shard)
	l.readAll(2)
}

// The removal waits for the payload, and the payload cannot be declared lost while the dead node is a member.
func TestARemovalThatWaitsForALostPayloadSaysHowToGoOn(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, AllFaults: true, KeepLogBytes: 16 << 10})
	frame := l.newFrame()
	id := l.receiptOf(1, frame)
	l.flushState(1) // so that a restart takes the payload to be older than the membership
	l.awaitCopies(3)
	dead := l.begin(cluster.Wipe, 3)
	l.corruptEverywhere(frame.Shard, 1, 2)
	l.eventually("the damage to be found", func() error {
		_ = l.read(1, frame.Shard)
		if len(l.filesOf(1, integrity.DamagedDir+"/*")) == 0 {
			return errors.New("no file is set aside")
		}
		return nil
	})
	l.must(l.begin(cluster.Kill, 1).End())
	l.uploadSome(1, 1)

	err := l.admin.CallAt(l.ctx, 0, http.MethodDelete, "/v1/nodes/node3", nil, nil)
	if err == nil || !strings.Contains(err.Error(), "node1 lacks 1") || !strings.Contains(err.Error(), "start it with an empty disk") {
		t.Fatalf("the removal gave %v", err)
	}

	l.must(dead.End())
	l.awaitLoss(1, id)
	l.must(l.admin.RemoveNode(l.ctx, "node3"))
}
