package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// resender is a site with one model, of revision 1, that sends a lost upload again under the next revision.
type resender struct {
	*testNode
	site     node.Caller
	revision uint64
	value    byte
}

func newResender(n *testNode, fixed bool) *resender {
	r := &resender{testNode: n, site: node.Caller{Principal: n.principal(siteName), Of: exchangeName}, revision: 1}
	_, err := n.NumberModels(r.site, wire.Models{Models: []wire.Model{{ID: 1, Revision: 1, Generation: 1, Fixed: fixed}}})
	require(n.t, err)
	return r
}

// saying has the site say in each request that its model is fixed, or not say it.
func (r *resender) saying(fixed bool) *resender {
	r.site.For.Fixed = fixed
	return r
}

func (r *resender) content() wire.Content { return wire.NewContent(1, []byte{1}, []byte{r.value}) }

// sendTo gives the reason of the final refusal, or none for a receipt.
func (r *resender) sendTo(n *testNode) (reason wire.Reason) {
	waitUntil(r.t, "the upload has a final answer", func() bool {
		answers := make(answerChannel, 1)
		u := new(node.Upload)
		u.Init(r.site.Principal, 1, wire.Frame{Revision: r.revision, Content: r.content()}, answers)
		u.SetOrigin(&r.site, 0)
		n.Submit(u)
		a := <-answers
		if a.refusal == nil {
			return true
		}
		if wire.IsDecided(a.refusal) {
			reason = a.refusal.Reason
		}
		return reason != ""
	})
	return reason
}

func (r *resender) sendAndLose() {
	if reason := r.sendTo(r.testNode); reason != "" {
		r.t.Fatalf("revision %d got %q", r.revision, reason)
	}
	digests := []wire.Digest{r.content().Digest()}
	epoch := r.Ledger.Membership().Epoch
	opened := r.commit(exchange.Command{OpenInquiry: &exchange.OpenInquiry{Epoch: epoch, By: "another node", Payloads: digests}})
	declared := r.commit(exchange.Command{DeclareLost: &exchange.DeclareLost{Epoch: epoch, Inquiry: opened.Inquiry, Payloads: digests}})
	if len(declared.Lost) != 1 {
		r.t.Fatalf("%d receipts were lost", len(declared.Lost))
	}
	r.revision++
}

func (r *resender) forbidFixedModels(forbid bool) {
	r.administer(exchangeName, exchange.AdminOp{Change: &wire.ExchangeChange{ForbidFixedModels: &forbid}})
}

func TestAFixedModelsUploadThatWasLostTwiceDoesNotComeBackOnceThoseAreForbidden(t *testing.T) {
	sendAfterLossesAndABan(t, false)
}

func TestAnUploadThatSaysItIsFixedDoesNotComeBackAfterTwoLossesAndTheBan(t *testing.T) {
	sendAfterLossesAndABan(t, true)
}

func sendAfterLossesAndABan(t *testing.T, saysFixed bool) {
	for name, losses := range map[string]int{"twice": 2, "four times": 4} {
		t.Run(name, func(t *testing.T) {
			r := newResender(startCluster(t, 1)[0], true).saying(saysFixed)
			for range losses {
				r.sendAndLose()
			}
			r.forbidFixedModels(true)
			answers, err := r.Lookup(r.site, []wire.Lookup{{Revision: r.revision, Generation: 1, Digest: r.content().Digest()}})
			require(t, err)
			if got := answers[0].Refusal.Reason; got != wire.FixedModel {
				t.Errorf("a lookup of the lost upload got %q", got)
			}
			if got := r.sendTo(r.testNode); got != wire.FixedModel {
				t.Errorf("the lost upload got %q", got)
			}
			r.forbidFixedModels(false)
			if got := r.sendTo(r.testNode); got != "" {
				t.Errorf("once the ban was lifted, the lost upload got %q", got)
			}
		})
	}
}

func TestALearningModelsUploadThatWasLostTwiceComesBackWhileFixedModelsAreForbidden(t *testing.T) {
	for name, afterAFixedOne := range map[string]bool{"declared": false, "after a fixed model's lost upload": true} {
		t.Run(name, func(t *testing.T) {
			r := newResender(startCluster(t, 1)[0], afterAFixedOne)
			if afterAFixedOne {
				r.sendAndLose()
				r.value++
			}
			r.sendAndLose()
			r.sendAndLose()
			r.forbidFixedModels(true)
			if got := r.sendTo(r.testNode); got != "" {
				t.Errorf("the lost upload got %q", got)
			}
		})
	}
}

func TestANodeThatHasMissedTheSecondLossAndTheBanRefusesAFixedModelsUpload(t *testing.T) {
	sendToALaggingNode(t, 1, false)
}

// It takes two losses and a ban within exchange.GraceMs, since the record of a node that lags further is void.
func TestANodeThatHasMissedBothLossesAndTheBanRefusesAFixedModelsUpload(t *testing.T) {
	sendToALaggingNode(t, 0, false)
}

func TestANodeThatLagsRefusesALostUploadThatSaysItIsFixed(t *testing.T) {
	for name, lossesSeen := range map[string]int{"missed both losses": 0, "missed the second": 1} {
		t.Run(name, func(t *testing.T) { sendToALaggingNode(t, lossesSeen, true) })
	}
}

func TestATwiceLostUploadOfAFixedModelThatIsOnItsWayAtTheBanIsRefused(t *testing.T) {
	sendDuringTheBan(t, false)
}

func TestATwiceLostUploadThatSaysItIsFixedAndIsOnItsWayAtTheBanIsRefused(t *testing.T) {
	sendDuringTheBan(t, true)
}

func sendDuringTheBan(t *testing.T, saysFixed bool) {
	r := newResender(startCluster(t, 1)[0], true).saying(saysFixed)
	r.sendAndLose()
	r.sendAndLose()
	r.advanceClock(r.Machine.Clock().Ms + exchange.GraceMs) // so that the copy which the test has left is too old to be used again
	r.syncs.shut()
	answered := make(chan wire.Reason, 1)
	go func() { answered <- r.sendTo(r.testNode) }()
	waitUntil(t, "the payload is being synced", r.syncs.holdsSomeone)
	r.forbidFixedModels(true)
	r.syncs.open()
	if got := <-answered; got != wire.FixedModel {
		t.Errorf("the lost upload got %q", got)
	}
}

func sendToALaggingNode(t *testing.T, lossesSeen int, saysFixed bool) {
	nodes := startCluster(t, 3)
	r := newResender(nodes[0], true).saying(saysFixed)
	lagging := nodes[1]
	for range lossesSeen {
		r.sendAndLose()
	}
	_, err := lagging.Barrier()
	require(t, err)
	lagging.applying.shut()
	for range 2 - lossesSeen {
		r.sendAndLose()
	}
	r.forbidFixedModels(true)
	time.AfterFunc(500*time.Millisecond, lagging.applying.open) // a correct node says nothing until it has caught up
	if got := r.sendTo(lagging); got != wire.FixedModel {
		t.Errorf("the lost upload got %q", got)
	}
}
