package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxAppendBytes bounds one append. A follower shows no progress until all of one has arrived, which takes 0.25 s at 2 Mbit/s.
const maxAppendBytes = 64 << 10

// sentEntries are those after one index and up to another, which a peer has been sent in a term and has not rejected.
type sentEntries struct {
	term, after, through uint64
	// repeatedAfter is the index that the last repeat of an append asked about, at the tick repeatedAt.
	repeatedAfter uint64
	repeatedAt    int64
}

// sendAppend leaves out the entries that are on their way already. Until a follower has answered its first append, Raft
// sends that again for every answer to a heartbeat, and each read brings one. The copies would fill a narrow link.
//
// No timer is needed in case the first copy was lost. The follower then rejects the append that follows it.
func (r *Replica) sendAppend(m *pb.Message) {
	to := r.nameOf(m.GetTo())
	send := r.send
	if r.isZonesLearner(m.GetTo()) {
		send = func(m *pb.Message) { r.gather(to, m) }
	}
	sent := &r.peer(to).sent
	after := m.GetIndex()
	through := after + uint64(len(m.GetEntries()))
	switch {
	case through == after:
	case sent.term != m.GetTerm() || after < sent.after || after > sent.through:
		*sent = sentEntries{term: m.GetTerm(), after: after, through: through}
	case after == sent.through:
		sent.through = through
	case through <= sent.through && after == sent.repeatedAfter && r.now == sent.repeatedAt:
		return
	default:
		sent.repeatedAfter = after
		sent.repeatedAt = r.now
		// Raft heeds only an answer about the entry that it has asked about.
		send(withoutEntries(m))
		m = skipThrough(m, min(through, sent.through))
		sent.through = max(through, sent.through)
	}
	send(m)
}

func withoutEntries(m *pb.Message) *pb.Message {
	return &pb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit}
}

// takeRejection forgets what was sent, if Raft goes back or the peer lacks the last of it.
//
// Every append that was behind a lost one is rejected too, and those rejections are out of date. Once the peer has accepted
// anything, Raft would send the whole backlog again for each of them. If the new copy is lost too, its last append is rejected.
func (r *Replica) takeRejection(from string, m *pb.Message) {
	p := r.peer(from)
	p.directUntil = r.now + backoffTicks
	before := r.progressOf(m.GetFrom())
	if before.State == tracker.StateReplicate && m.GetIndex() <= p.resentThrough && m.GetIndex() < before.Next-1 && m.GetTerm() == r.term() {
		return
	}
	r.step(m)
	if r.progressOf(m.GetFrom()).Next != before.Next || m.GetIndex() == p.sent.through {
		p.resentThrough = max(p.resentThrough, p.sent.through)
		p.sent = sentEntries{}
	}
}

func (r *Replica) progressOf(replica uint64) (found tracker.Progress) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == replica {
			found = progress
		}
	})
	return found
}

// skipThrough drops the entries of an append up to an index, if it has that one.
func skipThrough(m *pb.Message, index uint64) *pb.Message {
	if entries := m.GetEntries(); m.GetIndex() < index && index-m.GetIndex() <= uint64(len(entries)) {
		n := index - m.GetIndex()
		m.Index, m.LogTerm, m.Entries = new(index), new(entries[n-1].GetTerm()), entries[n:]
	}
	return m
}
