package node_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
)

func TestANodeThatLagsBehindAnAppendAnswersWithTheNewClass(t *testing.T) {
	nodes := startCluster(t, 3)
	c := newCrowd(nodes[0], 1, 1, wire.Shape{Classes: 1, Items: 90})
	c.upload(c.sites, 1, 7)
	prompt, lagging := api.New(c.Node, slog.New(slog.DiscardHandler)), api.New(nodes[1].Node, slog.New(slog.DiscardHandler))
	for i, path := range []string{"/labels?shards=0&labels=compact&sketch=20", "/support?shards=0"} {
		nodes[1].principal("site0")
		nodes[1].applying.shut()
		c.administer(crowdExchange, exchange.AdminOp{Change: &wire.ExchangeChange{AddClasses: []string{fmt.Sprint("new", i)}}})
		want := get(prompt, path)
		time.AfterFunc(100*time.Millisecond, nodes[1].applying.open)
		waitUntil(t, "the node answers", func() bool {
			got := get(lagging, path)
			if got.Code != http.StatusServiceUnavailable && (got.Code != http.StatusOK || !bytes.Equal(got.Body.Bytes(), want.Body.Bytes())) {
				t.Fatalf("%s gives %q, and at another node %q", path, got.Body, want.Body)
			}
			return got.Code == http.StatusOK
		})
	}
}

func TestAnAppendBeyondALimitNeverReachesTheLedger(t *testing.T) {
	n := startCluster(t, 1)[0]
	admin := node.Caller{Principal: n.principal(adminToken), Of: exchangeName}
	require(t, n.ReplaceValidationSet(admin, wire.ValidationSet{Name: "large", Labels: bytes.Repeat([]byte{0, 1}, 1000)}))
	var change wire.ExchangeChange
	for class := range 1000 {
		change.AddClasses = append(change.AddClasses, fmt.Sprint(class))
	}
	if err := n.ChangeExchange(admin, &change); !wire.IsRefusal(err, wire.Malformed) {
		t.Errorf("two million validation labels get %v", err)
	}
}

func TestAnExchangeInheritsNoContactsFromADeletedOne(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], 1, 1, oneValue)
	get(api.New(c.Node, slog.New(slog.DiscardHandler)), "/generation")
	before := c.Activity(t.Context(), 0, crowdExchange).Sites
	c.administer(crowdExchange, exchange.AdminOp{Delete: new(struct{})})
	c.administer("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: crowdExchange, Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}})
	if after := c.Activity(t.Context(), 0, crowdExchange).Sites; len(before) != 1 || len(after) != 0 {
		t.Errorf("the deleted exchange had the contacts %v, and the new one has %v", before, after)
	}
}
