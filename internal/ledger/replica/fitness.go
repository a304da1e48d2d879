package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

// One rule moves the lead from a node that a majority still answers: the leader yields to a voter that is fitter.
// The rule only ever starts one of Raft's elections, so a wrong fitness can cost time, but no answer.

// fitness is what a voter could do as the leader. Earlier fields count for more. While every link works, all voters
// have the same commits and readmits, so disks that are all slow never move the lead.
type fitness struct {
	// commits says that it reaches a majority of voters that can write and would follow it.
	commits bool
	// stays says that it is not about to stop, or to lose its vote.
	stays bool
	// whole says that it has caught up, and can give a snapshot.
	whole bool
	// willing says that it is not slow, can write its log, and has not just given up the lead.
	willing bool
	// readmits counts the fenced members that it reaches.
	readmits int
}

func (f fitness) compare(other fitness) int {
	rank := func(f fitness) (rank int) {
		for _, has := range []bool{f.commits, f.stays, f.whole, f.willing} {
			rank *= 2
			if has {
				rank++
			}
		}
		return rank
	}
	return cmp.Or(cmp.Compare(rank(f), rank(other)), cmp.Compare(f.readmits, other.readmits))
}

// FitnessReport is the part of a Report that decides who leads. A sender that leaves it out has nothing against it.
type FitnessReport struct {
	// CannotCommit and ReachesFenced are what the sender could do as the leader of a new term.
	CannotCommit  bool `json:",omitzero"`
	ReachesFenced int  `json:",omitzero"`
	// Stopping says that the sender has been asked to stop.
	Stopping bool `json:",omitzero"`
	// Reluctant says that the sender would rather not lead.
	Reluctant bool `json:",omitzero"`
	// StateDamaged says that the sender cannot give a snapshot.
	StateDamaged bool `json:",omitzero"`
	// Hung says that the sender's log takes no writes.
	Hung bool `json:",omitzero"`
	// FollowsFrom is the lowest term whose leader a fenced sender may follow, or 0 if it may follow none.
	FollowsFrom uint64 `json:",omitzero"`
	// SparesLeader says that the voters which the sender hears could elect one of themselves without its leader.
	SparesLeader bool `json:",omitzero"`
}

// newTerm stands for any term that has yet to begin.
const newTerm = math.MaxUint64

func (r *Replica) fitnessReport() FitnessReport {
	f := r.fitness(newTerm)
	return FitnessReport{
		CannotCommit:  !f.commits,
		ReachesFenced: f.readmits,
		Stopping:      r.stopping,
		Reluctant:     r.reluctant(),
		StateDamaged:  r.machine.damaged,
		Hung:          r.hung(),
		FollowsFrom:   r.fence.FollowsFrom(),
		SparesLeader:  r.SparesLeader(),
	}
}

func (report *Report) fitness() fitness {
	return fitness{
		commits:  !report.CannotCommit,
		stays:    !report.Stopping,
		whole:    report.Ready && !report.StateDamaged,
		willing:  !report.Reluctant,
		readmits: report.ReachesFenced,
	}
}

// fitness is this node's own, as the leader of a term.
func (r *Replica) fitness(term uint64) fitness {
	caughtUp := r.fence.Trust() == fence.Trusted && !r.behind()
	f := fitness{
		stays: !r.stopping && r.now >= r.leading.leavingUntil,
		// No leader can catch up before its first commit.
		whole:   !r.established() || caughtUp && !r.machine.damaged,
		willing: !r.slow && !r.unwritable,
	}
	f.commits = r.membership.IsQuorum(func(member *roster.Member) bool {
		if member.Name == r.Self.Name {
			return !r.hung()
		}
		p := r.peer(member.Name)
		follows := p.Trust >= fence.Voting || p.FollowsFrom != 0 && p.FollowsFrom <= term
		return follows && !p.Hung && r.reaches(p)
	})
	for _, member := range r.membership.Members {
		if p := r.peers[member.Name]; p != nil && p.Trust < fence.Voting && r.reaches(p) {
			f.readmits++
		}
	}
	return f
}

func (r *Replica) hung() bool {
	return len(r.writes.pending) > 0 && r.now-r.writes.pending[0].queuedAt >= hungTicks
}

