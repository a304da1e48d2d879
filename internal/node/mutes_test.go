package node_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// The list is long, so the node moves its sums and its list on by their changes, and so does the reader.
func TestMutesAndANewRuleReachThoseWhoFollowALongList(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], longList, 1, wire.Shape{Classes: 2, Items: 300})
	loud := c.sites[:1]
	c.upload(c.sites[1:], 1, 0xe0)
	c.upload(loud, 1, 100)
	held := new(wire.SharedList)
	read := func(q node.Query) (v *wire.Version) {
		var err error
		barrier := c.barrier()
		q.Labels, q.List = wire.ExactLabels, true
		require(t, c.Version(barrier, node.Caller{Principal: c.sites[0], Of: crowdExchange}, q, func(given *wire.Version) {
			v, err = wire.ParseVersion(wire.AppendVersion(nil, given))
		}))
		require(t, err)
		return v
	}
	var published []*wire.Version
	follow := func(rule wire.Rule, positives ...byte) {
		t.Helper()
		v := read(node.Query{AsChanges: true, Since: held.Number()})
		var err error
		held, err = held.Rebuild(v)
		require(t, err)
		v.List = slices.Collect(held.Receipts())
		if len(published) > 0 && len(v.Changes.Changes) != 1 || v.Rule != rule || !bytes.Equal(v.List[0].Positives, positives) || !held.Lists(v.List[0].Version) {
			t.Fatalf("version %d has %d changes, rule %d and the first line %v", v.Number, len(v.Changes.Changes), v.Rule, v.List[0])
		}
		published = append(published, v)
	}

	follow(wire.RuleUnaudited, 1, 1)
	c.administer(crowdExchange, exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "site0", Amendment: wire.Amendment{Mute: &wire.MuteChange{Class: "c1"}}}})
	follow(wire.RuleUnaudited, 1, 0)
	// The labels would fit none of these uploads. So they are for spare shards, but for the one that every shard needs.
	c.administer(crowdExchange, exchange.AdminOp{Change: &wire.ExchangeChange{Shards: 4}})
	audit := &wire.AuditChange{Items: []uint64{0}, Labels: bytes.Repeat(append([]byte{1}, bytes.Repeat([]byte{0, 1}, 150)...), 2)}
	for item := range uint64(300) {
		audit.Items = append(audit.Items, 300+3*item)
	}
	c.administer(crowdExchange, exchange.AdminOp{Audit: audit})
	c.upload(loud, 2, 99)
	if v := read(node.Query{}); v.Rule != wire.RuleAudited {
		t.Errorf("with audit labels, an upload makes a version of rule %d", v.Rule)
	}
	for _, was := range published {
		v := read(node.Query{Number: was.Number})
		if v.Rule != was.Rule || !bytes.Equal(v.Labels, was.Labels) || !bytes.Equal(v.List[0].Positives, was.List[0].Positives) {
			t.Errorf("version %d has changed", was.Number)
		}
	}
	if bytes.Equal(published[0].Labels, published[1].Labels) {
		t.Error("the mute has not changed the labels")
	}
}
