package exchange_test

import (
	"reflect"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

var settling = changing(wire.ExchangeChange{SettleGeneration: true, ConfirmRepeated: true})

func (c *cluster) firstNumber() uint64 { return uint64(c.state.Incarnation) << 22 }

func (c *cluster) newest(e *exchange.Exchange, shard uint32) *exchange.Version {
	c.t.Helper()
	v := new(exchange.Version)
	if refusal := e.Newest(shard, v); refusal != nil {
		c.t.Fatalf("shard %d of %s: %v", shard, e.Name, refusal)
	}
	return v
}

// expectVersion rebuilds a version, which must be like another but for its number.
func (c *cluster) expectVersion(number uint64, like *exchange.Version) {
	c.t.Helper()
	v, refusal := c.version(c.x(), like.Shard, number)
	if refusal != nil {
		c.t.Fatalf("version %d of shard %d: %v", number, like.Shard, refusal)
	}
	expectAlike(c.t, v, number, like)
}

func expectAlike(t *testing.T, v *exchange.Version, number uint64, like *exchange.Version) {
	t.Helper()
	sameList := len(v.List)+len(like.List) == 0 || reflect.DeepEqual(v.List, like.List)
	if v.Number != number || v.Generation != like.Generation || v.Rule != like.Rule || v.Classes != like.Classes || !sameList {
		t.Errorf("got %+v; want version %d, like %+v", v, number, like)
	}
}

// Shard 0 loses an upload that replaced another, shard 1 loses nothing, and shard 2 loses its only upload.
func TestAShardsVersionDoesNotFallAtARestore(t *testing.T) {
	for name, scene := range map[string]struct {
		level   wire.Level
		succeed func(*cluster, backupOf) *cluster
	}{
		"a restore":                {wire.Level3, func(c *cluster, b backupOf) *cluster { return c.restore(b, nil) }},
		"with a list":              {wire.Level3, func(c *cluster, b backupOf) *cluster { return c.restore(b, c.list()) }},
		"an override":              {wire.Level3, func(c *cluster, b backupOf) *cluster { return c.override(b, nil) }},
		"a log backup that lagged": {wire.Level3, func(c *cluster, b backupOf) *cluster { return c.load(b).replay(b) }},
		"a backup of level 2": {wire.Level2, func(c *cluster, b backupOf) *cluster {
			next, genesis := c.succeededBy(b, nil)
			genesis.AdminTokenHash, genesis.Provisional, genesis.Level = digestOf("admin"), true, wire.Level3
			next.apply(exchange.Command{Genesis: genesis})
			next.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: genesis.Incarnation, Incarnation: genesis.Incarnation + 1}})
			return next
		}},
	} {
		t.Run(name, func(t *testing.T) {
			lost := newCluster(t, scene.level)
			lost.send("site-0", 0, 1, 1, "")
			lost.send("site-1", 1, 1, 1, "")
			kept := []*exchange.Version{lost.newest(lost.x(), 0), lost.newest(lost.x(), 1), {Shard: 2, Generation: 1, Rule: wire.RuleUnaudited, Classes: 2}}
			backup := lost.backup()
			lost.send("site-0", 0, 2, 1, "")
			lost.send("site-0", 2, 2, 1, "")

			c := scene.succeed(lost, backup)
			first := c.firstNumber()
			for _, step := range []func(){func() {}, func() { c.open() }, c.reload} {
				step()
				for _, was := range kept {
					expectAlike(t, c.newest(c.x(), was.Shard), first, was)
				}
			}
			if base := c.x().CommonBase(0, lost.x().NewestNumber(0)); base != 0 {
				t.Errorf("a reader of the undone version is sent the changes since %d", base)
			}

			c.must("x", changing(wire.ExchangeChange{AddClasses: []string{"c"}}), settling)
			c.send("site-2", 2, 1, 1, "")
			c.reload()
			if next := c.newest(c.x(), 2); next.Number != first+1 || next.Classes != 3 {
				t.Errorf("an upload after version %d made %+v", first, next)
			}
			for _, was := range kept {
				c.expectVersion(first, was)
			}
		})
	}
}

func TestEveryIncarnationsFirstVersionCanBeReadLater(t *testing.T) {
	c := newCluster(t, wire.Level3)
	c.send("site-0", 0, 1, 1, "")
	was := c.newest(c.x(), 0)
	c = c.restore(c.backup(), nil).open()
	c.must("x", settling)
	restored := c.firstNumber()
	c.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: c.state.Incarnation, Incarnation: c.state.Incarnation + 2}})
	forked := c.firstNumber()
	c.send("site-1", 0, 1, 1, "")
	c.reload()
	c.expectVersion(restored, was)
	c.expectVersion(forked, was)
	if _, refusal := c.version(c.x(), 0, forked-1<<22); refusal == nil || refusal.Reason != wire.NoVersion {
		t.Errorf("the first version of an incarnation that never was: %v", refusal)
	}
	past, _ := c.x().Past(0)
	for number, want := range map[uint64]uint64{forked + 1: forked, forked: restored, restored: 1} {
		if before, err := past.Before(c.harness, number); before != want || err != nil {
			t.Errorf("version %d follows %d, %v; want %d", number, before, err, want)
		}
	}
	for held, want := range map[uint64]uint64{forked: forked, restored: 0} {
		if base := c.x().CommonBase(0, held); base != want {
			t.Errorf("a reader of version %d is sent the changes since %d; want %d", held, base, want)
		}
	}
}

func TestWhatTheOperatorRepeatsGetsAFirstVersionToo(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	c := lost.restore(lost.backup(), nil)
	c.create("y")
	c.must("x", changing(wire.ExchangeChange{Shards: 6}))
	c.open()
	c.create("new")
	for range 2 {
		x, y, created := c.x(), c.state.Exchanges[1], c.state.Exchanges[2]
		if x.NewestNumber(5) != c.firstNumber() || y.NewestNumber(0) != c.firstNumber() || created.NewestNumber(0) != 0 {
			t.Errorf("the versions are %d, %d and %d; the first is %d", x.NewestNumber(5), y.NewestNumber(0), created.NewestNumber(0), c.firstNumber())
		}
		c.reload()
	}
}

// Two exchanges of one name must not give a number two meanings.
func TestAnExchangeDoesNotRepeatTheFirstVersionOfOneThatWasDeleted(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	lost.send("site-0", 0, 1, 1, "")
	c := lost.restore(lost.backup(), nil)
	c.must("x", deleting, creating("x"))
	if number := c.open().state.Exchanges[1].NewestNumber(0); number != 0 {
		t.Errorf("the new exchange has version %d", number)
	}
}
