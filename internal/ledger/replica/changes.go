package replica

import (
	"errors"
	"fmt"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Request is a change of membership on its way to the leader.
type Request struct {
	ID uint64
	// Commit is how far the ledger had come when the operator asked. No disk is given up for this request until
	// those that stay have shown that they hold every payload up to there.
	Commit uint64
	roster.Change
}

// Refusal is a leader's reason not to make a change.
type Refusal struct {
	ID  uint64
	Why string
}

// request is the one change that this node is asking for.
type request struct {
	open    *Request
	refused error
}

func (q *request) hear(refusal *Refusal) {
	if refusal != nil && q.open != nil && refusal.ID == q.open.ID {
		*q = request{refused: errors.New(refusal.Why)}
	}
}

// Ask has the node ask for a change, in place of any other, until it is done or refused. nil withdraws it.
func (r *Replica) Ask(change *roster.Change) {
	r.request, r.reportSoon, r.peer(r.Self.Name).askedAt = request{}, true, r.now
	if change != nil {
		r.request.open = &Request{ID: r.nonce(), Commit: r.log.commit, Change: *change}
	}
}

// Answer says whether the change asked for is committed, or why the leader refused it.
func (r *Replica) Answer() (done bool, refusal error) {
	return r.request.open != nil && r.request.open.Done(r.known), r.request.refused
}

// nextMembership is the one step that the nodes' reports call for, or nil.
func (r *Replica) nextMembership() *roster.Membership {
	m, tickets := r.membership, map[string]uint64{}
	var next *roster.Membership
	for _, member := range m.Members {
		report, ok := r.recent(member.Name)
		switch {
		case !ok:
		case report.Ticket != 0 && report.Ticket != member.Ticket:
			tickets[member.Name] = report.Ticket
		case next != nil:
		case !member.Voter && m.MayVote(member) && !r.mustFirstName(member) && r.isReadyToVote(member, report):
			next = r.promote(member)
		// A request from a node that has missed a change may have been overtaken by it.
		case report.Request != nil && report.Epoch == m.Epoch && report.Request.Round == m.Round && !report.Request.Done(m):
			var err error
			if next, err = r.grant(report.Request, r.peer(member.Name).askedAt); err != nil {
				r.peer(member.Name).refusal = &Refusal{ID: report.Request.ID, Why: err.Error()}
				r.request.hear(r.peer(member.Name).refusal)
			}
		}
	}
	if len(tickets) > 0 {
		return m.Readmit(tickets)
	}
	if next == nil && m.Zoned() {
		return r.nextMove()
	}
	return next
}

// isReadyToVote is false of a member whose snapshot took so long that it needs another, since commits might wait for that one.
func (r *Replica) isReadyToVote(member roster.Member, report Report) bool {
	return report.Last.Index >= r.log.base.Index && (r.current(member) || r.hasAllWithinReach(report) || r.mayInherit(member, report))
}

// promote returns the membership in which a member votes, unless it is to have this leader's own vote. That waits for another leader.
func (r *Replica) promote(member roster.Member) *roster.Membership {
	next := r.membership.Promote(member.Name)
	if from, _, _ := next.MovingVote(); from.Replica == r.id {
		r.leading.leavingUntil = r.now + beatTicks
		return nil
	}
	return next
}

// reassignment is what the host wants to be due to each member, if the epoch is still the one that it has looked at.
type reassignment struct {
	epoch uint64
	due   map[string]roster.Partitions
}

// Reassign has a leader begin to move partitions within their zones. It is dropped if the membership or the lead changes first.
func (r *Replica) Reassign(epoch uint64, due map[string]roster.Partitions) {
	if r.leads() {
		r.leading.reassignment = reassignment{epoch, due}
	}
}

// nextMove carries on what a reassignment, or adding a machine to a zone or removing one, has begun.
func (r *Replica) nextMove() *roster.Membership {
	m := r.membership
	for _, member := range m.Members {
		if next := m.Dismiss(member); next != nil {
			if next, _ = r.allow(next, member.Name, r.now-quorumTicks, m.At.Index); next != nil {
				return next
			}
		}
	}
	if wanted := r.leading.reassignment; wanted.epoch == m.Epoch {
		if next := m.Reassign(wanted.due); next != nil {
			return next
		}
	}
	return m.Move(r.current)
}

// current says whether a member is healthy, and has every payload from before the last change.
func (r *Replica) current(member roster.Member) bool {
	return r.holdsAllUpTo(member, r.membership.At.Index)
}

// holdsAllUpTo says whether a member is healthy, and missed no payload of the entries up to index once it had applied them.
func (r *Replica) holdsAllUpTo(member roster.Member, index uint64) bool {
	report, ok := r.recent(member.Name)
	return ok && report.Trust == fence.Trusted && report.Whole >= index
}

// hasAllWithinReach is current, for a member that misses only what no member can give. That will do for a vote, which takes
// no copy away. With zones it will not, since the zone's old voter goes as soon as the new one votes.
func (r *Replica) hasAllWithinReach(report Report) bool {
	return !r.membership.Zoned() && report.Trust == fence.Trusted && report.WithinReach >= r.membership.At.Index
}

// mayInherit says whether the heir of a zone's voter has the log. Its vote says nothing of payloads, so the
// cluster need not be a voter short for as long as those take.
func (r *Replica) mayInherit(member roster.Member, report Report) bool {
	return member.Heir && member.Zone != "" && report.Trust == fence.Voting &&
		report.Ticket == member.Ticket && report.Commit.Index >= r.membership.At.Index
}

// grant returns the membership after a change, or neither that nor an error if it has to wait.
func (r *Replica) grant(request *Request, askedAt int64) (*roster.Membership, error) {
	next, err := request.Apply(r.membership)
	if err != nil {
		return nil, err
	}
	return r.allow(next, request.Node.Name, askedAt, max(request.Commit, r.membership.At.Index))
}

// allow is grant for a membership in which the named node may have lost its seat or its disk.
// A majority of those that stay must have answered since the tick askedAt, and hold the payloads up to index.
func (r *Replica) allow(next *roster.Membership, name string, askedAt int64, index uint64) (*roster.Membership, error) {
	var givenUp roster.Partitions
	was, listed := r.membership.Named(name)
	_, stays := next.Replica(was.Replica)
	// Even a node without a vote may have the last copy of a payload, unless an override has given its disk up already.
	if listed && !stays && (was.Zone != "" || !was.WrittenOff) {
		givenUp = was.Held()
	}
	if len(next.Voters()) == len(r.membership.Voters()) && next.Seats() == r.membership.Seats() && givenUp.IsZero() {
		return next, nil
	}
	enough := func(replicas []uint64) bool { return next.IsMajority(replicas) && next.Covers(replicas, givenUp) }
	var healthy, current []uint64
	// What was heard under a name speaks for the machine that has it now, not for one that is to replace it.
	for _, member := range r.membership.Members {
		if report, ok := r.recent(member.Name); ok && report.Trust == fence.Trusted {
			healthy = append(healthy, member.Replica)
		}
		// A node that died just before the request still looks well.
		if r.holdsAllUpTo(member, index) && r.ackedAt(member.Name) > askedAt {
			current = append(current, member.Replica)
		}
	}
	switch {
	case !enough(healthy) && r.now-r.leading.since > quorumTicks:
		return nil, fmt.Errorf("without %s, too few of the nodes would be sound and within reach", name)
	case !enough(current): // the disk that is to go may have the last copy of a payload
		return nil, nil
	case !next.Votes(r.id):
		r.leading.leavingUntil = r.now + beatTicks
		return nil, nil
	}
	return next, nil
}
