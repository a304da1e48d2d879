package node_test

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// The payload arrives during the round, and its sync takes so long that the node cannot give its second answer.
func TestNothingIsDeclaredLostWithoutEverySecondAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCrowd(startCluster(t, 1)[0], 1, 1, oneValue)
	c.upload(c.sites, 1, 7)
	content := c.contentOf(90)
	c.syncs.shut()
	item := payload.Item{Digest: content.Digest(), Data: content}
	require(t, c.Payloads.Append(t.Context(), []payload.Item{item}, c.Machine.Clock().Ms, func(error) {}))
	c.recordWithoutPayload(c.sites[:1], 2, 90)

	waitUntil(t, "a round has ended", func() bool { return c.declarations.Load() > 0 })
	if lost := c.OwnStatus().LostPayloads; lost != 0 {
		t.Errorf("%d uploads were declared lost while their payload was being synced", lost)
	}
}

// A round may have heard from every member before a copy turned up, so only a record can stop its declaration.
func TestARetryStrikesItsUploadOffAnInquiry(t *testing.T) {
	n := startCluster(t, 1)[0]
	site := n.principal(siteName)
	receipt := n.finalAnswer(site, n.submit(site))
	digests := []wire.Digest{n.appliedRecords()[0].Uploads[0].Digest}
	epoch := n.Ledger.Membership().Epoch
	opened := n.commit(exchange.Command{OpenInquiry: &exchange.OpenInquiry{Epoch: epoch, By: "another node", Payloads: digests}})
	if opened.Inquiry == 0 {
		t.Fatal("no inquiry was opened")
	}

	if retry := n.finalAnswer(site, n.submit(site)); retry != receipt {
		t.Fatalf("the retry got %+v; want the receipt %+v", retry, receipt)
	}
	declared := n.commit(exchange.Command{DeclareLost: &exchange.DeclareLost{Epoch: epoch, Inquiry: opened.Inquiry, Payloads: digests}})
	if len(declared.Lost) > 0 {
		t.Errorf("%v was declared lost just after its site had sent it again", declared.Lost)
	}
}

func TestReceiptsAreGivenWhileTheLostUploadsAreListed(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], 4, 2, oneValue)
	losers, other := c.sites[:3], c.sites[3:]
	c.upload(losers, 1, 7)
	epoch, digests := c.Ledger.Membership().Epoch, []wire.Digest{c.contentOf(7).Digest()}
	opened := c.commit(exchange.Command{OpenInquiry: &exchange.OpenInquiry{Epoch: epoch, By: "another node", Payloads: digests}})
	c.commit(exchange.Command{DeclareLost: &exchange.DeclareLost{Epoch: epoch, Inquiry: opened.Inquiry, Payloads: digests}})

	var revision uint64
	for _, caller := range []struct {
		exchange.Principal
		want []string
	}{{c.principal(adminToken), []string{"site0", "site1", "site2"}}, {losers[1], []string{"site1"}}, {other[0], nil}} {
		var got []string
		var err error
		waitUntil(t, "the node is in touch", func() bool {
			got = nil
			err = c.EachLost(node.Caller{Principal: caller.Principal, Of: crowdExchange}, func(lost []wire.ReceiptStatus) error {
				if got = append(got, lost[0].Site); len(lost) != 2 || lost[1].Site != lost[0].Site {
					t.Errorf("one site's are %+v", lost)
				}
				revision++
				c.upload(other, revision, 8)
				return nil
			})
			return !isOutOfTouch(err)
		})
		if err != nil || !slices.Equal(got, caller.want) {
			t.Errorf("%s is told of %q: %v", caller.Name, got, err)
		}
	}
}
