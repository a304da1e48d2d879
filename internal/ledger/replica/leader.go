package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// leading is what a leader keeps for one term.
type leading struct {
	since int64
	// progressAt is when it last committed, or had nothing to commit.
	progressAt int64
	// fittestAt is when no other voter was last fitter.
	fittestAt int64
	// leavingUntil is renewed at each tick while this node's vote is to move to another.
	leavingUntil int64
	// offeredAt is when it last began a handover, or 0.
	offeredAt int64
	// missedSinceOffer counts the ticks that the host has skipped since then.
	missedSinceOffer int64
	// beating is set while the heartbeats that time calls for go out.
	beating      bool
	reassignment reassignment
}

func (r *Replica) tickLeader() {
	// Raft looks only once a timeout, so that a deaf leader could hold its followers for two.
	if r.now-max(r.quorumAt(), r.leading.since) >= quorumTicks {
		r.Log.Warn("giving up the lead: a majority does not answer")
		r.stepDown()
		return
	}
	if r.yieldIfOutdone() {
		return
	}
	r.leading.beating = true
	r.raft.Tick()
	r.drain()
	r.leading.beating = false
	if r.log.commit == r.log.lastIndex() {
		r.leading.progressAt = r.now
	}
	if !r.established() || len(r.pendingMemberships()) > 0 {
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
