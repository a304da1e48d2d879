package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/fence"
)

// With zones most nodes have no vote. No commit waits for such a learner, and it can use an entry only once that is settled.
// So its leader sends it fewer and larger appends, and it syncs its log seldom.
//
// Both are only delays. To Raft and to the fence, the first is a slow link and the second a slow disk: a learner still
// acknowledges nothing, and reports no payloads as whole, before the entries are on its disk and in its rollback marker.

// deferredTicks is how long a learner's entries may wait for their sync. It is well below hungTicks.
const deferredTicks = hungTicks / 4

func (r *Replica) isZonesLearner(replica uint64) bool {
	member, _ := r.membership.Replica(replica)
	return member.Zone != "" && !member.Voter && !member.Heir
}

// gatheredAppend is the appends for a learner that have been joined, and have yet to go.
type gatheredAppend struct {
	*pb.Message
	bytes int
	// settled is how far the log was settled when the first of them was made.
	settled uint64
}

func lastIndexOf(app *pb.Message) uint64 { return app.GetIndex() + uint64(len(app.GetEntries())) }

// gather keeps an append for a learner until the next entries are settled, or until the next tick.
func (r *Replica) gather(to string, m *pb.Message) {
	g, bytes := &r.peer(to).gathered, 0
	for _, e := range m.GetEntries() {
		bytes += entryBytes(e)
	}
	follows := g.Message != nil && g.GetTo() == m.GetTo() && g.GetTerm() == m.GetTerm() && lastIndexOf(g.Message) == m.GetIndex()
	if follows && g.bytes+bytes <= maxAppendBytes {
		g.Entries = append(g.Entries, m.GetEntries()...)
		g.Commit = m.Commit
		g.bytes += bytes
		return
	}
	r.sendGathered(g)
	m.Entries = slices.Clip(m.Entries) // they share their memory with the log
	*g = gatheredAppend{Message: m, bytes: bytes, settled: r.settling.Settled}
}

// releaseGathered sends the appends that their learners can use by now or, at a tick, all of them.
func (r *Replica) releaseGathered(all bool) {
	for i := range r.known.Members {
		p := r.peers[r.known.Members[i].Name]
		if p == nil || p.gathered.Message == nil {
			continue
		}
		if g, settled := &p.gathered, r.settling.Settled; all || settled > g.settled || settled >= lastIndexOf(g.Message) {
			r.sendGathered(g)
		}
	}
}

func (r *Replica) sendGathered(g *gatheredAppend) {
	if g.Message != nil && g.GetTerm() == r.term() && r.Leads() {
		r.sendToLearner(g.Message, g.bytes)
	}
	*g = gatheredAppend{}
}

// mayDefer says whether a write only adds commands to the log of a healthy learner. Whatever the fence, an election or a
// change of the membership may be waiting for is synced at once, and takes the deferred writes with it.
func (r *Replica) mayDefer(w Write) bool {
	before := r.writes.latest
	before.State.Commit = w.State.Commit
	isMembership := func(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal }
	return r.isZonesLearner(r.id) && !r.stopping && w.Trust == fence.Trusted && before.Trust == w.Trust && before.State == w.State &&
		!w.Replace && len(w.Entries) > 0 && !slices.ContainsFunc(w.Entries, isMembership)
}

// releaseWrites gives the host all the writes that it has not had.
func (r *Replica) releaseWrites() {
	r.out.Writes = append(r.out.Writes, r.writes.deferred...)
	r.writes.deferred = nil
}

func (r *Replica) tickLearners() {
	r.releaseGathered(true)
	if q := &r.writes; len(q.deferred) > 0 && r.now-q.pending[len(q.pending)-len(q.deferred)].queuedAt >= deferredTicks {
		r.releaseWrites()
	}
}