// reaches says whether messages get to a peer and back, including the entries and the snapshot that it needs.
func (r *Replica) reaches(p *peer) bool {
	answers := r.now-p.heardAt < quorumTicks && r.now-p.echoedAt < 2*quorumTicks
	snapshotsFail := p.snapshotsFailSince != 0 && r.now-p.snapshotsFailSince >= undeliveredTicks
	return answers && !snapshotsFail && !r.losesEntries(p)
}

// losesEntries tells a leader whose entries are lost on the way to a peer from one that waits for the peer's disk,
// as any other leader would. A follower reports the end of its log before it has synced it.
func (r *Replica) losesEntries(p *peer) bool {
	stuckTicks := r.now - max(r.leading.progressAt, p.grewAt)
	if stuckTicks < undeliveredTicks || !r.Leads() || p.Trust < fence.Voting || p.takesSnapshot {
		return false
	}
	hasUncommitted := p.Last.Term == r.term() && p.Last.Index > r.log.commit
	// A follower shows no progress until all of a large entry has arrived, and that entry would hold up the next leader too.
	return !hasUncommitted && stuckTicks >= r.transferTicks(r.log.uncommitted()...)
}

// transferTicks is the extra time for the largest of some entries to reach every member. It is 0 for any that fits an append.
func (r *Replica) transferTicks(entries ...*pb.Entry) int64 {
	const bytesPerTick = int(timing.LeastBytesPerS * TickInterval / time.Second)
	largest := 0
	for _, e := range entries {
		largest = max(largest, entryBytes(e))
	}
	if largest <= maxAppendBytes {
		return 0
	}
	return int64(largest * len(r.membership.Members) / bytesPerTick)
}

// SnapshotMoves reports, while a snapshot is on its way, whether it has lately moved at timing.LeastBytesPerS.
// One that only crawls counts as failing, since this node's link may be at fault.
func (r *Replica) SnapshotMoves(o Offer, wellEnough bool) {
	p := r.peer(o.Address.Name)
	if wellEnough {
		p.snapshotsFailSince = 0
	} else {
		p.snapshotsFailSince = cmp.Or(p.snapshotsFailSince, r.now)
	}
}

// hearFitness takes a report before it replaces the peer's last.
func (r *Replica) hearFitness(p *peer, report *Report) {
	if report.Last != p.Last || report.Process != p.Process || r.now-p.heardAt >= quorumTicks {
		p.grewAt = r.now
	}
	// Failed snapshots are remembered beyond this node's term. The fault may be the receiver's, and then each voter tries only once.
	if report.Process != p.Process || report.Commit.Index >= r.log.base.Index {
		p.snapshotsFailSince = 0
	}
}

// SetSlow gives the verdict of package health on this node.
func (r *Replica) SetSlow(slow bool) {
	r.slow = slow
	r.yieldAtOnce()
}

// SetUnwritable says whether the system refuses to write the log, as on a full disk. Such a leader could commit through
// the others, but all that it cannot save would pile up in its memory.
func (r *Replica) SetUnwritable(unwritable bool) {
	r.unwritable = unwritable
	r.yieldAtOnce()
}

// Stop says that the process is about to end. The node hands over the lead, and stands for election only if no other can.
// It also saves its machine, so that the next process has little of the log to apply again.
func (r *Replica) Stop() {
	r.stopping = true
	r.out.Checkpoint = true
	r.reportSoon = true
	r.yieldAtOnce()
}

// HandsOver says whether this node leads, and a fitter one could take over.
func (r *Replica) HandsOver() bool {
	return r.frozen == 0 && r.leads() && r.fittestVoter(r.fitness(r.term())) != raft.None
}

// yieldAtOnce does not wait for the next tick, which a node that is short of processor time would get late.
func (r *Replica) yieldAtOnce() {
	r.drain()
	if r.frozen == 0 && r.leads() {
		r.yieldIfOutdone()
	}
}

