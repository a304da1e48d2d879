package node_test

import (
	"bytes"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func TestWhatNeedsAReplacedUploadThatIsLostIsRefusedForGood(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCrowd(startCluster(t, 1)[0], 1, 1, oneValue)
	c.upload(c.sites, 1, 7)
	c.recordWithoutPayload(c.sites, 2, 90)
	c.upload(c.sites, 3, 9)
	lost := c.contentOf(90).Digest()
	waitUntil(t, "the payload is declared lost", func() bool { return c.declarations.Load() > 0 && !c.Payloads.IsMissing(lost) })

	if _, err := c.read(node.Query{Number: 2, Labels: wire.ExactLabels}); !wire.IsFinal(err) {
		t.Errorf("the labels can never be had, and the refusal says to try again: %v", err)
	}
	id := wire.ReceiptID{Exchange: crowdExchange, Version: 2, Site: c.sites[0].Name}
	if _, err := c.Content(node.Caller{Principal: c.sites[0], Of: crowdExchange}, id); !wire.IsFinal(err) {
		t.Errorf("the content can never be had, and the refusal says to try again: %v", err)
	}
	var out bytes.Buffer
	err := c.Export(node.Caller{Principal: c.principal(adminToken), Of: crowdExchange}, node.ExportQuery{Shard: new(uint32(0)), Number: 2}, &out)
	if !wire.IsFinal(err) && !bytes.Contains(out.Bytes(), []byte(wire.TooOld)) {
		t.Errorf("the version can never be exported, and the export ends with %q, %v", out.Bytes(), err)
	}
	c.mustRead(node.Query{Number: 1, Labels: wire.ExactLabels})
}

// Until the loss has been declared, the node that is silent may have a copy.
func TestWhatNeedsAReplacedUploadThatMayTurnUpIsRefusedForNow(t *testing.T) {
	nodes := startCluster(t, 3)
	c := newCrowd(nodes[0], 1, 1, oneValue)
	c.upload(c.sites, 1, 7)
	require(t, nodes[2].Copies.Close())
	c.recordWithoutPayload(c.sites, 2, 90)
	c.upload(c.sites, 3, 9)
	if _, err := c.read(node.Query{Number: 2, Labels: wire.ExactLabels}); !wire.IsRefusal(err, wire.Unavailable) {
		t.Errorf("the read gave %v", err)
	}
}

func TestAVersionThatWasJustReadCanBeRecomputedAfterAWithdrawal(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], 2, 1, oneValue)
	c.upload(c.sites[:1], 1, 7)
	c.upload(c.sites[1:], 1, 90)
	read := c.mustRead(node.Query{Labels: wire.ExactLabels})
	amend := exchange.Amend{Role: wire.RoleSite, Name: c.sites[1].Name, Amendment: wire.Amendment{Withdraw: new(true)}}
	c.administer(crowdExchange, exchange.AdminOp{Amend: &amend})

	admin := node.Caller{Principal: c.principal(adminToken), Of: crowdExchange}
	id := wire.ReceiptID{Exchange: crowdExchange, Version: read.Number, Site: c.sites[1].Name}
	if content, err := c.Content(admin, id); err != nil || !bytes.Equal(content, c.contentOf(90)) {
		t.Errorf("version %d was read a moment ago, and an upload that it lists cannot be had: %v", read.Number, err)
	}
	if again, err := c.read(node.Query{Number: read.Number, Labels: wire.ExactLabels}); err != nil || !bytes.Equal(again.Labels, read.Labels) {
		t.Errorf("its labels were %v, and are now %v, %v", read.Labels, again.Labels, err)
	}

	// The operator can still ask for more.
	amend.Erase = true
	c.administer(crowdExchange, exchange.AdminOp{Amend: &amend})
	if _, err := c.Content(admin, id); !wire.IsRefusal(err, wire.TooOld) {
		t.Errorf("after an erasure, asking for the content gave %v", err)
	}
}
