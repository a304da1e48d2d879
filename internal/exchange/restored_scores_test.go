package exchange_test

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func givingSpring() exchange.AdminOp {
	return exchange.AdminOp{Validation: &wire.ValidationSet{Name: "spring", Labels: []byte{0, 1, 1, 0}}}
}

func TestUploadsFromBeforeTheFirstSetReturnWithTheirWeight(t *testing.T) {
	lost, withoutSet := newCluster(t, wire.Level2), creating("y")
	withoutSet.Create.ValidationLabels = nil
	lost.must("y", withoutSet, enrolling(wire.RoleSite, "early", "early"))
	backup := lost.backup()
	lost.send("early", 0, 1, 1, "")
	lost.must("y", givingSpring())
	lost.send("early", 1, 1, 1, "")
	first := lost.restore(backup, lost.list())
	first.must("y", givingSpring())
	for _, c := range []*cluster{first.restore(backup, first.list()), first} {
		// The second is a later shard of the same model, and the third is of a later model.
		for shard, u := range []exchange.Upload{{Revision: 1, Replaces: 1}, {Revision: 1, Replaces: 1}, {Revision: 2, Replaces: 1}} {
			u.Shard, u.Generation, u.Positives = uint32(shard), 1, []byte{1, 1}
			if reason := c.sendAs(wire.HashToken("early"), u); reason != "" {
				t.Fatal(reason)
			}
			for _, weights := range c.state.Exchanges[1].LiveRows(u.Shard) {
				if (weights[2] == scoring.FullQuality) != (shard == 0) {
					t.Errorf("upload %d has the weights %v", shard, weights)
				}
			}
		}
		c.reload()
	}
}

func TestFrozenScoresOutlastAListThatIsSavedWhileTheirSetIsAwaited(t *testing.T) {
	early := newCluster(t, wire.Level2).backup()
	lost := newScoredCluster(t)
	late := lost.backup()
	lost.must("x", givingSpring())
	first := lost.restore(late, lost.list())
	for _, c := range []*cluster{first.restore(early, first.list()), first} {
		c.must("x", givingSpring())
		c.reload()
		if got, want := c.x().Weigh(0, 1), lost.x().Weigh(0, 1); got.Calibration == wire.Identity || !slices.Equal(got.Quality, want.Quality) {
			t.Errorf("the model is weighed as %+v, and was as %+v", got, want)
		}
	}
}

func TestAnExchangeThatAwaitsItsSetIsSilentThoughItKnowsOfNoReceipt(t *testing.T) {
	lost := newCluster(t, wire.Level2)
	backup := lost.backup()
	lost.must("y", creating("y"), enrolling(wire.RoleSite, "late", "late"))
	c := lost.restore(backup, lost.list())
	waiting := c.state.Exchanges[1].Silence(c.state.Exchanges[1].Totals()).Whole
	c.create("y")
	if given := c.state.Exchanges[1].Silence(c.state.Exchanges[1].Totals()).Whole; !waiting || given {
		t.Errorf("silent while the set is awaited: %t; once it is given: %t", waiting, given)
	}
}
