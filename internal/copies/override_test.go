package copies_test

import (
	"errors"
	"testing"

	"github.com/lanternway/logitx/internal/lab/cluster"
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
		plan, err = l.admin.OverrideAt(l.ctx, 0, false)
		if err == nil && !plan.Possible {
			return errors.New(plan.Detail)
		}
		return err
	})
	if plan.LiveUploads != kept+lost || plan.LostUploads != lost {
		t.Fatalf("%d of %d uploads will be lost, and the plan is %+v", lost, kept+lost, plan)
	}
	_, err := l.admin.OverrideAt(l.ctx, 0, true)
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
