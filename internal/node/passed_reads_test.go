package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/node/relay"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// zonedCrowd is one crowd in three zones of two nodes, as seen from the owners of one shard and from another node.
// The owner in that node's zone comes first. The voters own other shards, so the ledger goes on whatever these owners do.
func zonedCrowd(t *testing.T) (stranger *crowd, owners []*crowd, shard uint32) {
	const sites = 40
	nodes := startNodesIn(t, []string{"a", "b", "c", "a", "b", "c"}, node.Parts{Lists: node.ListThresholds{SentAsChanges: sites, AheadEvery: time.Hour}})
	for nodes[0].Copies.UsualRank(shard) >= 0 {
		shard++
	}
	stranger = newCrowd(nodes[0], sites, shard+1, wire.Shape{Classes: 2, Items: 70})
	stranger.upload(stranger.sites, 1, 7)
	for _, n := range nodes {
		view := *stranger
		view.testNode = n
		switch {
		case n.Copies.UsualRank(shard) < 0:
		case n.Self.Zone == stranger.Self.Zone:
			owners = slices.Insert(owners, 0, &view)
		default:
			owners = append(owners, &view)
		}
	}
	time.Sleep(time.Second) // for the copies that no receipt has waited for
	return stranger, owners, shard
}

func TestVirtualANodeThatDoesNotOwnAShardRelaysItsOwnersAnswers(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		stranger, owners, shard := zonedCrowd(t)
		first := stranger.mustRead(node.Query{Shard: shard}).Number
		stranger.upload(stranger.sites[:3], 2, 90)
		stranger.amend("site5", wire.Amendment{Withdraw: new(true), Erase: true})
		newest := stranger.mustRead(node.Query{Shard: shard}).Number
		admin := node.Caller{Principal: stranger.principal(adminToken), Of: crowdExchange}
		for _, caller := range []node.Caller{admin, {Principal: stranger.sites[1], Of: crowdExchange}} {
			for _, q := range []node.Query{
				{Labels: wire.ExactLabels}, {Labels: wire.CompactLabels, List: true}, {Labels: wire.ExactLabels, List: true, AsChanges: true, Since: first},
				{Labels: wire.ExactLabels, List: true, Number: newest}, {Labels: wire.ExactLabels, Number: first}, {Labels: wire.ExactLabels, Number: newest + 1},
			} {
				q.Shard = shard
				got, err := stranger.encoded(caller, q)
				want, wantErr := owners[1].encoded(caller, q)
				if !bytes.Equal(got, want) || wire.IsFinal(err) != wire.IsFinal(wantErr) || (err == nil) != (q.Number == 0 || q.Number == newest) {
					t.Errorf("%s is given another answer to %+v than at an owner: %v, and %v", caller.Name, q, err, wantErr)
				}
			}
		}
		want, err := owners[1].encoded(admin, node.Query{Shard: shard, Labels: wire.ExactLabels, List: true})
		require(t, err)
		if !stranger.exportHas(want) {
			t.Error("the export has another version")
		}
		if stranger.HasLabels(crowdExchange, shard) {
			t.Error("the node has blended the shard")
		}
		stranger.amend("site1", wire.Amendment{TokenHash: wire.HashToken("next")})
		if _, err := stranger.encoded(node.Caller{Principal: stranger.sites[1], Of: crowdExchange}, node.Query{Shard: shard, Labels: wire.ExactLabels}); !wire.IsFinal(err) {
			t.Errorf("a token that has been replaced gets %v", err)
		}
	})
}

func TestVirtualAnOwnerThatLagsGivesNoVersionFromBeforeTheBarrier(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		stranger, owners, shard := zonedCrowd(t)
		q := node.Query{Shard: shard, Labels: wire.ExactLabels}
		before := stranger.mustRead(q).Number
		owners[0].applying.shut()
		stranger.amend("site5", wire.Amendment{Withdraw: new(true)})
		if got := stranger.mustRead(q).Number; got <= before {
			t.Errorf("version %d is served after a withdrawal from version %d", got, before)
		}
	})
}

