package replica

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"
)

// leading is what a leader keeps for one term.
type leading struct {
	since int64
	// establishedAt is when it first committed, or 0.
	establishedAt int64
	// progressAt is when it last committed, or had nothing to commit.
	progressAt int64
	// lostLinksTicks counts the ticks since progressAt in which a follower heard a majority of other voters and this node did not.
	lostLinksTicks int64
	// leftOutTicks counts those in which this node heard such a majority, with some voter silent or fenced.
	leftOutTicks int64
	// unfit rises while a handover is called for, and falls while not.
	unfit int
	// offeredAt is when it last offered the lead because it was slow, or 0.
	offeredAt int64
	// missedSinceOffer counts the ticks that the host has skipped since then.
	missedSinceOffer int64
	// beating is set while the heartbeats that time calls for go out.
	beating bool
}

func (r *Replica) tickLeader() {
	// Raft looks only once a timeout, so that a deaf leader could hold its followers for two.
	if r.now-max(r.quorumAt(), r.leading.since) >= quorumTicks {
		r.Log.Warn("giving up the lead: a majority does not answer")
		r.stepDown()
		return
	}
	r.tickVotersLeftOut()
	if why := r.whyStepDown(); why != "" {
		r.Log.Warn("giving up the lead: " + why)
		r.restUntil = r.now + restTicks
		r.stepDown()
		return
	}
	r.leading.beating = true
	r.raft.Tick()
	r.drain()
	r.leading.beating = false
	if r.log.commit == r.log.lastIndex() {
		r.leading.progressAt = r.now
	}
	r.offerLeadIfSlow()
	if !r.established() {
		return
	}
	r.leading.establishedAt = cmp.Or(r.leading.establishedAt, r.now)
	r.considerHandover()
	if len(r.pendingMemberships()) > 0 {
		return
	}
	// The old voter has handed everything over, and any quorum with it is one without it. So its dismissal waits for nothing else.
	if from, _, moving := r.membership.MovingVote(); moving {
		if r.quorumStays(r.membership) {
			r.proposeMembership(encodeEndOfMove(r.membership.Dismiss(from)))
		}
	} else if next := r.nextMembership(); next != nil && (next.HasVotersOf(r.membership) || r.quorumStays(r.membership) && r.quorumStays(next)) {
		r.proposeMembership(encodeMembership(next))
	}
}

func (r *Replica) proposeMembership(encoded []byte) {
	r.step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.id), Entries: []*pb.Entry{{Type: pb.EntryConfChangeV2.Enum(), Data: encoded}}})
}

func (r *Replica) stepDown() {
	r.startRaft()
	r.noteLeader()
}
