package node_test

import (
	"testing"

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
