package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// tableBeside has judged so many rounds beside one peer, which says the same in each.
func tableBeside(theirs row, payloadBytesPerS int) *Table {
	t := &Table{peers: map[string]*Peer{}, cfg: Config{
		Members: func() *roster.Membership { return nil }, InSync: func() bool { return true }, DiskWait: func() time.Duration { return 0 },
	}}
	t.verdict.Store(new(verdict))
	peer := t.Peer("node2")
	peer.small.answers = true
	peer.theirs = theirs
	var judge Judge
	for range 100 {
		t.Carried(payloadBytesPerS / int(time.Second/RoundEvery))
		t.round(&judge, []roster.Address{{Name: "node2"}}, time.Now(), RoundEvery)
	}
	return t
}

func TestALinkThatCarriesMuchIsNotCongested(t *testing.T) {
	late := row{ReceiptsLate: true, Backlog: 300 * ms}
	if !tableBeside(late, 2e6).Congested() {
		t.Error("pushes queue on a link that carries 2 MB/s, and it is not congested")
	}
	if tableBeside(late, 100e6).Congested() {
		t.Error("a link that carries 100 MB/s is congested")
	}
}

func TestALongWriteThatHasJustEndedIsNotTakenForANarrowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const long = 300 * ms
		table := tableBeside(row{}, 2e6)
		round := func() { table.round(new(Judge), []roster.Address{{Name: "node2"}}, time.Now(), RoundEvery) }
		write := table.Store.Begin()
		time.Sleep(long)
		round()
		write.Done()
		table.Store.Begin().Done()
		table.Peer("node2").theirs = row{ReceiptsLate: true, Backlog: long}
		for range long / RoundEvery {
			round()
			if table.Congested() {
				t.Fatal("the link is congested")
			}
		}
	})
}

// Admission keeps its batches quick whatever else the nodes do, so their time cannot tell a repair to give way.
func TestReceiptsAreLateWhileAdmissionHoldsUploadsBack(t *testing.T) {
	table := tableBeside(row{}, 0)
	for crowding, want := range map[float64]bool{0: false, 1: true} {
		table.WatchAdmission(func() float64 { return crowding })
		table.round(new(Judge), []roster.Address{{Name: "node2"}}, time.Now(), RoundEvery)
		if table.ReceiptsLate() != want || table.Congested() {
			t.Errorf("at a crowding of %v, receipts are late: %t, and the link is congested: %t", crowding, table.ReceiptsLate(), table.Congested())
		}
	}
	for theirs, want := range map[row]bool{{Crowded: true}: true, {Crowded: true, Slow: true}: false} {
		if got := tableBeside(theirs, 0).ReceiptsLate(); got != want {
			t.Errorf("beside %+v, receipts are late: %t", theirs, got)
		}
	}
}
