package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lanternway/logitx/internal/ledger/fence"
)

// Times, in ticks.
const (
	// slowWriteTicks make a write slow, if a follower has finished it first.
	slowWriteTicks = 5
	// unfitTicks of being a worse leader than another node would be end in a handover.
	unfitTicks = 20
	// A stall of at least minStallTicks counts against a leader, for at most maxStallTicks: so it takes three to unseat it.
	minStallTicks, maxStallTicks = 4, 8
)

// Stalled says that the process has just missed so many ticks. A leader on a starved machine sends enough
// heartbeats between its stalls to keep the lead, and commits next to nothing.
func (r *Replica) Stalled(ticks int) {
	if ticks >= minStallTicks {
		r.leading.stalled = min(r.leading.stalled+min(ticks, maxStallTicks), 2*unfitTicks)
	}
}

// considerHandover passes the lead on if this node's disk is much slower than another's,
// if it keeps being stopped, if it is still fenced, or if its state is damaged.
func (r *Replica) considerHandover() {
	if l := &r.leading; l.stalled >= unfitTicks {
		if to := r.successor(0); to != raft.None {
			l.stalled = 0
			r.handOver(to, "this node keeps being stopped")
			return
		}
	}
	r.leading.stalled = max(r.leading.stalled-1, 0)
	var to uint64
	why := "this node has not caught up"
	if r.fence.Trust() != fence.Sound || r.behind() {
		to = r.successor(0)
	} else if r.machine.damaged {
		to, why = r.successor(0), "this node's state is damaged"
	} else if w := r.writes.pending; len(w) > 0 && r.now-w[0].since >= slowWriteTicks {
		to, why = r.successor(w[len(w)/2].last), "this node's disk is slow"
	}
	if l := &r.leading; to == raft.None {
		l.unfit = max(l.unfit-1, 0)
	} else if l.unfit += 2; l.unfit >= 2*unfitTicks {
		l.unfit = 0
		r.handOver(to, why)
	}
}

// successor is the sound voter with the longest durable log, if that reaches index.
func (r *Replica) successor(index uint64) uint64 {
	var best uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == r.id || p.IsLearner || p.Match < index || p.State != tracker.StateReplicate {
			return
		}
		if report, ok := r.recent(r.nameOf(id)); ok && report.Ready && !report.StateDamaged {
			best, index = id, p.Match
		}
	})
	return best
}

func (r *Replica) handOver(to uint64, why string) {
	if to != raft.None && r.raft.BasicStatus().LeadTransferee == raft.None {
		r.Log.Info("handing over the lead", "to", r.nameOf(to), "why", why)
		r.raft.TransferLeader(to)
	}
}