// The index of a peer's barrier says nothing about the log of another incarnation.
func TestAnOwnerAnswersNoReadFromAnotherIncarnation(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], 1, 1, oneValue)
	c.upload(c.sites, 1, 7)
	request := relay.Request{Head: relay.Head{Exchange: c.sites[0].Exchange, Labels: wire.ExactLabels}}
	c.Machine.View(func(s *exchange.State) { request.Incarnation = s.Incarnation })
	_, err := c.AnswerPeer(t.Context(), &request)
	require(t, err)
	request.Incarnation++
	if _, err := c.AnswerPeer(t.Context(), &request); !wire.IsRefusal(err, wire.Unavailable) {
		t.Errorf("a read from a later incarnation gets %v", err)
	}
}

func TestVirtualLateOwnersMeanARefusalAndNoFetchingOfPayloads(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		stranger, owners, shard := zonedCrowd(t)
		q := node.Query{Shard: shard, Labels: wire.ExactLabels}
		var ends []func()
		for _, owner := range owners {
			ends = append(ends, owner.TakeTurn(crowdExchange, shard))
		}
		if _, err := stranger.read(q); err == nil || wire.IsFinal(err) {
			t.Errorf("with all owners late, the read gives %v", err)
		}
		ends[2]()
		if got := stranger.mustRead(q); !bytes.Equal(got.Labels, owners[2].mustRead(q).Labels) || stranger.HasLabels(crowdExchange, shard) {
			t.Error("the labels are not those of the owner that is on time")
		}
	})
}

func TestVirtualAShardWhoseOwnersTakeNoReadsIsBlendedFromTheirPayloads(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		stranger, owners, shard := zonedCrowd(t)
		for _, owner := range owners {
			owner.Network.Handle(relay.Service, nil) // as in release 0.3
		}
		q := node.Query{Shard: shard, Labels: wire.ExactLabels}
		if !bytes.Equal(stranger.mustRead(q).Labels, owners[0].mustRead(q).Labels) {
			t.Error("the labels differ")
		}
	})
}

func TestVirtualAPassedReadWaitsForItsReadersShareOfAnOwnersMemory(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		stranger, owners, shard := zonedCrowd(t)
		fullUntil, reader := time.Now().Add(3*time.Second), node.Caller{Principal: stranger.sites[0]}.Account()
		for _, owner := range owners {
			owner.LimitPassedReads(func(account sched.Caller, _ node.Query) (func(wire.Shape, int) error, func()) {
				return func(wire.Shape, int) error {
					if account == reader && time.Now().Before(fullUntil) {
						return wire.Refuse(wire.Overloaded, "no memory")
					}
					return nil
				}, func() {}
			})
		}
		stranger.mustRead(node.Query{Shard: shard, Labels: wire.ExactLabels})
		if time.Now().Before(fullUntil) {
			t.Error("the read has taken memory that its reader did not have")
		}
	})
}

func TestVirtualCrowdedShardsWhoseSumsDoNotAllFitAreBlendedByOneNodeEach(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const sites, shards = 64, 30
		nodes := startNodes(t, 3, node.ListThresholds{Followed: sites, FollowedBytes: 300_000})
		c := newCrowd(nodes[0], sites, shards, wire.Shape{Classes: 2, Items: 70})
		c.upload(c.sites, 1, 7)
		c.BlendAheadOnce(t.Context())
		passed := 0
		for shard := range uint32(shards) {
			isOwn := c.IsWarm(crowdExchange, shard) || c.Copies.IsBlender(shard)
			c.mustRead(node.Query{Shard: shard, Labels: wire.ExactLabels})
			if c.HasLabels(crowdExchange, shard) != isOwn {
				t.Errorf("the node has blended shard %d: %t", shard, !isOwn)
			}
			if !isOwn {
				passed++
			}
		}
		if passed == 0 {
			t.Error("all the sums fit")
		}
	})
}
