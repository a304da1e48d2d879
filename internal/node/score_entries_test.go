package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

// The leader sends each entry to the other nodes, and receipts wait behind it. All sites have a model scored when a generation begins.
func TestAScoreDoesNotSendItsPredictionsThroughTheLog(t *testing.T) {
	if knownbug.Expect(t, "NAT-202", "the entry grows with the predictions") {
		return
	}
	const few, many = 250, 4000
	n := startCluster(t, 1)[0]
	if small, large := n.bytesOfAScore(few), n.bytesOfAScore(many); large > 2*small {
		t.Errorf("the entry grows with the predictions: it has %d bytes for %d validation cases, and %d for %d", small, few, large, many)
	}
}

// bytesOfAScore has a site scored in a new exchange with so many validation cases.
func (n *testNode) bytesOfAScore(cases int) int64 {
	name, random := fmt.Sprint("cases-", cases), rand.New(rand.NewPCG(1, 1))
	labels, values := make([]byte, cases), make([]byte, cases)
	for i := range labels {
		labels[i] = byte(i % 2)
		values[i] = 20*labels[i] + byte(random.IntN(60))
	}
	settings := wire.Settings{Name: name, Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}
	n.administer("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings, ValidationLabels: labels}})
	enrolment := wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)}
	n.administer(name, exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{enrolment}}})
	site := node.Caller{Principal: n.principal(name), Of: name}
	set, shape, _, err := n.ValidationSet(site, "initial")
	require(n.t, err)
	waitUntil(n.t, "a majority decides the score", func() bool {
		_, err = n.Score(site, set, shape, wire.Frame{Revision: 1, Content: wire.NewContent(1, []byte{1}, values)})
		return err == nil || wire.IsFinal(err)
	})
	require(n.t, err)
	return n.scoreBytes.Load()
}
