package replica

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

func commandAt(term, index, process uint64) *pb.Entry {
	return &pb.Entry{Term: new(term), Index: new(index), Data: encodeCommand(process, index, []byte("command"))}
}

func markAfter(entries ...*pb.Entry) Mark {
	mark := Origin()
	for _, e := range entries {
		mark.Advance(e)
	}
	return mark
}

// Nodes of different releases compare this number. If this test fails, a rolling upgrade would stop the nodes as diverged.
func TestTheLogHashIsTheSameInEveryRelease(t *testing.T) {
	for _, genesis := range []string{"as one release spells it", "as another does"} {
		entries := Genesis(roster.Found([]roster.Member{{Name: "a"}}), roster.FirstReplica, []byte(genesis)).Entries
		mark := markAfter(append(entries, &pb.Entry{Term: new(uint64(2)), Index: new(uint64(3))}, commandAt(2, 4, 7))...)
		if got, want := fmt.Sprintf("%016x", mark.LogHash), "a6c5fcb74c82e53c"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAnAncestryTellsForksFromPrefixes(t *testing.T) {
	var log []*pb.Entry
	for term := uint64(2); term < 300; term++ {
		log = append(log, commandAt(term, uint64(len(log)+1), 7), commandAt(term, uint64(len(log)+2), 7))
	}
	ours := markAfter(log...)
	decoded, err := DecodeMark(ours.At.Index, ours.Encode())
	if diff := cmp.Diff(ours.Ancestry, decoded.Ancestry); err != nil || diff != "" || decoded.LogHash != ours.LogHash {
		t.Fatalf("the mark does not survive encoding: %v %s", err, diff)
	}
	for length := range log {
		theirs := markAfter(log[:length]...).Ancestry.Latest
		if ours.Ancestry.excludes(theirs) {
			t.Fatalf("its own first %d entries are taken for a fork", length)
		}
	}
	common := log[:100:100]
	term := common[99].GetTerm()
	for name, last := range map[string]*pb.Entry{
		"another leader of the next term": commandAt(term+1, 101, 8),
		"a leader that went on longer":    commandAt(term, 101, 7),
		"a term that never was":           commandAt(1000, 101, 7),
	} {
		if !ours.Ancestry.excludes(markAfter(append(common, last)...).Ancestry.Latest) {
			t.Errorf("%s is taken for a prefix", name)
		}
	}
}

// BenchmarkEntryHash times a record of 50 uploads. A node hashes each entry twice: to log it, and to apply it.
func BenchmarkEntryHash(b *testing.B) {
	e := &pb.Entry{Term: new(uint64(2)), Data: make([]byte, 50*64)}
	for b.Loop() {
		entryHash(e)
	}
}
