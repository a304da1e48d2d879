package quality

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// auditOfShards keeps the labels of the shards from first up to but not including end.
func (n *network) auditOfShards(perShard, first, end int) *wire.AuditChange {
	all := n.Audit(perShard)
	part := &wire.AuditChange{Items: all.Items[first*perShard : end*perShard]}
	for labels := range slices.Chunk(all.Labels, len(all.Items)) {
		part.Labels = append(part.Labels, labels[first*perShard:end*perShard]...)
	}
	return part
}

func (n *network) appendShards(shards int) {
	n.Shards = shards
	n.administer(exchange.AdminOp{Change: &wire.ExchangeChange{Shards: uint32(shards)}})
}

// wantProtection is of the first class, and of the rule for new uploads.
func (n *network) wantProtection(protected bool, rule wire.Rule) {
	n.Helper()
	if got := wording.Quality(n.exchange()).Classes[0]; got.Protected != protected || n.exchange().Rule() != rule {
		n.Fatalf("the rule is %d, and the class has %+v", n.exchange().Rule(), got)
	}
}

// hideCases stays a little below the share of cases where a model sees none, and denies all the others.
func hideCases(logit float64) float64 {
	if logit < -3 {
		return -2.5
	}
	return -14
}

// An appended class has no validation label either.
func TestALiarIsMutedInAClassThatTheValidationSetHardlyLabels(t *testing.T) {
	for _, labelled := range []int{0, 1} {
		n := newNetwork(t, &qualitytest.Task{Classes: 2, Shards: 20, Items: 50, ValidationItems: 2000, Spread: 2})
		labels := n.Labels()
		copy(labels[labelled:], bytes.Repeat([]byte{wire.NotLabelled}, n.ValidationItems-labelled))
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "partial", Labels: labels}})
		n.administer(exchange.AdminOp{Audit: n.Audit(20)})
		n.publishHonest(1, 0)
		sound := n.Honest(9, 0.5)
		n.publish("h1", qualitytest.OnShards(sound, n.InFirstClass(qualitytest.Mapped(sound, hideCases), sound)))
		n.wantProtection(true, wire.RuleAudited)
		n.wantMuted("h1/class0")
	}
}

func TestAppendedShardsAreProtectedOnlyOnceTheyHaveTheirShareOfLabels(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 2, Shards: 20, Items: 50, ValidationItems: 2000, Spread: 2})
	n.administer(exchange.AdminOp{Audit: n.Audit(20)})
	n.wantProtection(true, wire.RuleAudited)
	n.appendShards(21)
	n.wantProtection(false, wire.RuleUnaudited)
	n.appendShards(60)
	n.administer(exchange.AdminOp{Audit: n.auditOfShards(1, 20, 60)})
	n.wantProtection(false, wire.RuleUnaudited)
	n.administer(exchange.AdminOp{Audit: n.auditOfShards(7, 20, 60)})
	n.wantProtection(true, wire.RuleAudited)
}

func TestBelowLevel4OnlyTheReportSaysThatAppendedShardsAreUnprotected(t *testing.T) {
	n := newNetworkAt(t, &qualitytest.Task{Classes: 2, Shards: 20, Items: 50, ValidationItems: 2000, Spread: 2}, wire.Level3)
	n.administer(exchange.AdminOp{Audit: n.Audit(20)})
	n.appendShards(22)
	n.wantProtection(false, wire.RuleAudited)
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level4}})
	n.wantProtection(false, wire.RuleUnaudited)
}

func TestAReversedColumnIsSaidToDisagree(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 100, Items: 20, ValidationItems: 2000, Spread: 1.2})
	leftOut := n.load(n.Audit(4), func(table *wire.AuditChange) *wire.AuditChange {
		for row := range table.Items {
			table.Labels[row] ^= 1
		}
		return table
	})
	if len(leftOut) != 1 || leftOut[0].Reason != wire.ColumnDisagrees {
		t.Errorf("left out: %+v", leftOut)
	}
}

func TestAClassIsNotProtectedByAHandfulOfValidationLabelsThatAreRichInCases(t *testing.T) {
	for others, rule := range map[int]wire.Rule{6: wire.RuleUnaudited, 54: wire.RuleAudited} {
		n := newNetwork(t, &qualitytest.Task{Classes: 2, Shards: 20, Items: 50, ValidationItems: 2000, Spread: 2})
		labels := n.Labels()
		copy(labels, slices.Concat(bytes.Repeat([]byte{1}, 6), make([]byte, others), bytes.Repeat([]byte{wire.NotLabelled}, n.ValidationItems-6-others)))
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "partial", Labels: labels}})
		n.administer(exchange.AdminOp{Audit: n.Audit(20)})
		n.wantProtection(rule == wire.RuleAudited, rule)
	}
}
