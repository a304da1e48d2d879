package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// oracle remembers all that any node ever took for committed.
type oracle struct {
	history    []*pb.Entry
	membership *roster.Membership
	// leaders has the process that led each term.
	leaders map[uint64]uint64
	uploads []upload
	// divergent is set by a script that makes replicas differ on purpose. There is then more than one history.
	divergent bool
}

// upload is a payload with a receipt.
type upload struct{ payload, index uint64 }

func (w *world) checkCommitted(p *process, entries []*pb.Entry) {
	for _, e := range entries {
		if i := int(e.GetIndex()); i <= len(w.history) {
			if first := w.history[i-1]; !w.divergent && (first.GetTerm() != e.GetTerm() || !bytes.Equal(first.GetData(), e.GetData())) {
				w.fail("lost entry", "%s committed entry %d of term %d in place of one of term %d", p.Name, i, e.GetTerm(), first.GetTerm())
			}
			continue
		}
		w.history = append(w.history, e)
		if m := replica.MembershipOf(e); m != nil {
			w.membership = m
			w.logf("    entry %d of term %d: %+v", e.GetIndex(), e.GetTerm(), m.Members)
		} else if _, _, command := replica.CommandOf(e); len(command) == 16 && binary.LittleEndian.Uint64(command[8:]) == w.membership.Epoch {
			w.uploads = append(w.uploads, upload{binary.LittleEndian.Uint64(command), e.GetIndex()})
		}
	}
}

func (w *world) checkProcess(p *process) {
	if _, sound := p.replica.Sound(); sound {
		p.unrecovered = false
	}
	if w.divergent {
		return
	}
	if w.sabotage == "" && p.replica.Mismatches() > 0 {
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

// checkPayloads demands that the sound voters that lack a payload are no majority: or the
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
		if 2*lacking > len(voters) {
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

// upload does what a node does for a site: copies to a majority, then a record with the epoch.
func (p *process) upload() {
	w, m, payload := p.w, p.mark.Membership, p.w.unique()
	var holders []uint64
	var slice roster.Slices
	slice.Add(uint32(payload))
	for _, member := range m.Members {
		if !member.Held().Has(uint32(payload)) {
			continue
		}
		w.send(p.node, w.at(member.Address()), false, func(holder *process) {
			holder.after(holder.syncTime+w.upTo(5*ms), func() {
				holder.store(payload)
				id, sound := holder.replica.Sound()
				w.send(holder.node, p.node, false, func(caller *process) {
					if caller != p || !sound || m.Covers(holders, slice) {
						return
					}
					if holders = append(holders, id); m.Covers(holders, slice) && p.ready() {
						p.replica.Propose(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, payload), m.Epoch))
					}
				})
			})
		})
	}
}

func (p *process) missing(index uint64) (payloads []uint64) {
	held := p.mark.Membership.HeldBy(p.Name)
	for _, u := range p.w.uploads {
		if u.index <= index && held.Has(uint32(u.payload)) && !p.disk.payloads[u.payload] {
			payloads = append(payloads, u.payload)
		}
	}
	return payloads
}

// repair asks one peer, fenced or not, about twice a second.
func (p *process) repair() {
	w := p.w
	if !w.chance(10) {
		return
	}
	p.letGo()
	if missing := p.missing(p.mark.At.Index); len(missing) > 0 {
		w.send(p.node, pick(w, w.members()...), false, func(peer *process) {
			found := slices.DeleteFunc(missing, func(payload uint64) bool { return !peer.disk.payloads[payload] })
			w.send(peer.node, p.node, false, func(caller *process) {
				for _, payload := range found {
					caller.store(payload)
				}
			})
		})
	}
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
