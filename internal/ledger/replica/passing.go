package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// When thousands of sites are scored at once, a leader cannot send all of the log to fourteen nodes. So once a zone's
// learner has had DirectBytes in a tick, the entries of its further appends come from the voter of its own zone:
//
//  1. The leader sends the append with an Outline in place of its entries, both to the learner and to that voter.
//  2. The voter sends the learner those entries from its own log.
//  3. The learner puts them in the append if their hash is the outline's. Until then, the leader's later appends wait.
//
// To Raft and to the fence this is a slow link from the leader, since the learner takes only what the leader has said.
// If the entries do not come, the append counts as an empty one. The learner then rejects the next, and the leader
// sends it everything directly for a while. The journal's passing-the-log.md has the figures.

// UsualDirectBytes is 8 MB a second, which is twice the log of 60,000 uploads.
const UsualDirectBytes = 384 << 10

// passingTicks is how long a learner waits for the entries of an outline.
const passingTicks = 2 * beatTicks

// Outline stands for the entries of an append.
type Outline struct {
	Count uint64
	// Hash is their part in the log hash.
	Hash uint64
}

// passing is a learner's side.
type passing struct {
	// waiting are appends of one sender, of which the first is an outline. It has been the first since the tick firstAt.
	from    roster.Address
	waiting []Message
	firstAt int64
	// arrived has the entries that have come ahead of their outlines' turn.
	arrived map[Outline]passedEntries
}

type passedEntries struct {
	entries []*pb.Entry
	at      int64
}

// sendToLearner sends an append of so many bytes, or has its entries passed on.
func (r *Replica) sendToLearner(m *pb.Message, bytes int) {
	learner, _ := r.known.Replica(m.GetTo())
	p := r.peer(learner.Name)
	p.bytesInTick += bytes
	if bytes == 0 || p.bytesInTick <= r.DirectBytes || r.now < p.directUntil || !p.Passes || r.logDiffers(learner.Name) {
		r.send(m)
		return
	}
	outline, isInLog := r.log.outline(m.GetIndex(), uint64(len(m.GetEntries())))
	voter, found := r.passerFor(learner, lastIndexOf(m))
	if !isInLog || !found {
		r.send(m)
		return
	}
	for _, to := range []roster.Member{voter, learner} {
		r.out.Messages = append(r.out.Messages, r.envelope(to.Address(), Message{Raft: withoutEntries(m), Outline: outline}))
	}
}

// passerFor finds the voter of a learner's zone, if it is well and has been sent the log up to an index.
func (r *Replica) passerFor(learner roster.Member, index uint64) (roster.Member, bool) {
	i := slices.IndexFunc(r.known.Members, func(m roster.Member) bool { return m.Voter && m.Zone == learner.Zone })
	if i < 0 || r.known.Members[i].Replica == r.id {
		return roster.Member{}, false
	}
	voter := r.known.Members[i]
	p := r.peer(voter.Name)
	isWell := p.Passes && p.Ready && !p.hungUp && r.now-p.heardAt <= passingTicks && !r.logDiffers(voter.Name)
	return voter, isWell && p.sent.term == r.term() && p.sent.through >= index
}

// outline is that of so many entries after an index, if the log has them and their hash covers their data.
func (l *memoryLog) outline(after, count uint64) (_ Outline, ok bool) {
	if after < l.base.Index || after > l.lastIndex() || count > l.lastIndex()-after || l.at(after).Term <= foundingTerm {
		return Outline{}, false
	}
	return Outline{Count: count, Hash: l.hashAt(after) ^ l.hashAt(after+count)}, true
}

// passOn sends a learner the entries of an outline, if this node has those very ones.
func (r *Replica) passOn(m Message) {
	learner, known := r.known.Replica(m.Raft.GetTo())
	after := m.Raft.GetIndex()
	own, _ := r.log.outline(after, m.Outline.Count)
	if !known || learner.Name == r.Self.Name || own != m.Outline || r.frozen > 0 || m.LogIncarnation != r.known.LogIncarnation {
		return
	}
	entries := slices.Clip(r.log.entries[after-r.log.base.Index:][:own.Count])
	passed := Message{Raft: &pb.Message{Type: pb.MsgApp.Enum(), Entries: entries}, Passed: true}
	r.out.Messages = append(r.out.Messages, Envelope{To: learner.Address(), Message: passed})
}

// takePassed keeps entries under the outline that they really have, so it matters neither who sent them nor in what state.
func (r *Replica) takePassed(entries []*pb.Entry) {
	outline := Outline{Count: uint64(len(entries))}
	for _, e := range entries {
		outline.Hash ^= entryHash(e)
	}
	if r.passing.arrived == nil {
		r.passing.arrived = map[Outline]passedEntries{}
	}
	r.passing.arrived[outline] = passedEntries{entries, r.now}
	r.releaseWaiting(false)
}

// takeAppend receives an append in its turn.
func (r *Replica) takeAppend(from roster.Address, m Message) {
	p := &r.passing
	if len(p.waiting) > 0 && from != p.from || len(p.waiting) == 0 && m.Outline.Count == 0 {
		r.receive(from, m)
		return
	}
	if len(p.waiting) == 0 {
		p.from, p.firstAt = from, r.now
	}
	p.waiting = append(p.waiting, m)
	r.releaseWaiting(false)
}

// releaseWaiting receives the appends that have no reason to wait any more, or else all of them.
func (r *Replica) releaseWaiting(all bool) {
	p := &r.passing
	for len(p.waiting) > 0 {
		r.drain()
		m := p.waiting[0]
		passed, arrived := p.arrived[m.Outline]
		if m.Outline.Count > 0 && arrived {
			delete(p.arrived, m.Outline)
			m.Raft.Entries = passed.entries
		} else if m.Outline.Count > 0 && !all && r.log.has(previousOf(m.Raft)) { // any other is rejected, with entries or without
			return
		}
		p.waiting[0] = Message{}
		p.waiting, p.firstAt = p.waiting[1:], r.now
		r.receive(p.from, m)
	}
}

func (r *Replica) tickPassing() {
	for _, p := range r.peers {
		p.bytesInTick = 0
	}
	r.releaseWaiting(r.now-r.passing.firstAt > passingTicks)
	for outline, passed := range r.passing.arrived {
		if r.now-passed.at > quorumTicks {
			delete(r.passing.arrived, outline)
		}
	}
}
