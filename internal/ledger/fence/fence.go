// Package fence decides what a node may do in Raft while its disk may be older than
// the promises it has made. It only withholds messages; docs/design/fence.md argues why
// that is enough. There is no I/O and no clock in it.
package fence

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Trust is how much is known about a node's disk.
type Trust uint8

// The degrees of trust, in the order in which a node earns them.
const (
	// Lost is a disk known to be empty, old or damaged. Only a live leader can readmit it.
	Lost Trust = iota
	// Doubtful is a disk of which nothing is known, as after a reboot.
	Doubtful
	// Voting is a disk whose log keeps every promise, but which may lack payloads that it claimed.
	Voting
	// Trusted is a disk that keeps every promise.
	Trusted
)

// permit lets a node take part so far as no forgotten promise can be broken.
type permit struct {
	followFrom uint64          // leaders of lower terms may count on what the node forgot
	voteAbove  uint64          // it may have voted in any term up to this one
	best       roster.Position // a log that ends here or later has all that it acknowledged
	until      roster.Position // once its own log ends here or later, it has caught up
}

// Fence is the fence of one process. Every start begins with a new one.
type Fence struct {
	trust  Trust
	ticket uint64
	// admitted is the index of a membership that has the ticket, or 0.
	admitted uint64
	// Either permit is enough by itself.
	byLeader, byRollCall *permit
	call                 rollCall
	// claim is nil unless a marker that the node left with another has come back, and matches the disk.
	claim *Claim
	// confirmed has the replica ids of those that have confirmed the claim.
	confirmed []uint64
}

// New returns a fence. The ticket is random, and never used again.
func New(trust Trust, ticket uint64) *Fence {
	return &Fence{trust: trust, ticket: ticket, call: rollCall{question: ticket}}
}

// Trust is what has been shown so far.
func (f *Fence) Trust() Trust { return f.trust }

// Ticket is what the node asks the leader to commit, or 0 once it is healthy.
func (f *Fence) Ticket() uint64 {
	if f.trust == Trusted {
		return 0
	}
	return f.ticket
}

// Silent says whether the node must still keep out of Raft altogether.
func (f *Fence) Silent() bool { return f.trust < Voting && f.byLeader == nil && f.byRollCall == nil }

// Readmit is called when the leader of a term says, itself, that it has committed the
// ticket by the entry at. A majority without this node then holds all that it forgot,
// and that leader has stopped counting on it.
func (f *Fence) Readmit(term uint64, at roster.Position) {
	if f.byLeader == nil {
		f.byLeader = &permit{followFrom: term, voteAbove: term, best: at, until: at}
	}
}

// Admits says whether a message from a peer may reach Raft.
func (f *Fence) Admits(m *pb.Message) bool {
	candidate := roster.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	return f.permitted(func(p *permit) bool {
		switch m.GetType() {
		case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
			return m.GetTerm() >= p.followFrom
		case pb.MsgVote:
			return m.GetTerm() > p.voteAbove && !candidate.Before(p.best)
		case pb.MsgPreVote: // of any term: the refusal tells a candidate how high it must go
			return !candidate.Before(p.best)
		case pb.MsgPreVoteResp, pb.MsgVoteResp:
			return true
		default:
			return false
		}
	})
}

// FollowsFrom is the lowest term whose leader a permit lets the node follow, or 0 if it has no permit or needs none.
func (f *Fence) FollowsFrom() (term uint64) {
	for _, p := range []*permit{f.byLeader, f.byRollCall} {
		if f.trust < Voting && p != nil && (term == 0 || p.followFrom < term) {
			term = p.followFrom
		}
	}
	return term
}

// MayCampaign says whether a node in this term, whose log ends at last, may vote for itself.
func (f *Fence) MayCampaign(term uint64, last roster.Position) bool {
	return f.permitted(func(p *permit) bool { return term >= p.voteAbove && !last.Before(p.best) })
}

// Logged tells the fence where the node's log now ends.
func (f *Fence) Logged(last roster.Position) {
	if f.trust < Voting && f.permitted(func(p *permit) bool { return !last.Before(p.until) }) {
		f.trust = Voting
	}
}

// Committed tells the fence of the node's own entry in a membership in its log.
// That entry ended an epoch, so no claim on a payload from before it counts after it.
func (f *Fence) Committed(self roster.Member, index uint64) {
	if f.admitted == 0 && self.Ticket == f.ticket {
		f.admitted = index
	}
}

// Admitted says whether the ticket is in the node's own log, and committed.
func (f *Fence) Admitted() bool { return f.admitted != 0 }

// Whole tells the fence that the node holds every payload needed by entries up to index.
func (f *Fence) Whole(index uint64) {
	if f.trust == Voting && f.Admitted() && index >= f.admitted {
		f.trust = Trusted
	}
}

func (f *Fence) permitted(by func(*permit) bool) bool {
	return f.trust >= Voting || f.byLeader != nil && by(f.byLeader) || f.byRollCall != nil && by(f.byRollCall)
}
