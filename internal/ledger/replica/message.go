package replica

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Message is a Report or one of Raft's messages. Any may be lost. Those that are not
// Bulk must arrive in the order in which one node sent them to another, across restarts
// too: the fence relies on hearing nothing from a process once it has heard the next.
type Message struct {
	Lineage uint64
	Report  *Report
	Raft    *pb.Message
}

// Envelope is a message to be sent.
type Envelope struct {
	To roster.Address
	Message
}

// Bulk says whether the message may be large, and should not delay those that are not.
func (m Message) Bulk() bool {
	return m.Raft != nil && (m.Raft.GetType() == pb.MsgApp || m.Raft.GetType() == pb.MsgProp)
}

// reappendTicks lie between two sendings of a large append.
const reappendTicks = 4

const (
	kindReport = iota + 1
	kindRaft
)

// AppendBinary encodes the message.
func (m Message) AppendBinary(b []byte) ([]byte, error) {
	b = binary.AppendUvarint(b, m.Lineage)
	if m.Raft != nil {
		return proto.MarshalOptions{}.MarshalAppend(append(b, kindRaft), m.Raft)
	}
	report, err := json.Marshal(m.Report)
	return append(append(b, kindReport), report...), err
}

// UnmarshalBinary decodes a message, and keeps none of data.
func (m *Message) UnmarshalBinary(data []byte) error {
	lineage, n := binary.Uvarint(data)
	if n <= 0 || n == len(data) {
		return errors.New("the message is cut short")
	}
	switch data[n] {
	case kindRaft:
		*m = Message{Lineage: lineage, Raft: new(pb.Message)}
		return proto.Unmarshal(data[n+1:], m.Raft)
	case kindReport:
		*m = Message{Lineage: lineage, Report: new(Report)}
		return json.Unmarshal(data[n+1:], m.Report)
	}
	return errors.New("the message is of an unknown kind")
}

// Receive takes a message from a peer.
func (r *Replica) Receive(from roster.Address, m Message) {
	r.drain() // Raft must not campaign or count with a membership that it is about to leave
	if m.Report != nil {
		r.hear(from, m.Lineage, m.Report)
		return
	}
	if !r.admits(from, m) {
		return
	}
	switch m.Raft.GetType() {
	case pb.MsgProp:
		if r.leads() {
			r.proposals.forwarded = append(r.proposals.forwarded, m.Raft.GetEntries()...)
		}
	case pb.MsgReadIndex:
		if r.established() {
			r.step(m.Raft)
		}
	case pb.MsgHeartbeatResp:
		r.peer(from.Name).ackedAt = r.now
		r.step(m.Raft)
	case pb.MsgApp:
		// A straggler from a dead leader would have this node wait out its silence after all.
		if !r.overfull() && !r.peer(from.Name).hungUp {
			r.step(skipCommitted(m.Raft, r.log.commit))
		}
	default:
		r.step(m.Raft)
	}
	r.noteElectionMessage(m.Raft)
}

// skipCommitted drops the entries of an append up to the commit index, or Raft would drop
// all of them. A new leader starts at the same entry until it has an acknowledgement,
// so a node with a slow disk would learn nothing for as long as that takes.
func skipCommitted(m *pb.Message, commit uint64) *pb.Message {
	if entries := m.GetEntries(); m.GetIndex() < commit && commit-m.GetIndex() <= uint64(len(entries)) {
		n := commit - m.GetIndex()
		m.Index, m.LogTerm, m.Entries = new(commit), new(entries[n-1].GetTerm()), entries[n:]
	}
	return m
}

func (r *Replica) admits(from roster.Address, m Message) bool {
	sender, _ := r.known.Replica(m.Raft.GetFrom())
	return r.frozen == 0 && m.Lineage == r.known.Lineage && m.Raft.GetTo() == r.id &&
		sender.Address() == from && r.member() && r.fence.Admits(m.Raft)
}

// dispatch takes a message that Raft would send at once.
func (r *Replica) dispatch(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgVote:
		r.election.requests = append(r.election.requests, m)
	case pb.MsgSnap:
		if to, ok := r.known.Replica(m.GetTo()); ok {
			r.out.Snapshots = append(r.out.Snapshots, Offer{to.Address(), r.id, to.Replica, m.GetTerm(), r.known.Lineage})
		}
	case pb.MsgApp:
		if !r.repeatsTooSoon(m) {
			r.send(m)
		}
	case pb.MsgHeartbeat:
		// Raft confirms each read by a heartbeat to all, but counts only the voters' answers.
		if r.leading.beating || !r.membership.Zoned() || r.membership.Votes(m.GetTo()) {
			r.send(m)
		}
	default:
		r.send(m)
	}
}

// repeatsTooSoon is true of a large append that has only just been sent. Until a follower acknowledges one, Raft
// sends it again for every answer to a heartbeat, and each read brings one. The copies would fill a narrow link.
func (r *Replica) repeatsTooSoon(m *pb.Message) bool {
	const largeBytes = 16 << 10
	bytes := 0
	for _, e := range m.GetEntries() {
		bytes += entryBytes(e)
	}
	if bytes < largeBytes {
		return false
	}
	p, after := r.peer(r.nameOf(m.GetTo())), roster.Position{Term: m.GetTerm(), Index: m.GetIndex()}
	if p.appendedAfter == after && r.now-p.appendedAt < reappendTicks {
		return true
	}
	p.appendedAfter, p.appendedAt = after, r.now
	return false
}

func (r *Replica) send(m *pb.Message) {
	if to, ok := r.known.Replica(m.GetTo()); ok {
		r.out.Messages = append(r.out.Messages, Envelope{to.Address(), Message{Lineage: r.known.Lineage, Raft: m}})
	}
}
