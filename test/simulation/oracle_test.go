package simulation

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// oracle remembers all that any node ever took for committed.
type oracle struct {
	incarnation []*pb.Entry
	membership  *roster.Membership
	// leaders has the process that led each term.
	leaders map[uint64]uint64
	// uploads has the payloads that have receipts, less those that have been declared lost.
	uploads []upload
	// divergent is set by a script that makes replicas differ on purpose. There is then more than one history.
	divergent bool
	state     *exchange.State
	// rotten has the payloads of which a run has damaged more copies than a cluster need survive, and
	// resent those that a site has sent again without an answer so far.
	rotten, resent map[uint64]bool
	// broughtBack has the payloads of which a backup that was put back had a copy after they had rotted.
	broughtBack  map[uint64]bool
	declaredLost int
}

// upload is a payload with a receipt.
type upload struct{ payload, index uint64 }

func (w *world) checkCommitted(p *process, entries []*pb.Entry) {
	for _, e := range entries {
		if i := int(e.GetIndex()); i <= len(w.incarnation) {
			if first := w.incarnation[i-1]; !w.divergent && (first.GetTerm() != e.GetTerm() || !bytes.Equal(first.GetData(), e.GetData())) {
				w.fail("lost entry", "%s committed entry %d of term %d in place of one of term %d", p.Name, i, e.GetTerm(), first.GetTerm())
			}
			continue
		}
		w.incarnation = append(w.incarnation, e)
		if m := replica.MembershipOf(e); m != nil {
			w.membership = m
			w.logf("    entry %d of term %d: %+v", e.GetIndex(), e.GetTerm(), m.Members)
		} else {
			w.noteCommand(e)
		}
	}
}

func (w *world) noteCommand(e *pb.Entry) {
	c, outcome := w.applyEntry(w.state, e, w.membership)
	if c.Record != nil && outcome.Verdicts != nil {
		delete(w.resent, c.Record.Uploads[0].Revision)
	}
	for _, use := range w.state.TakeUses().All() {
		number := numberOf(use.Digest)
		if use.UntilMs == 0 {
			w.uploads = append(w.uploads, upload{number, e.GetIndex()})
			continue
		}
		// The clock stands still, so only a declaration of loss ends a use.
		w.logf("    entry %d declares payload %d lost", e.GetIndex(), number)
		w.declaredLost++
		w.uploads = slices.DeleteFunc(w.uploads, func(u upload) bool { return u.payload == number })
		w.checkLoss(number)
	}
}

// checkLoss demands that a payload which is declared lost is on no member's disk. Copies from a site whose
// record has not been committed do not count: the site has had no answer, and will be told of the loss.
// Nor do those that a backup has brought back, which can happen at any moment after the last answer.
func (w *world) checkLoss(number uint64) {
	if !w.rotten[number] {
		w.fail("false loss", "payload %d is declared lost, though no more than a minority of disks was", number)
	}
	for _, n := range w.members() {
		if n.disk.payloads[number] && !w.resent[number] && !w.broughtBack[number] {
			w.fail("false loss", "payload %d is declared lost, and %s has it", number, n.Name)
		}
	}
}

// checkInSync demands that a node which comes to be in sync holds all that was recorded before it started.
// With zones its share may have changed since, which checkZones follows.
func (w *world) checkInSync(p *process) {
	for _, u := range w.uploads {
		if u.index <= p.mustHold && !p.disk.payloads[u.payload] && !w.rotten[u.payload] && !w.membership.Zoned() {
			w.fail("lost payload", "%s is in sync without the payload of entry %d", p.Name, u.index)
		}
	}
	p.mustHold = 0
}

func (w *world) checkProcess(p *process) {
	if _, healthy := p.replica.Healthy(); healthy {
		p.unrecovered = false
		if p.mustHold > 0 {
			w.checkInSync(p)
		}
	}
	w.logIncarnations.checkProcess(p)
	if w.divergent {
		return
	}
	if w.sabotage == "" && !p.markerRestored && p.replica.Mismatches() > 0 {
		w.fail("false alarm", "%s takes a peer's log or state to differ from its own", p.Name)
	}
	if !p.replica.Leads() {
		return
	}
	term := p.replica.Status().Term
	if other, ok := w.leaders[term]; ok && other != p.replica.Process() {
		w.fail("two leaders", "%s leads term %d, as another process has", p.Name, term)
	}
	if p.disk.log.Term < term && w.sabotage != noSync {
		w.fail("two leaders", "%s leads term %d, which a crash would make it forget", p.Name, term)
	}
	w.leaders[term] = p.replica.Process()
}

// checkPayloads demands that the healthy voters that lack a payload are no majority: or the
// loss of a minority more, which the operator is then entitled to, could take its last copy.
func (w *world) checkPayloads() {
	if w.membership.Zoned() {
		w.checkZones()
		return
	}
	voters := w.voters()
	for _, u := range w.uploads {
		lacking := 0
		for _, n := range voters {
			if !n.unrecovered && !n.disk.payloads[u.payload] {
				lacking++
			}
		}
		if 2*lacking > len(voters) && !w.rotten[u.payload] {
			w.fail("lost payload", "%d of %d sound voters lack the payload of entry %d", lacking, len(voters), u.index)
		}
	}
}

func (w *world) members() (nodes []*node) {
	for _, member := range w.membership.Members {
		nodes = append(nodes, w.at(member.Address()))
	}
	return nodes
}

func (w *world) voters() []*node {
	return slices.DeleteFunc(w.members(), func(n *node) bool {
		member, _ := w.membership.Named(n.Name)
		return !member.Voter
	})
}

// load has each node that answers take an upload and a read at about this interval, in ms.
func (w *world) load(interval int) {
	for _, n := range w.nodes {
		if p := n.process; n.ready() && w.rand.IntN(interval) < 10 {
			p.do(p.upload)
			p.do(p.read)
		}
	}
	w.after(10*ms, func() { w.load(interval) })
}
