package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

func confState(m *roster.Membership) *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	from, to, moving := m.MovingVote()
	for _, member := range m.Members {
		if !member.Voter {
			state.Learners = append(state.Learners, member.Replica)
			continue
		}
		if member.Replica != from.Replica {
			state.Voters = append(state.Voters, member.Replica)
		}
		if moving && member.Replica != to.Replica {
			state.VotersOutgoing = append(state.VotersOutgoing, member.Replica)
		}
	}
	return state
}

func (r *Replica) configure(change pb.ConfChangeType, id uint64) {
	r.raft.ApplyConfChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: change.Enum(), NodeId: new(id)}}})
}

// reconfigure tells Raft how next differs from the membership in force. A leader never meets a difference of more than
// one voter. The promotion that begins the move of a zone's vote changes nothing else, and the very next membership ends it.
func (r *Replica) reconfigure(next *roster.Membership) {
	if _, _, moving := r.membership.MovingVote(); moving {
		r.raft.ApplyConfChange(&pb.ConfChangeV2{}) // this leaves the joint configuration
	}
	if from, to, moving := next.MovingVote(); moving {
		r.raft.ApplyConfChange(&pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*pb.ConfChangeSingle{
			{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(to.Replica)},
			{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(from.Replica)},
		}})
		return
	}
	for _, member := range next.Members {
		if member.Voter && !r.membership.Votes(member.Replica) {
			r.configure(pb.ConfChangeAddNode, member.Replica)
		}
	}
	for _, member := range next.Members {
		was, ok := r.membership.Replica(member.Replica)
		if !ok && !member.Voter {
			r.configure(pb.ConfChangeAddLearnerNode, member.Replica)
		}
		if ok && was.Ticket != member.Ticket && member.Replica != r.id && r.leads() {
			r.forgetProgress(member)
		}
	}
	for _, member := range r.membership.Members {
		if _, ok := next.Replica(member.Replica); !ok {
			r.configure(pb.ConfChangeRemoveNode, member.Replica)
		}
	}
}

// forgetProgress makes this leader forget how much of the log a readmitted node had.
// Raft never lowers that figure, and its heartbeats would have the node commit up to it,
// whatever its log now holds. Taking the node out and in again does it; a phantom keeps
// the seat meanwhile, so that the majority is at no moment smaller.
func (r *Replica) forgetProgress(member roster.Member) {
	add := pb.ConfChangeAddLearnerNode
	if member.Voter {
		add = pb.ConfChangeAddNode
	}
	r.configure(add, phantom)
	r.configure(pb.ConfChangeRemoveNode, member.Replica)
	r.configure(add, member.Replica)
	r.configure(pb.ConfChangeRemoveNode, phantom)
}

// enforce puts a committed membership in force, and makes its commitment durable.
func (r *Replica) enforce(m *roster.Membership) {
	r.membership = m
	r.noteMembership()
	if r.writes.latest.State.Commit < m.At.Index {
		r.save(Write{})
	}
}

func (r *Replica) noteMembership() {
	if self, ok := r.membership.Replica(r.id); ok {
		r.fence.Committed(self, r.membership.At.Index)
	}
	if r.membership.LogIncarnation > r.known.LogIncarnation { // its own log has crossed an override
		r.known = r.membership
	}
	if r.membership.LogIncarnation == r.known.LogIncarnation {
		r.learn(r.membership)
	}
}

// learn takes a committed membership of this node's log incarnation.
func (r *Replica) learn(m *roster.Membership) {
	if m.Epoch < r.known.Epoch {
		return
	}
	r.reportSoon = r.reportSoon || m.Epoch > r.known.Epoch
	r.known = m
	// A node that was removed and added again is a new machine, whatever its disk holds.
	if self, ok := m.Named(r.Self.Name); ok && self.Replica > r.id && r.id != nobody && r.awaitedID != self.Replica {
		r.awaitedID = self.Replica
		r.fence = fence.New(fence.Lost, r.nonce())
		r.saveChanges()
	}
}

// learnCommit lets a node without a leader commit a membership that it holds and that
// others know to be committed. It might otherwise seek votes from nodes that have left.
func (r *Replica) learnCommit() {
	if at := r.known.At; at.Index > r.log.commit && r.log.has(at) {
		r.log.commit = at.Index
		r.startRaft()
		r.drain()
	}
}

func (r *Replica) pendingMemberships() []*roster.Membership {
	var pending []*roster.Membership
	for _, e := range r.log.uncommitted() {
		if m := MembershipOf(e); m != nil {
			pending = append(pending, m)
		}
	}
	return pending
}

// capAcknowledgement keeps a learner from acknowledging entries beyond its promotion
// until it knows that to be committed. So whoever has been counted as a voter knows that
// it is one, and a roll call can leave out the logs of those that could not be elected.
func (r *Replica) capAcknowledgement(m *pb.Message) {
	if m.GetType() != pb.MsgAppResp || r.membership.Votes(r.id) {
		return
	}
	for _, pending := range r.pendingMemberships() {
		if pending.Votes(r.id) {
			m.Index = new(min(m.GetIndex(), pending.At.Index))
			return
		}
	}
}
