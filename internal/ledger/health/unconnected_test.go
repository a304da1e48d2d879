package health

import (
	"log/slog"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// adviceAfter plays a minute of a node whose probes began to dial at its start. isHeard says when its ledger hears both peers.
// It returns when the node called itself slow, or 0.
func adviceAfter(leader string, isHeard, isAsked, isAnswered func(time.Duration) bool) (slowAt time.Duration) {
	began := time.Unix(1, 0)
	var at time.Duration
	t := &Table{peers: map[string]*Peer{}, cfg: Config{
		Self: "node1", Leader: func() string { return leader }, Log: slog.New(slog.DiscardHandler),
		Members: func() *roster.Membership { return nil }, InSync: func() bool { return true }, DiskWait: func() time.Duration { return 0 },
		Advise: func(bool) { slowAt = at }, OthersCouldElect: func() bool { return isHeard(at) },
	}}
	t.verdict.Store(new(verdict))
	others := []roster.Address{{Name: "node2"}, {Name: "node3"}}
	for _, other := range others {
		t.Peer(other.Name).small.openSince = began
	}
	var judge Judge
	for ; at < time.Minute && slowAt == 0; at += RoundEvery {
		now := began.Add(at)
		for _, other := range others {
			if isAsked(at) {
				t.Peer(other.Name).noteQuestion(now)
			}
			if isAnswered(at) {
				t.Peer(other.Name).small.answered(now, time.Millisecond)
			}
		}
		t.round(&judge, others, now, RoundEvery)
	}
	return slowAt
}

func TestALeaderThatLosesLargePacketsBeforeItsProbesHaveConnectedIsSlow(t *testing.T) {
	const healed = 10 * time.Second
	from := func(first time.Duration) func(time.Duration) bool {
		return func(at time.Duration) bool { return at >= first }
	}
	always, never := from(0), from(time.Hour)
	if at := adviceAfter("node1", always, always, never); at == 0 || at > redialledWithin+time.Second {
		t.Errorf("a leader whose peers keep asking calls itself slow after %v (0 is never)", at)
	}
	if adviceAfter("", never, never, never) != 0 {
		t.Error("a node that is cut off calls itself slow")
	}
	if adviceAfter("node1", from(healed), from(healed), from(healed+probeTimeout+500*ms)) != 0 {
		t.Error("a leader calls itself slow because one dial from before a heal had to time out")
	}
	if adviceAfter("node2", always, always, never) != 0 {
		t.Error("a follower calls itself slow, though it may only be unable to reach the others")
	}
}

func TestALeaderThatLosesLargePacketsBeforeAnyProbeHasConnectedIsSlow(t *testing.T) {
	always := func(time.Duration) bool { return true }
	never := func(time.Duration) bool { return false }
	if at := adviceAfter("node1", always, never, never); at == 0 || at > redialledWithin+time.Second {
		t.Errorf("the leader calls itself slow after %v (0 is never)", at)
	}
	if adviceAfter("node1", never, never, never) != 0 {
		t.Error("a leader calls itself slow, though its only follower may be too starved to shake hands")
	}
}
