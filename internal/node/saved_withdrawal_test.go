package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// A hospital is a voice of its own, so the saved sums have its very values.
func TestAWithdrawnHospitalsValuesLeaveTheSavedSums(t *testing.T) {
	t.Parallel()
	const name, items, bias = "general", 32, 0x80
	n := startNodes(t, 1, node.ListThresholds{Followed: savedSites, SaveEvery: 10 * time.Millisecond})[0]
	c := newCrowd(n, savedSites, 1, wire.Shape{Classes: 1, Items: items})
	hospital := wire.Enrolment{Name: name, Kind: wire.Hospital, TokenHash: wire.HashToken(name)}
	n.administer(crowdExchange, exchange.Act{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{hospital}}})

	var values, asSaved []byte
	for i := range byte(items) {
		values = append(values, i+1)
		asSaved = append(asSaved, i+1+bias)
	}
	answers := make(answerChannel, 1)
	u := new(node.Upload)
	u.Init(n.principal(name), 1, wire.Frame{Revision: 1, Content: wire.NewContent(1, []byte{1}, values)}, answers)
	n.Submit(u)
	if a := <-answers; a.refusal != nil {
		t.Fatal(a.refusal)
	}
	c.upload(c.sites, 1, 7)
	onDisk := func() bool { return bytes.Contains(n.Saved.Get("1-0.sums1", nil), asSaved) }
	waitUntil(t, "the saved sums have the hospital's values", onDisk)

	amend := exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: wire.Amendment{Withdraw: new(true)}}
	n.administer(crowdExchange, exchange.Act{Amend: &amend})
	n.advanceClock(n.Machine.Clock().Ms + uint64(time.Hour.Milliseconds()))
	if got := c.mustRead(newestLabels).Receipts; got != savedSites {
		t.Fatalf("the newest version has %d receipts, want those of the %d clinics", got, savedSites)
	}
	if !soon(func() bool { return !onDisk() }) {
		t.Error("the values are still on the disk, after an hour of the ledger's time and many passes of the saver")
	}
}
