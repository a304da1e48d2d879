package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

func TestStarvedNodesThatAFaultLeavesIdleDoNotTakeItForANarrowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := tableBeside(row{}, 2e6)
		var judge Judge
		congestedBeside := func(processor, length time.Duration) (congested bool) {
			table.Peer("node2").theirs = row{Averages: Averages{Processor: processor}, ReceiptsLate: true, Backlog: 300 * ms}
			for range length / RoundEvery {
				table.round(&judge, []roster.Address{{Name: "node2"}}, time.Now(), RoundEvery)
				congested = congested || table.Congested()
			}
			return congested
		}
		if congestedBeside(50*ms, 2*time.Second) || congestedBeside(0, 1500*ms) {
			t.Error("the link is congested")
		}
		if !congestedBeside(0, time.Second) {
			t.Error("a starvation that is long over still hides a narrow link")
		}
	})
}

func TestAFollowerDoesNotBlameItselfWhileTheLeadersOwnReceiptsHaveStopped(t *testing.T) {
	for receipts, want := range map[time.Duration]Cause{20 * ms: LargeLost, 1300 * ms: ""} {
		s := beside(ms, ms)
		s.Links[0].leads = true
		s.Links[0].large = time.Second
		s.Links[0].theirs.Receipts = receipts
		if got := after(new(Judge), s, time.Second); got != want {
			t.Errorf("while the leader's receipts take %v: got %q, want %q", receipts, got, want)
		}
	}
}
