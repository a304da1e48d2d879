package replica

import (
	"maps"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/fence"
)

// A rollback marker proves a disk current, unless it was restored too. This file weighs two further kinds of evidence, which
// can only show a disk to be old: the anchor, by which the host sees that files are copies, and what the peers recall.
// Either makes the node doubtful and no worse, so a false alarm costs only a readmission or a roll call.

// Finding is what the evidence says of a disk, until the node next votes.
type Finding uint8

// The findings. They are saved as numbers.
const (
	// Unanchored is a disk that has had no anchor, or whose file system cannot keep one.
	Unanchored Finding = iota
	// InPlace files are the very ones that the node wrote, or an image of their whole file system.
	InPlace
	// Copied files have been restored, or moved to another file system.
	Copied
	// Behind is a log that ends before an entry which a peer recalls it to have had.
	Behind
	// Shortened is a log that ends before a record which another file says to have been synced.
	Shortened
)

// ShowsLoss says whether the disk is known to lack writes. No operator's word counts against that.
func (f Finding) ShowsLoss() bool { return f == Behind || f == Shortened }

// AnyHolder stands for a holder of the rollback marker whose name is not known.
const AnyHolder = "*"

// Notes are what a node keeps beside its log. The host saves them about once a second, and no answer waits for that.
type Notes struct {
	Finding Finding
	// Torn says that a start has dropped a broken end of the log, after which the node has not voted.
	Torn bool `json:",omitzero"`
	// Holder may have the rollback marker of this disk, from a clean shutdown after which the node has not voted.
	Holder string `json:",omitempty"`
	// Recalled has, by replica id in LogIncarnation, the commit index that each other voter has said to be on its disk.
	LogIncarnation uint64            `json:"Lineage,omitzero"`
	Recalled       map[uint64]uint64 `json:",omitempty"`
}

// NoNotes stands for notes that are missing or cannot be read.
func NoNotes() Notes { return Notes{Finding: Unanchored, Holder: AnyHolder} }

// Recollection tells a voter the commit index that it has said to be on its disk.
type Recollection struct{ Replica, Saved uint64 }

// Notes returns what is to be saved now.
func (r *Replica) Notes() Notes {
	notes := r.notes
	notes.Recalled = maps.Clone(notes.Recalled)
	if holder := r.Holder(); holder != "" {
		notes.Holder = holder
	}
	return notes
}

// suspect says whether there is evidence against the disk. A rollback marker then counts for nothing, be it the node's own or a deposit.
func (r *Replica) suspect() bool { return r.notes.Finding == Copied || r.notes.Finding.ShowsLoss() }

// clearFindings forgets what was known of the disk before the node became a voting one, once a crash cannot undo that.
func (r *Replica) clearFindings() {
	if r.fence.Trust() >= fence.Voting && r.writes.marked >= fence.Voting {
		r.notes.Finding = InPlace
		r.notes.Holder = ""
		r.notes.Torn = false
	}
}

// recall notes what a voter's report says of its disk.
func (r *Replica) recall(p *peer, saved uint64) {
	if !r.known.Votes(p.Voter) || saved == 0 {
		return
	}
	if r.notes.LogIncarnation != r.known.LogIncarnation || r.notes.Recalled == nil {
		r.notes.LogIncarnation = r.known.LogIncarnation
		r.notes.Recalled = map[uint64]uint64{}
	}
	if len(r.notes.Recalled) > len(r.known.Members) {
		maps.DeleteFunc(r.notes.Recalled, func(replica, _ uint64) bool { return !r.known.Votes(replica) })
	}
	// A process that has heard this node's answer to it has faced the recollection. If it is healthy all the same, a higher
	// recollection can only be of a fork that was given up.
	if passed := p.Trust == fence.Trusted && r.echoesSince(&p.Report, p.metAt); passed || saved > r.notes.Recalled[p.Voter] {
		r.notes.Recalled[p.Voter] = saved
	}
}

func (r *Replica) recollectionOf(name string) Recollection {
	member, _ := r.known.Named(name)
	if saved := r.notes.Recalled[member.Replica]; saved != 0 && r.notes.LogIncarnation == r.known.LogIncarnation {
		return Recollection{Replica: member.Replica, Saved: saved}
	}
	return Recollection{}
}

// face compares a peer's recollection with the log. The peer must have heard this process, and so compared the two logs.
// If those have forked already, the majority's must win, and it could not if this node left that majority.
//
// A committed entry never leaves the end of a log, so a disk that has kept its writes always passes.
func (r *Replica) face(from string, recalled Recollection) {
	if recalled.Replica != r.id || recalled.Saved <= r.log.lastIndex() || r.contradicted {
		return
	}
	if r.fence.Trust() == fence.Lost { // which needs no note, and may end when the machine's files are put back
		return
	}
	r.contradicted = true
	r.notes.Finding = Behind
	if r.fence.Trust() >= fence.Voting { // the rollback marker has been defeated, and the operator must hear of that
		r.noteMismatch(from, "the ledger")
	}
	r.Log.Error("this node's disk is older than a peer recalls it; it takes no part until it has caught up",
		"peer", from, "recalled", recalled.Saved, "last", r.log.lastIndex())
	r.fence = fence.New(fence.Doubtful, r.nonce())
	r.writes.marked = min(r.writes.marked, fence.Doubtful)
	r.vouched = false
	r.reportSoon = true
	r.saveChanges()
	r.stepDown()
}

// precedesRecollection is true of a message about an election from a peer whose recollection this process has yet to face.
func (r *Replica) precedesRecollection(from string, m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
		return r.peer(from).answeredAt == never
	}
	return false
}
