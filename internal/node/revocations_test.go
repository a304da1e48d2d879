package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAListNamesTheRemovalOfAuditLabels(t *testing.T) {
	t.Parallel()
	n := startNodesWith(t, 1, node.Parts{})[0]
	c := newCrowd(n, 1, 1, wire.Shape{Classes: 1, Items: 100})
	c.administer(crowdExchange, exchange.AdminOp{Audit: &wire.AuditChange{Items: []uint64{0}, Labels: []byte{1}}})
	c.administer(crowdExchange, exchange.AdminOp{Audit: &wire.AuditChange{Clear: true}})
	list, err := n.Revocations(node.Caller{Principal: n.principal(adminToken)})
	require(t, err)
	if got := list.Exchanges[len(list.Exchanges)-1].AuditClearedAtAct; got != list.AuditEntries {
		t.Errorf("the list names line %d, and the removal is line %d", got, list.AuditEntries)
	}
}

func TestANodeThatCannotSaveItsStateRefusesWhatNeedsTheAuditLog(t *testing.T) {
	n := startCluster(t, 1)[0]
	admin := node.Caller{Principal: n.principal(adminToken)}
	n.stateWrites.shut()
	var saving sync.WaitGroup
	defer saving.Wait()
	defer n.stateWrites.open()
	n.administer("", exchange.AdminOp{Note: "unflushed"})
	saving.Go(func() { _, _ = n.Machine.Checkpoint() })
	waitUntil(t, "the flush waits", n.stateWrites.holdsSomeone)
	n.administer("", exchange.AdminOp{Note: "unsaved"})
	failures := make(chan error, 2)
	go func() {
		_, err := n.Revocations(admin)
		failures <- err
	}()
	go func() {
		_, err := n.AuditLog(admin)
		failures <- err
	}()
	for range cap(failures) {
		select {
		case err := <-failures:
			if !wire.IsRefusal(err, wire.Unavailable) {
				t.Errorf("the answer is %v", err)
			}
		case <-time.After(time.Minute):
			t.Fatal("there is no answer")
		}
	}
}
