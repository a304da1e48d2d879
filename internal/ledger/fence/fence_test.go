package fence

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

var five = roster.Found([]roster.Member{{Name: "l"}, {Name: "v"}, {Name: "w"}, {Name: "x"}, {Name: "z"}})

// answerAll plays one round in term 2. Logs end at entry 10 unless told otherwise.
func answerAll(f *Fence, last map[string]uint64) {
	for _, m := range five.Members {
		f.Hear(m.Name, f.Question(), Answer{Term: 2, Voter: m.Replica, Last: roster.Position{Term: 2, Index: max(10, last[m.Name])}})
	}
	f.Count(five)
}

func message(kind pb.MessageType, term, lastIndex uint64) *pb.Message {
	return &pb.Message{Type: &kind, Term: &term, LogTerm: new(uint64(2)), Index: &lastIndex}
}

// x acknowledges entry 11 and forgets it; z answers x, then acknowledges it too; the leader
// commits it, forgets it, and answers x. No answer of the first round has the entry.
func TestOneRoundIsNotEnough(t *testing.T) {
	x := New(Doubtful, 100)
	if answerAll(x, nil); !x.Silent() {
		t.Fatal("one round lifted the fence")
	}
	answerAll(x, map[string]uint64{"z": 11})
	for _, c := range []struct {
		m    *pb.Message
		want bool
	}{
		{message(pb.MsgVote, 3, 11), true},
		{message(pb.MsgVote, 3, 10), false},
		{message(pb.MsgVote, 2, 11), false},
		{message(pb.MsgHeartbeat, 2, 0), false},
		{message(pb.MsgHeartbeat, 3, 0), true},
		{message(pb.MsgTimeoutNow, 3, 0), false},
	} {
		if x.Admits(c.m) != c.want {
			t.Errorf("%v: admitted %v", c.m, !c.want)
		}
	}
}

func TestAnswersToAnEarlierQuestionDoNotCount(t *testing.T) {
	x := New(Doubtful, 100)
	for range 3 {
		for _, m := range five.Members {
			x.Hear(m.Name, 100, Answer{Term: 2})
		}
		x.Count(five)
	}
	if !x.Silent() {
		t.Fatal("one round passed for two")
	}
}

func TestVotersOfAPendingMembershipAreAskedToo(t *testing.T) {
	x := New(Doubtful, 100)
	for range 3 {
		for _, m := range five.Members {
			x.Hear(m.Name, x.Question(), Answer{Pending: []string{"new"}})
		}
		x.Count(five)
	}
	if absent := x.Absent(); !x.Silent() || len(absent) != 1 || absent[0] != "new" {
		t.Fatalf("waiting for %v", absent)
	}
}
