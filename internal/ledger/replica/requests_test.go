package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// commitQueued plays the host of a sole voter, except that it applies nothing. It returns how many entries were committed.
func commitQueued(r *Replica) (committed int) {
	for {
		r.Flush()
		out := r.Output()
		committed += len(out.Committed)
		if len(out.Writes) == 0 && len(out.Committed) == 0 {
			return committed
		}
		if len(out.Writes) > 0 {
			r.Saved(len(out.Writes))
		}
	}
}

// overfullLeader is a sole voter whose machine has yet to apply an entry that is far larger than the log may be.
func overfullLeader(t *testing.T) *Replica {
	const keepBytes = 1 << 10
	alone := roster.Found([]roster.Member{{Name: "a", Peer: "a"}})
	self := alone.Members[0]
	config := Config{Self: self.Address(), KeepBytes: keepBytes, Rand: rand.New(rand.NewPCG(1, 0)), Log: slog.New(slog.DiscardHandler)}
	r := New(config, Genesis(alone, self.Replica, []byte("genesis")), Origin(), fence.Trusted)
	for range noContactTicks {
		r.Tick()
		commitQueued(r)
		r.Applied(r.log.processed)
	}
	r.Propose(make([]byte, 4*holdFactor*keepBytes))
	commitQueued(r)
	if !r.Leads() || !r.overfull() {
		t.Fatal("the node does not lead, or its log is not overfull")
	}
	return r
}

func TestAProposalThatMeetsAnOverfullLogGoesOnAsSoonAsThereIsRoom(t *testing.T) {
	r := overfullLeader(t)
	r.Propose([]byte("command"))
	if commitQueued(r) != 0 || r.Queued() {
		t.Fatal("the overfull log has grown, or the host is asked to flush in vain")
	}
	r.Applied(r.log.processed)
	if committed := commitQueued(r); committed != 1 {
		t.Errorf("once the machine had caught up, %d entries were committed", committed)
	}
}

func TestProposalsDoNotPileUpWhileTheLogIsOverfull(t *testing.T) {
	r := overfullLeader(t)
	r.Propose([]byte("command"))
	for range 10 * reproposeTicks {
		r.Tick()
		commitQueued(r)
		const itselfAndOneRepeat = 2 // the proposer and the leader count their ticks from different moments
		if held := len(r.proposals.forwarded); held > itselfAndOneRepeat {
			t.Fatalf("one proposal is held %d times", held)
		}
	}
}

func TestAProposalThatWaitsForItsCommitIsNotAppendedAgain(t *testing.T) {
	r := overfullLeader(t)
	r.Applied(r.log.processed)
	before := r.log.lastIndex()
	r.Propose([]byte("command"))
	for range 3 * reproposeTicks { // in which its write is not reported, so that nothing commits
		r.Flush()
		r.now++
		r.tickRequests()
	}
	if appended := r.log.lastIndex() - before; appended != 1 {
		t.Errorf("one proposal was appended %d times", appended)
	}
}
