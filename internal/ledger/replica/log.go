package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// entryOverheadBytes is about what an entry takes in memory besides its data.
const entryOverheadBytes = 128

// memoryLog is Raft's Storage. All of the log that is kept is in memory, and the disk is
// read only at the start: so Raft, which panics at a failed read, never meets one.
type memoryLog struct {
	base    roster.Position // the entry before the first
	entries []*pb.Entry
	bytes   int
	// hashes has the log hash at the base, and then at each entry.
	hashes []uint64

	term, vote, commit uint64
	// processed is how far committed entries have been looked at and handed on.
	processed uint64
	conf      *pb.ConfState
}

func newMemoryLog(d Disk) memoryLog {
	l := memoryLog{base: d.Base, term: d.Term, vote: d.Vote, commit: d.Commit, hashes: []uint64{0}}
	l.append(d.Entries)
	return l
}

// anchor gives the log hash at one index, from which all the others follow. The disk does not keep them.
func (l *memoryLog) anchor(index, logHash uint64) {
	offset := l.hashAt(index) ^ logHash
	for i := range l.hashes {
		l.hashes[i] ^= offset
	}
}

// hashAt takes an index from the base to the last.
func (l *memoryLog) hashAt(index uint64) uint64 { return l.hashes[index-l.base.Index] }

func entryBytes(entries ...*pb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.GetData()) + entryOverheadBytes
	}
	return n
}

func (l *memoryLog) append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	if keep := int(entries[0].GetIndex() - l.base.Index - 1); keep != len(l.entries) {
		l.bytes -= entryBytes(l.entries[keep:]...)
		l.entries = l.entries[:keep:keep] // messages on their way may still share the rest
		l.hashes = l.hashes[:keep+1]
	}
	for _, e := range entries {
		l.hashes = append(l.hashes, l.hashes[len(l.hashes)-1]^entryHash(e))
	}
	l.entries = append(l.entries, entries...)
	l.bytes += entryBytes(entries...)
}

func (l *memoryLog) trim(index uint64) {
	n, base := index-l.base.Index, l.at(index)
	l.bytes -= entryBytes(l.entries[:n]...)
	l.base, l.entries = base, slices.Clone(l.entries[n:])
	l.hashes = slices.Clone(l.hashes[n:])
}

func (l *memoryLog) lastIndex() uint64     { return l.base.Index + uint64(len(l.entries)) }
func (l *memoryLog) last() roster.Position { return l.at(l.lastIndex()) }

// at takes an index from the base to the last.
func (l *memoryLog) at(index uint64) roster.Position {
	if index == l.base.Index {
		return l.base
	}
	return roster.Position{Term: l.entries[index-l.base.Index-1].GetTerm(), Index: index}
}

func (l *memoryLog) has(p roster.Position) bool {
	return p.Index >= l.base.Index && p.Index <= l.lastIndex() && l.at(p.Index) == p
}

func (l *memoryLog) uncommitted() []*pb.Entry { return l.entries[l.commit-l.base.Index:] }

func (l *memoryLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)}, l.conf, nil
}

func (l *memoryLog) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	entries := l.entries[lo-l.base.Index-1 : hi-l.base.Index-1]
	var bytes uint64
	for i, e := range entries {
		if bytes += uint64(entryBytes(e)); bytes > maxBytes && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.at(index).Term, nil
}

func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }
func (l *memoryLog) LastIndex() (uint64, error)  { return l.lastIndex(), nil }

// Snapshot only stands in for the machine's, which is streamed and is no older.
func (l *memoryLog) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(l.base.Index), Term: new(l.base.Term)}}, nil
}
