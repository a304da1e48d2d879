package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// numberAt numbers one model of generation 1 at a time by the cluster's clock.
func (n numberer) numberAt(nowMs int64, parent, tag uint64, made wire.Made) uint64 {
	asked := wire.Models{Above: parent, AboveIsParent: true, Models: []wire.Model{model(wire.RevisionTags+tag, 1)}, Made: []wire.Made{made}, AskedAtMs: nowMs}
	return n.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: n.site, Models: asked}}).Numbered[0].Revision
}

func (n numberer) counts(revision uint64) bool {
	v, _ := n.submit(0, exchange.Upload{Exchange: n.site.Exchange, Site: n.site.ID, Serial: n.site.Serial, Revision: revision, Generation: 1, Positives: []byte{1}})
	return v.Refusal == nil
}

func TestAnUnsentModelOfAnOldImageReplacesNoLaterOneOfItsGeneration(t *testing.T) {
	n := newNumberer(t)
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level2}})
	later := n.numberAt(200, 0, 9, wire.Made{AtMs: 190})
	n.counts(later)
	old := n.numberAt(300, 0, 1, wire.Made{AtMs: 100})
	n.restart()
	itsChild := n.numberAt(310, old, 2, wire.Made{AtMs: 110})
	if n.counts(old) || n.counts(itsChild) {
		t.Errorf("the old model has revision %d, and it or its child has replaced the %d of the later one", old, later)
	}
	if !n.counts(n.numberAt(320, itsChild, 3, wire.Made{AtMs: 250})) {
		t.Error("a model that was made after the image was restored does not count")
	}
}

func TestAnotherDisksModelOfTheSameCountDoesNotPassForTheParent(t *testing.T) {
	n := newNumberer(t)
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level2}})
	parent := n.numberAt(100, 0, 1, wire.Made{AtMs: 90})
	if !n.counts(n.numberAt(200, 0, 9, wire.Made{AtMs: 190})) || n.counts(n.numberAt(300, parent, 5, wire.Made{Knew: parent, AtMs: 110})) {
		t.Error("the image's model counts, and not the later one")
	}
}

func TestAModelWhoseDiskKnewOfTheNewestNeedsNoClock(t *testing.T) {
	n := newNumberer(t)
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level2}})
	first := n.numberAt(200, 0, 9, wire.Made{AtMs: 1})
	itsChild := n.numberAt(300, first, 1, wire.Made{AtMs: 1})
	ofAWipedBox := n.numberAt(400, 0, 2, wire.Made{Knew: itsChild, AtMs: 1})
	for _, revision := range []uint64{first, itsChild, ofAWipedBox} {
		if !n.counts(revision) {
			t.Errorf("revision %d does not count", revision)
		}
	}
}

func TestASlowClockDoesNotMakeAModelSeemOld(t *testing.T) {
	const nowMs = 9_000_000_000
	for clock, want := range map[string]int64{"1000": nowMs - 300, "9000000000": 0} {
		if made, _ := wire.ParseMade("0-700", clock, nowMs); made[0].LatestMs != want {
			t.Errorf("at %s by the site's clock: got %v, want %d", clock, made, want)
		}
	}
}

func TestOnlyAClockThatIsAheadIsCorrected(t *testing.T) {
	for clock, want := range map[string]int64{"1000": 700, "1500": 200, "800": 700, "9000": 1} {
		if made, refusal := wire.ParseMade("5-700,0-0", clock, 1000); refusal != nil || made[0].Knew != 5 || made[0].AtMs != want || made[1].AtMs != 0 {
			t.Errorf("at %s by the site's clock: got %v (%v), want %d", clock, made, refusal, want)
		}
	}
}
