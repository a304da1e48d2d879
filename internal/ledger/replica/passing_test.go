package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestOutlinesAndPassedEntriesCrossTheWire(t *testing.T) {
	app := &pb.Message{Type: pb.MsgApp.Enum(), Index: new(uint64(7))}
	for _, sent := range []Message{
		{Raft: app, PreviousHash: 5, Outline: Outline{Count: 2, Hash: 1 << 63}},
		{Raft: &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Data: []byte("score")}}}, Passed: true},
		{Raft: app},
	} {
		encoded, err := sent.AppendBinary(nil)
		var got Message
		if err == nil {
			err = got.UnmarshalBinary(encoded)
		}
		if err != nil || got.Outline != sent.Outline || got.Passed != sent.Passed || got.PreviousHash != sent.PreviousHash || !proto.Equal(got.Raft, sent.Raft) {
			t.Errorf("%+v arrived as %+v: %v", sent, got, err)
		}
	}
}

func TestOnlyTheVeryEntriesOfAnOutlineEndTheWaitForIt(t *testing.T) {
	r := overfullLeader(t)
	last := r.log.last()
	entry := func(data string) []*pb.Entry {
		return []*pb.Entry{{Term: new(last.Term), Index: new(last.Index + 1), Data: []byte(data)}}
	}
	app := &pb.Message{Type: pb.MsgApp.Enum(), To: new(r.id), LogTerm: new(last.Term), Index: new(last.Index)}
	r.Receive(r.Self, Message{Raft: app, Outline: Outline{Count: 1, Hash: entryHash(entry("score")[0])}})
	r.Receive(r.Self, Message{Raft: &pb.Message{Entries: entry("scorf")}, Passed: true})
	if len(r.passing.waiting) != 1 {
		t.Fatal("an entry with a flipped bit was taken")
	}
	r.Receive(r.Self, Message{Raft: &pb.Message{Entries: entry("score")}, Passed: true})
	if len(r.passing.waiting) != 0 || len(app.Entries) != 1 || string(app.Entries[0].Data) != "score" {
		t.Fatalf("the append has %v", app.Entries)
	}
}
