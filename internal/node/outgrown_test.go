package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/virtual"
)

func TestVirtualSumsThatHaveOutgrownTheCacheEndUpAtOneNodeEach(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const sites, shards, rounds = 70, 24, 4
		nodes := startNodes(t, 3, node.ListThresholds{FollowedBytes: 220_000}) // for about two thirds of the shards
		c := newCrowd(nodes[0], sites, shards, wire.Shape{Classes: 2, Items: 70})
		c.upload(c.sites, 1, 7)
		for round := range rounds {
			c.upload(c.sites[round:][:1], 2, byte(20+round))
			var want []byte // every shard has the same uploads
			for _, n := range nodes {
				time.Sleep(time.Second) // so that no shard counts as read often
				view := *c
				view.testNode = n
				for shard := range uint32(shards) {
					got := view.mustRead(node.Query{Shard: shard, Labels: wire.ExactLabels}).Labels
					if want != nil && !bytes.Equal(got, want) {
						t.Fatalf("in round %d, %s gives shard %d other labels", round, n.Self.Name, shard)
					}
					want = got
				}
			}
		}
		for shard := range uint32(shards) {
			for _, n := range nodes {
				if has, blends := n.IsWarm(crowdExchange, shard), n.Copies.IsBlender(shard); has != blends {
					t.Errorf("%s has sums of shard %d: %v, and is its blender: %v", n.Self.Name, shard, has, blends)
				}
			}
		}
	})
}
