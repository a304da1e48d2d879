package exchange_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

// secondDiskWins has a site send a model, and then one that another of its disks made so much later.
// The site's clock is always ahead by siteAhead. The first model goes through a node that is ahead by nodeAhead, and the second through a right one.
func secondDiskWins(t *testing.T, siteAhead, nodeAhead, later time.Duration) bool {
	n := newNumberer(t)
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level2}})
	send := func(m wire.Model, madeAt, sentAt, nodeAhead time.Duration) bool {
		ms := func(d time.Duration) int64 { return 1_800_000_000_000 + d.Milliseconds() }
		asked := wire.Models{AboveIsParent: true, Models: []wire.Model{m}, AskedAtMs: ms(sentAt + nodeAhead)}
		asked.Made, _ = wire.ParseMade(fmt.Sprint("0-", ms(madeAt+siteAhead)), fmt.Sprint(ms(sentAt+siteAhead)), asked.AskedAtMs)
		revision := n.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: n.site, Models: asked}}).Numbered[0].Revision
		verdict, _ := n.submit(0, exchange.Upload{Exchange: n.site.Exchange, Site: n.site.ID, Serial: n.site.Serial, Revision: revision, Generation: 1, Positives: []byte{1}})
		return verdict.Refusal == nil
	}
	if !send(model(1_000_002, 1), 0, time.Second, nodeAhead) {
		t.Fatal("the first model is refused")
	}
	return send(model(1_000_001, 1), later, 2*time.Minute, 0)
}

func TestABoxWhoseClockIsAheadHasItsModelsPutInOrder(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Hour} {
		for _, later := range []time.Duration{time.Minute, -time.Minute} {
			if wins := secondDiskWins(t, ahead, 0, later); wins != (later > 0) {
				t.Errorf("the box is %v ahead; a model that is %v later counts: %v", ahead, later, wins)
			}
		}
	}
}

func TestANodeWhoseClockIsAheadCostsNoNewModel(t *testing.T) {
	if knownbug.Expect(t, "OPS-64", "the new model is refused") {
		return
	}
	if !secondDiskWins(t, 0, time.Hour, time.Minute) {
		t.Error("the new model is refused")
	}
}

func TestANodeWhoseClockIsBehindLetsNoOldModelIn(t *testing.T) {
	if knownbug.Expect(t, "OPS-64", "the old model has replaced the later one") {
		return
	}
	if secondDiskWins(t, 0, -time.Hour, -time.Minute) {
		t.Error("the old model has replaced the later one")
	}
}
