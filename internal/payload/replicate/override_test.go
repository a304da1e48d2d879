package replicate_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/payload/replicate"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

func TestAnOverrideCountsWhatItWillLoseAndThenDeclaresIt(t *testing.T) {
	const kept, lost = 4, 6
	l := startLab(t, 3)
	l.uploadSome(2, kept)
	l.awaitCopies(1)
	// The survivor is to have the records of these uploads, and not their payloads.
	var ids []wire.ReceiptID
	for range lost {
		ids = append(ids, l.receiptOf(2, l.newFrame()))
	}
	l.awaitCopies(1)
	l.statusOf(1, ids[lost-1])
	l.begin(cluster.Kill, 2)
	l.begin(cluster.Kill, 3)
	stopped := l.begin(cluster.Kill, 1)
	for _, id := range ids {
		l.corrupt(1, id.Shard)
	}
	l.must(stopped.End())

	plan := l.awaitPlan(1)
	if plan.LiveUploads != kept+lost || plan.LostUploads != lost {
		t.Fatalf("%d of %d uploads will be lost, and the plan is %+v", lost, kept+lost, plan)
	}
	_, err := l.admin.OverrideAt(l.ctx, 0, l.ConfirmedOverride(1))
	l.must(err)
	l.must(l.admin.Open(l.ctx))
	for _, id := range ids {
		l.awaitLoss(1, id)
	}
	l.readAll(1)
	listed, err := l.admin.Lost(l.ctx, "xray")
	if err != nil || len(listed) != lost || listed[0].ID != ids[0].String() || listed[0].Site != "clinic" {
		t.Fatalf("listed as lost: %+v, %v", listed, err)
	}
}

// The copy is no lack, so it is never declared lost, and no other node is left to give one.
func TestABadSectorDoesNotKeepTheSurvivorOfAnOverrideFromServing(t *testing.T) {
	const uploads = 200
	l := startLabWith(t, cluster.Options{Nodes: 3, AllFaults: true, ScrubEvery: quickScrub})
	l.uploadMany(1, uploads)
	l.awaitCopies(1)
	l.begin(cluster.Kill, 2)
	l.begin(cluster.Kill, 3)
	var sectors []*cluster.Active
	for range 5 { // some may fall on padding or on an index
		sector, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.BadSector, Target: "1", In: server.PayloadDir})
		l.must(err)
		sectors = append(sectors, sector)
	}
	l.must(l.WaitNode(l.ctx, 1, func(n wire.NodeStatus) bool { return n.UnreadablePayloads > 0 }))

	l.eventually("the override", func() error {
		_, err := l.admin.OverrideAt(l.ctx, 0, l.ConfirmedOverride(1))
		return err
	})
	l.must(l.admin.Open(l.ctx))
	l.uploadSome(1, 1)

	// Nothing was given up: the uploads are all there when the disk reads them again.
	for _, sector := range sectors {
		l.must(sector.End())
	}
	l.readAll(1)
}

// The other two nodes are only switched off, and have good copies, so the plan must say to bring them back first.
func TestAnOverrideLosesNoMoreThanItsPlanSaysWhenACopyHasRotted(t *testing.T) {
	l := startLab(t, 3)
	l.uploadSome(1, 3)
	id := l.receiptOf(1, l.newFrame())
	for node := 1; node <= 3; node++ {
		l.awaitCopies(node)
	}
	l.statusOf(1, id)
	l.begin(cluster.Kill, 2)
	l.begin(cluster.Kill, 3)
	l.corrupt(1, id.Shard)

	var plan wire.OverridePlan
	l.eventually("the override", func() (err error) {
		plan, err = l.admin.OverrideAt(l.ctx, 0, l.ConfirmedOverride(1))
		return err
	})
	if plan.LostUploads != 1 {
		t.Fatalf("the only copy of one upload has rotted, and the plan was: %s", plan.Detail)
	}
	l.must(l.admin.Open(l.ctx))
	l.awaitLoss(1, id)
}

// The survivor has lost its own copies. Its one peer has more of them than it reads for one answer, and they have all rotted.
func TestAnOverridesPlanCountsNoCopyThatAPeerHasNotRead(t *testing.T) {
	const uploads = 3 * replicate.MaxCopiesChecked
	l := startLab(t, 5)
	l.uploadMany(1, uploads)
	l.awaitCopies(1)
	l.awaitCopies(2)
	l.readAll(1)
	l.readAll(2)
	for node := 3; node <= 5; node++ {
		l.begin(cluster.Kill, node)
	}
	for shard := range l.receipted {
		l.corrupt(1, shard)
		l.corrupt(2, shard)
	}
	if plan := l.awaitPlan(1); plan.LostUploads != uploads {
		t.Fatalf("every copy of %d uploads has rotted, and the plan is: %s", uploads, plan.Detail)
	}
}

// Such a copy may turn out to be damaged, and the upload would then be declared lost without the word of the other nodes.
func TestAnOverridesPlanDoesNotCountOnACopyThatCannotBeRead(t *testing.T) {
	l := startLab(t, 3)
	l.uploadSome(1, 2)
	l.awaitCopies(1)
	l.readAll(1)
	l.begin(cluster.Kill, 2)
	l.begin(cluster.Kill, 3)
	_, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.FailRead, Target: "1", In: server.PayloadDir, Percent: 100})
	l.must(err)
	if plan := l.awaitPlan(1); plan.LostUploads != 2 || !strings.Contains(plan.Detail, "cannot be read") {
		t.Fatalf("neither of two uploads can be read, and the plan is: %s", plan.Detail)
	}
}

// awaitPlan returns a node's plan for an override, once it would accept one.
func (l *lab) awaitPlan(node int) (plan wire.OverridePlan) {
	l.t.Helper()
	l.eventually("a plan", func() (err error) {
		plan, err = l.admin.OverrideAt(l.ctx, node-1, wire.Override{})
		if err == nil && !plan.Possible {
			return errors.New(plan.Detail)
		}
		return err
	})
	return plan
}
