package quality

import (
	"fmt"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/wire"
)

// Each clinic's predictions come whole, as when all were fitted while there was room.
func TestWholePredictionsKeepToTheirRoomAndTheReportCountsTheRest(t *testing.T) {
	n := newNetwork(t, largeSet())
	values := make([]byte, n.Classes*n.ValidationItems)
	want := func(measured, leftOut uint32) {
		t.Helper()
		if m := wording.Quality(n.exchange()).Measured; m != (wire.Measured{Sites: measured, LiveUploads: uint64(measured), LeftOutSites: leftOut}) {
			t.Fatalf("got %+v, want %d and %d", m, measured, leftOut)
		}
	}
	for i := range 34 {
		n.keep(fmt.Sprint("c", i), values)
		n.upload(fmt.Sprint("c", i), n.Honest(1, 1), 0, 1)
	}
	n.inherit("h-unscored", n.Honest(1, 1))
	want(32, 3)
	n.keep("c0", values)
	want(32, 3)

	n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "c1", Amendment: wire.Amendment{Withdraw: new(true)}}})
	n.keep("c33", values)
	n.keep("c32", values)
	want(32, 2)

	store := openStore(t)
	check(t, store.Save(n.state.TakeChanges(), state.Position{Index: 1}))
	_, snapshot, err := store.Snapshot()
	check(t, err)
	n.state, _, err = openStore(t).Restore(snapshot)
	check(t, err)
	n.keep("c32", values)
	want(32, 2)
}

func TestOneFitTestsEachOpinionOnce(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(2, 0)
	e, polled := n.exchange(), exchange.Polled{}
	e.Opinions(0, 1, mostCompared, polled)[0][0] ^= 1
	if len(e.Opinions(1, 1, mostCompared, polled)) != 1 || n.state.CheckIntact() != nil {
		t.Error("the predictions have been tested for a second class")
	}
	if e.Opinions(1, 1, mostCompared, exchange.Polled{}); n.state.CheckIntact() == nil {
		t.Error("the next fit has not tested them")
	}
}

func TestClinicsWhoseScoresHaveLapsedGiveUpTheRoomForWholePredictions(t *testing.T) {
	n := newNetwork(t, largeSet())
	n.administer(exchange.AdminOp{Change: &wire.ExchangeChange{StalenessBound: new(uint32(2)), ParticipationPercent: new(uint32(0))}})
	values := make([]byte, n.Classes*n.ValidationItems)
	for i := range 32 {
		n.keep(fmt.Sprint("c", i), values)
	}
	late := n.site("c-late").ID
	for passed := range 4 {
		if hasRoom := n.exchange().KeptItems(late) == n.ValidationItems; hasRoom != (passed > 2) {
			t.Fatalf("after %d generations, there is room: %t", passed, hasRoom)
		}
		n.nextGeneration()
	}
	if !n.exchange().Sites[n.site("c0").ID].HasPredictions() {
		t.Error("no sample is left to judge a clinic's uploads by")
	}
	if refusal := n.state.CheckIntact(); refusal != nil {
		t.Error(refusal)
	}
}
