package node_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// encoded gives the binary form of the answer to a query.
func (c *crowd) encoded(caller node.Caller, q node.Query) (answer []byte, err error) {
	barrier, err := c.Barrier()
	if err == nil {
		err = c.Version(barrier, caller, q, func(v *wire.Version) { answer = wire.AppendVersion(nil, v) })
	}
	return answer, err
}

// The other node never follows the shard, so it makes each version from nothing.
func TestRecentVersionsOfAFollowedShardAreThoseThatAWholeRebuildGives(t *testing.T) {
	t.Parallel()
	const sites, present = 340, 300
	shape := wire.Shape{Classes: 2, Items: 9}
	c := newCrowd(startNodes(t, 1, node.ListThresholds{SentAsChanges: 100, Followed: 100})[0], sites, 1, shape)
	other := newCrowd(startNodes(t, 1, node.ListThresholds{SentAsChanges: 100, FollowedBytes: 1})[0], sites, 1, shape)
	both := []*crowd{c, other}
	for _, c := range both {
		c.upload(c.sites[:present], 1, 7)
	}
	random, held := rand.New(rand.NewPCG(1, 2)), new(wire.SharedList)
	same := func(q node.Query) []byte {
		t.Helper()
		caller := node.Caller{Principal: c.sites[random.IntN(3)], Of: crowdExchange}
		got, err := c.encoded(caller, q)
		want, wantErr := other.encoded(caller, q)
		if !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) || err != nil && wire.AsRefusal(err).Reason != wire.AsRefusal(wantErr).Reason {
			t.Fatalf("the answers to %+v differ: %v, and %v", q, err, wantErr)
		}
		return got
	}
	const fewestUploading = sites - 60 // the sites before it are there to be withdrawn, muted and erased
	for step := range uint64(200) {
		site, value := fewestUploading+random.IntN(sites-fewestUploading), byte(random.IntN(100))
		for _, c := range both {
			switch name := c.sites[3+step].Name; step % 20 {
			case 5:
				c.amend(name, wire.Amendment{Mute: &wire.MuteChange{Class: "c1"}})
			case 11:
				c.amend(name, wire.Amendment{Withdraw: new(true), Erase: step%40 == 11})
			default:
				c.upload(c.sites[site:][:1], 2+step, value)
			}
		}
		newest := c.mustRead(node.Query{}).Number
		for range random.IntN(3) {
			same(node.Query{Number: newest + 1 - random.Uint64N(22), Labels: wire.LabelForm(random.IntN(3)), List: random.IntN(2) == 0})
		}
		if random.IntN(3) == 0 {
			same(node.Query{Labels: wire.ExactLabels, List: true})
			answer, err := c.encoded(node.Caller{Principal: c.sites[0], Of: crowdExchange}, node.Query{Labels: wire.ExactLabels, List: true, AsChanges: true, Since: held.Number()})
			require(t, err)
			v, err := wire.ParseVersion(answer)
			require(t, err)
			held, err = held.Rebuild(v)
			require(t, err)
		}
	}
}

func TestARecentVersionOfACrowdedShardCostsOnlyWhatHasChanged(t *testing.T) {
	const changed = 5
	c := newCrowd(startCluster(t, 1)[0], longList, 1, oneValue)
	c.upload(c.sites, 1, 7)
	want := c.mustRead(node.Query{Labels: wire.ExactLabels})
	c.upload(c.sites[:changed], 2, 90)
	c.mustRead(node.Query{Labels: wire.ExactLabels})
	copied := 0
	q := node.Query{Number: want.Number, Labels: wire.ExactLabels, Reserve: func(_ wire.Shape, receipts int) error {
		copied = max(copied, receipts)
		return nil
	}}
	var got wire.Version
	reads := c.diskReads(func() { got = c.mustRead(q) })
	if !bytes.Equal(got.Labels, want.Labels) || copied > changed+1 || reads > 2*(changed+1) {
		t.Errorf("it copied %d receipts and read %d payloads, for the labels %v in place of %v", copied, reads, got.Labels, want.Labels)
	}
	c.checkNewest()
}
