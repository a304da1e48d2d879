package exchange_test

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestWhatALowerBoundMadeStaleStaysSoWhenItsLoweringAndRaisingAreRepeated(t *testing.T) {
	bounding := func(bound uint32) exchange.AdminOp {
		return exchange.AdminOp{Change: &wire.ExchangeChange{StalenessBound: &bound}}
	}
	lost := newCluster(t, wire.Level4)
	lost.must("x", bounding(16))
	backup := lost.backup()
	lost.pass(8)
	lost.must("x", bounding(2), bounding(16))
	lost.send("site-0", 0, 1, 5, wire.Stale)
	repeat := func(c *cluster) *cluster {
		c.must("x", bounding(2), bounding(16))
		return c
	}

	twice := repeat(lost.restore(backup, nil))
	listed := twice.list()
	thrice := twice.restore(backup, listed).open()
	for name, c := range map[string]*cluster{
		"before the opening":         repeat(lost.restore(backup, nil)).open(),
		"after the opening":          repeat(lost.restore(backup, nil).open()),
		"after an override":          repeat(lost.override(backup, nil)).open(),
		"before another restore":     twice.restore(twice.backup(), nil).open(),
		"before one with a list":     twice.restore(backup, listed).open(),
		"before two with lists":      thrice.restore(backup, thrice.list()).open(),
		"before a list and a backup": thrice.restore(thrice.backup(), nil).open(),
	} {
		t.Log(name)
		c.reload()
		if c.x().MayReturnTo() != 0 {
			c.send("site-0", 0, 1, 1, wire.Unavailable)
		}
		c.allCall(lost)
		c.send("site-0", 0, 1, 5, wire.Stale)
		c.send("site-0", 0, 2, 7, "")
	}
}

func TestAListKeepsTheShardsThatWereAppendedBetweenTwoRestores(t *testing.T) {
	lost := newCluster(t, wire.Level4)
	backup := lost.backup()
	between := lost.restore(backup, nil).open()
	shards := between.x().Shards + 1
	between.must("x", exchange.AdminOp{Change: &wire.ExchangeChange{Shards: shards}})
	c := between.restore(backup, between.list()).open()
	c.must("x", exchange.AdminOp{Change: &wire.ExchangeChange{Shards: shards + 1}})
	c.reload()
	want := []wire.KeptShards{{Incarnation: between.state.Incarnation, Shards: shards}}
	if got := c.x().UnconfirmedAppends(); got == nil || !slices.Equal(got.Kept, want) {
		t.Errorf("got %+v, want %+v to be kept", got, want)
	}
}
