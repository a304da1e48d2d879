package copies_test

import (
	"errors"
	"testing"

	"github.com/lanternway/logitx/internal/lab/cluster"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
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
		l.spoil(1, id.Shard)
	}
	l.must(stopped.End())

	var plan wire.OverridePlan
	l.eventually("a plan", func() (err error) {
		plan, err = l.admin.OverrideAt(l.ctx, 0, wire.Override{})
		if err == nil && !plan.Possible {
			return errors.New(plan.Detail)
		}
		return err
	})
	if plan.LiveUploads != kept+lost || plan.LostUploads != lost {
		t.Fatalf("%d of %d uploads will be lost, and the plan is %+v", lost, kept+lost, plan)
	}
	_, err := l.admin.OverrideAt(l.ctx, 0, l.ConfirmedOverride(1))
	l.must(err)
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
	l.uploadSome(1, 1)

	// Nothing was given up: the uploads are all there when the disk reads them again.
	for _, sector := range sectors {
		l.must(sector.End())
	}
	l.readAll(1)
}