// yieldIfOutdone moves the lead to a fitter voter, which may be this one in a new term. It says whether this node has stepped down.
func (r *Replica) yieldIfOutdone() bool {
	l := &r.leading
	own := r.fitness(r.term())
	successor := r.fittestVoter(own)
	// After a roll call, a fenced voter follows only a later term.
	needsNewTerm := !own.commits && !r.hung() && r.fitness(newTerm).commits
	if successor == raft.None && !needsNewTerm {
		l.fittestAt = r.now
		return false
	}
	// A node's own verdict is neither stale nor passing.
	if r.now-l.fittestAt < outdoneTicks && own.stays && own.willing {
		return false
	}
	if successor == raft.None {
		r.Log.Warn("giving up the lead: only a new term can commit")
		r.stepDown()
		r.awaitLeader(beatTicks)
		return true
	}

	to := r.peer(r.nameOf(successor))
	why := own.shortfall(to.fitness())
	// A handover holds proposals up. So while they are being committed, one that has failed is tried again only after a backoff.
	if l.offeredAt == 0 || r.now-l.offeredAt >= backoffTicks || l.offeredAt <= l.fittestAt && !own.commits {
		l.offeredAt = r.now
		l.missedSinceOffer = 0
		r.reluctantUntil = r.now + backoffTicks
		r.Log.Info("handing over the lead", "to", r.nameOf(successor), "why", why)
		r.raft.TransferLeader(successor)
	}
	failed := !r.reaches(to) || r.now-l.offeredAt+l.missedSinceOffer >= handoverTicks
	holdsUpReceipts := !own.commits || !own.stays || !own.willing
	if !failed || !holdsUpReceipts || !r.othersCanLead() {
		return false
	}
	r.Log.Warn("giving up the lead: " + why)
	r.reluctantUntil = r.now + backoffTicks
	r.stepDown()
	return true
}

// shortfall says, for the log, what a fitter voter has that this one lacks.
func (f fitness) shortfall(fitter fitness) string {
	switch {
	case f.commits != fitter.commits:
		return "this node's entries do not reach a majority that can write"
	case f.stays != fitter.stays:
		return "this node is to stop or leave"
	case f.whole != fitter.whole:
		return "this node has not caught up, or its state is damaged"
	case f.willing != fitter.willing:
		return "this node is slow, or cannot write its log"
	}
	return "this node's messages or snapshots do not reach a node that has to catch up"
}

// fittestVoter returns the fittest of the voters that could commit and outdo this leader, or raft.None.
// Among equals it takes the one with the longest durable log.
func (r *Replica) fittestVoter(own fitness) (fittest uint64) {
	best, longest := own, uint64(math.MaxUint64)
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == r.id || !r.membership.Votes(id) {
			return
		}
		p := r.peer(r.nameOf(id))
		if r.now-p.heardAt >= quorumTicks || p.hungUp || p.Trust < fence.Voting || p.Hung || p.CannotCommit {
			return
		}
		if !r.reaches(p) && !r.othersCanLead() { // it could lead only over the same bad link
			return
		}
		if f := p.fitness(); cmp.Or(f.compare(best), cmp.Compare(progress.Match, longest)) > 0 {
			fittest, best, longest = id, f, progress.Match
		}
	})
	return fittest
}

// reluctant is true of a node that would rather not lead. It still does if no other can.
func (r *Replica) reluctant() bool {
	return r.slow || r.unwritable || r.stopping || r.now < r.reluctantUntil
}

// othersCanLead says whether the other voters could elect one of themselves. They cannot count on this node's vote, since
// its log may be the longest. A leader on a bad link does not hear them all, so it takes a follower's word too.
func (r *Replica) othersCanLead() bool {
	return slices.ContainsFunc(r.membership.Voters(), func(name string) bool {
		report, ok := r.recent(name)
		return ok && report.SparesLeader
	})
}

// othersWouldLead also requires one of them that is not reluctant.
func (r *Replica) othersWouldLead() bool {
	return r.othersCanLead() && slices.ContainsFunc(r.membership.Voters(), func(name string) bool {
		report, ok := r.recent(name)
		return ok && name != r.Self.Name && report.Trust >= fence.Voting && !report.Reluctant
	})
}

// SparesLeader says whether the voters that this node hears could elect one of themselves without their leader.
func (r *Replica) SparesLeader() bool {
	voters := r.membership.Voters()
	able := 0
	for _, name := range voters {
		report := Report{Trust: r.fence.Trust(), Ticket: r.fence.Ticket(), Leads: r.leads()}
		heard := true
		if name != r.Self.Name {
			report, heard = r.recent(name)
		}
		// A node that has been readmitted votes while it catches up.
		member, _ := r.known.Named(name)
		readmitted := report.Ticket != 0 && member.Ticket == report.Ticket
		if heard && !report.Leads && (report.Trust >= fence.Voting || readmitted) {
			able++
		}
	}
	return 2*able > len(voters)
}
