package node_test

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

func TestANodeThatCannotCatchUpFreesAnErasedPayloadAndKeepsOneThatIsUsedAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	nodes := startNodesWith(t, 3, node.Parts{}, func(o *payload.Options) { o.SegmentBytes = 1 }) // so that all files are sealed, as after a start
	c, behind := newCrowd(nodes[0], 3, 1, oneValue), nodes[1]
	stall := func() {
		behind.applying.shut()
		waitUntil(t, "the node applies no more", behind.applying.holdsSomeone)
	}
	stall()
	behind.Machine.Replaying(ledger.UnknownEnd)
	behind.applying.open()

	usedAgain, erased := c.contentOf(7).Digest(), c.contentOf(8).Digest()
	for site, value := range []byte{7, 8} {
		c.upload(c.sites[site:site+1], 1, value)
		waitUntil(t, "the node has the payload", func() bool { return behind.Payloads.Has(c.contentOf(value).Digest()) })
	}
	for _, site := range c.sites[:2] {
		amend := exchange.Amend{Role: wire.RoleSite, Name: site.Name, Amendment: wire.Amendment{Withdraw: new(true), Erase: true}}
		c.administer(crowdExchange, exchange.AdminOp{Amend: &amend})
	}
	c.advanceClock(c.Machine.Clock().Ms + 6*exchange.GraceMs)
	waitUntil(t, "both payloads look dead to the node", func() bool {
		var dead int
		behind.Payloads.ForgetUnneeded(func(digests []wire.Digest) ([]wire.Digest, error) {
			dead += len(digests)
			return nil, nil
		})
		return dead == 2
	})
	stall()
	again := c.appliedRecords()[0] // an upload would give the copy a new stamp, which a reboot may lose
	again.Uploads = slices.Clone(again.Uploads)
	again.Uploads[0].Site = c.sites[2].ID
	waitUntil(t, "a receipt uses the first payload again", func() bool {
		again.StampMs, again.Epoch = c.Machine.Clock().Ms, c.Ledger.Membership().Epoch
		verdicts := c.commit(exchange.Command{Record: &again}).Verdicts
		return len(verdicts) == 1 && verdicts[0].Version != 0
	})

	behind.noRoomForLog.Store(true)
	defer behind.noRoomForLog.Store(false)
	waitUntil(t, "the erased payload is freed", func() bool {
		c.advanceClock(c.Machine.Clock().Ms + 1)
		return !behind.Payloads.Has(erased)
	})
	if !behind.Payloads.Has(usedAgain) { // its file was asked about first
		t.Error("the copy that a later entry uses has been freed")
	}
}
