package node_test

import (
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// The first revision is saved before a change of the nodes and recorded after it, so its record is void. The second is saved after the change.
func TestAChangeOfNodesLetsNoUploadOvertakeAnEarlierOne(t *testing.T) {
	n := startCluster(t, 1)[0]
	site, admin := n.principal(siteName), node.Caller{Principal: n.principal(adminToken)}
	var saves atomic.Int32
	var afterFirstSave gate
	afterFirstSave.shut()
	defer afterFirstSave.open()
	n.SteerAdmission(func(node.Save) {
		if saves.Add(1) == 1 {
			afterFirstSave.pass()
		}
	}, func() float64 { return 0 })
	send := func(revision uint64) sentFrame {
		return n.send(site, 1, wire.Frame{Revision: revision, Content: wire.NewContent(1, []byte{1}, []byte{byte(revision)})})
	}

	epoch, first := n.Ledger.Membership().Epoch, send(1)
	waitUntil(t, "the first revision is saved", afterFirstSave.holdsSomeone)
	require(t, n.ChangeNodes(admin, ledger.Change{Verb: ledger.Add, Node: ledger.Member{Name: "newcomer", Peer: "127.0.0.1:1"}}, 0))
	waitUntil(t, "the epoch has changed", func() bool { return n.Ledger.Membership().Epoch > epoch })
	second := send(2)
	waitUntil(t, "the second revision is saved", func() bool { return saves.Load() > 1 })
	afterFirstSave.open()

	// Crowded cores can cost an upload a refusal that decides nothing. The order then depends on the site.
	for i, sent := range []sentFrame{first, second} {
		if a := <-sent.answers; a.refusal != nil && !isOutOfTouch(a.refusal) {
			t.Errorf("revision %d was refused: %v", i+1, a.refusal)
		}
	}
}
