package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxAppendBytes bounds one append. A follower shows no progress until all of one has arrived, which takes 0.25 s at 2 Mbit/s.
const maxAppendBytes = 64 << 10

// sentEntries are those after one index and up to another, which a peer has been sent in a term and has not rejected.
type sentEntries struct{ term, after, through uint64 }

// sendAppend leaves out the entries that are on their way already. Until a follower has answered its first append, Raft
// sends that again for every answer to a heartbeat, and each read brings one. The copies would fill a narrow link.
//
// No timer is needed in case the first copy was lost. The follower then rejects the append that follows it.
func (r *Replica) sendAppend(m *pb.Message) {
	sent := &r.peer(r.nameOf(m.GetTo())).sent
	after := m.GetIndex()
	through := after + uint64(len(m.GetEntries()))
	switch {
	case through == after:
	case sent.term != m.GetTerm() || after < sent.after || after > sent.through:
		*sent = sentEntries{m.GetTerm(), after, through}
	case after == sent.through:
		sent.through = through
	default:
		// Raft heeds only an answer about the entry that it has asked about.
		r.send(&pb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit})
		m = skipThrough(m, min(through, sent.through))
		sent.through = max(through, sent.through)
	}
	r.send(m)
}

// takeRejection forgets what was sent, if Raft goes back or the peer lacks the last of it. Every append
// that was behind a lost one is rejected too, and those rejections are out of date.
func (r *Replica) takeRejection(from string, m *pb.Message) {
	next := func() (index uint64) {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == m.GetFrom() {
				index = progress.Next
			}
		})
		return index
	}
	before := next()
	r.step(m)
	if p := r.peer(from); next() != before || m.GetIndex() == p.sent.through {
		p.sent = sentEntries{}
	}
}

// skipThrough drops the entries of an append up to an index, if it has that one.
func skipThrough(m *pb.Message, index uint64) *pb.Message {
	if entries := m.GetEntries(); m.GetIndex() < index && index-m.GetIndex() <= uint64(len(entries)) {
		n := index - m.GetIndex()
		m.Index, m.LogTerm, m.Entries = new(index), new(entries[n-1].GetTerm()), entries[n:]
	}
	return m
}
