package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// contact is the evidence that this node can get answers. It tells when to refuse
// instead of waiting, and when space may be freed: no answer's correctness depends on it.
type contact struct {
	// at is the last tick from which a word of this node's reached a serving leader and came back.
	at int64
	// missed counts the ticks that the host has skipped since at last rose.
	missed int64
	// target is an index that the leader had settled at targetAt, until the machine reaches it; then 0.
	target   uint64
	targetAt int64
	// caughtUp says whether the machine has reached a target since contact was last lost.
	caughtUp bool
	// firstCommit is the commit index of the first serving leader that was heard since the machine was loaded or reset.
	firstCommit uint64
}

// FirstCommit is 0 until a serving leader has been heard, which may be this node. It is then an index that
// covers whatever this node applied before it started or its machine was reset, even if its log has lost that.
func (r *Replica) FirstCommit() uint64 { return r.contact.firstCommit }

// established says whether this node leads and has committed an entry of its own term.
// Before that its commit index may be behind, which Raft overlooks for a sole voter's reads.
func (r *Replica) established() bool {
	return r.leads() && r.log.at(r.log.commit).Term == r.term()
}

// quorumAt is the last tick by which a majority had answered this leader.
func (r *Replica) quorumAt() int64 {
	at := int64(never)
	for _, pivot := range r.membership.Members {
		since := r.ackedAt(pivot.Name)
		if since > at && r.membership.IsQuorum(func(member *roster.Member) bool { return r.ackedAt(member.Name) >= since }) {
			at = since
		}
	}
	return at
}

func (r *Replica) ackedAt(name string) int64 {
	if name == r.Self.Name {
		return r.now
	}
	return r.peer(name).ackedAt
}

func (r *Replica) serves() bool {
	progresses := r.now-r.leading.progressAt < stallTicks && r.now-r.settling.progressAt < unsettledTicks
	return r.established() && r.now-r.quorumAt() < quorumTicks && progresses
}

func (r *Replica) noteContact(report *Report, settled uint64) {
	if report.Serves && r.echoesThisProcess(report) {
		r.touch(int64(report.Echo-r.process), settled, report.Commit.Index)
	}
}

func (r *Replica) tickContact() {
	r.drain()
	if r.serves() {
		r.touch(r.quorumAt(), r.settling.Settled, r.log.commit)
	}
	if !r.inContact() {
		r.contact.caughtUp, r.contact.target = false, 0
	}
	r.checkHealthy()
}

func (r *Replica) touch(at int64, settled, commit uint64) {
	r.askingOutsiders = false // this side serves already, so waiting would only leave it without a leader
	c := &r.contact
	c.firstCommit = cmp.Or(c.firstCommit, commit)
	if at > c.at {
		c.at, c.missed = at, 0
	}
	if c.target == 0 {
		c.target, c.targetAt = settled, r.now
		r.noteCaughtUp()
	}
}

func (r *Replica) noteCaughtUp() {
	if c := &r.contact; c.target != 0 && r.machine.applied >= c.target {
		c.target, c.caughtUp = 0, r.now-c.targetAt < lagTicks
	}
}

// inContact waits a little longer for a leader that has been elected since the last contact. A majority has then written,
// and the first commit is near. Refusing would have every upload that waits for it sent and saved again.
func (r *Replica) inContact() bool {
	silence := r.now - r.contact.at
	elected := r.election.leader != raft.None && r.election.electedAt > r.contact.at
	return (silence < noContactTicks || elected) && silence+r.contact.missed < overdueTicks
}

// forgiveMissedTicks is for a node that has just learnt of a new leader, and so has not been cut off until now.
// Among starved nodes a failover uses up the time by the clock, and they would refuse just before the first commit.
func (r *Replica) forgiveMissedTicks() {
	if r.inContact() {
		r.contact.missed = 0
	}
}

func (r *Replica) behind() bool {
	c := &r.contact
	unsettled := r.settling.Settled < r.settling.replayed
	return r.machine.replacing || unsettled || !c.caughtUp || c.target != 0 && r.now-c.targetAt >= lagTicks
}
