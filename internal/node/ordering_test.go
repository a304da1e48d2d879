package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// A payload that no record names is collected a fixed time after its stamp. A record that carried a later
// stamp than its payloads could therefore give a receipt for content that some holders have already deleted.
func TestARecordCarriesTheStampUnderWhichItsPayloadsWereSaved(t *testing.T) {
	n := startCluster(t, 1)[0]
	site := n.principal(siteName)

	n.syncs.shut()
	pending := n.submit(site)
	waitUntil(t, "the payload is being synced", n.syncs.holdsSomeone)
	savedByMs := n.Machine.Clock().Ms
	n.advanceClock(savedByMs + 2*exchange.GraceMs)
	n.syncs.open()

	if a := n.finalAnswer(site, pending); a.version != 1 {
		t.Fatalf("the upload got %+v; want a receipt", a)
	}
	records := n.appliedRecords()
	if records[0].StampMs > savedByMs {
		t.Errorf("the payload was stamped by %d ms, but its record says %d ms", savedByMs, records[0].StampMs)
	}
	if len(records) < 2 {
		t.Error("the receipt came from the record that was too old; want the payload saved and recorded again")
	}
}

// A refusal ends an upload or sets it aside, so a node may give one only from a state that holds all that was committed before it was asked.
func TestALaggingNodeDoesNotRefuseWhatAnotherHasReceipted(t *testing.T) {
	nodes := startCluster(t, 3)
	leader := nodes[0]
	lagging := nodes[1]
	leader.setWithdrawn(true)
	site := lagging.principal(siteName) // the lagging node now knows of the withdrawal

	lagging.applying.shut()
	leader.setWithdrawn(false)
	receipt := leader.finalAnswer(site, leader.submit(site))
	if receipt.refusal != nil {
		t.Fatal(receipt.refusal)
	}

	// A correct node says nothing final until it has caught up, so there is no event to wait for.
	// A busy machine can make this test miss a bug, but cannot make it fail.
	pending := lagging.submit(site)
	time.AfterFunc(500*time.Millisecond, lagging.applying.open)
	if retry := lagging.finalAnswer(site, pending); retry != receipt {
		t.Errorf("the retry got %+v; want the receipt %+v", retry, receipt)
	}
}

func TestALaggingNodeDoesNotAnswerAReadFromItsPast(t *testing.T) {
	nodes := startCluster(t, 3)
	leader := nodes[0]
	lagging := nodes[1]
	site := lagging.principal(siteName)

	lagging.applying.shut()
	receipt := leader.finalAnswer(site, leader.submit(site))
	time.AfterFunc(500*time.Millisecond, lagging.applying.open) // as in the test above

	var shards wire.Shards
	waitUntil(t, "the lagging node answers", func() bool {
		var err error
		shards, err = lagging.Shards(node.Caller{Principal: site, Of: exchangeName})
		return err == nil
	})
	if shards.Versions[0] != receipt.version {
		t.Errorf("the newest version is said to be %d, after the receipt for version %d", shards.Versions[0], receipt.version)
	}
}
