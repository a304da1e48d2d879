package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/payload/inquiry"
	"github.com/lanternway/logitx/internal/wire"
)

// This file is each process's part in keeping payloads. What is decided, is decided by the real code: the rules
// say which payloads are in use, the machine and the store whether a node is whole, and package inquiry what is
// lost. Only the disk and the messages are simulated. A payload is a number, which also gives its shard.

// answerTimeout is how long a round waits for each of its steps.
const answerTimeout = time.Second

func digestOf(number uint64) (d wire.Digest) {
	binary.LittleEndian.PutUint64(d[:], number)
	return d
}

func numberOf(d wire.Digest) uint64 { return binary.LittleEndian.Uint64(d[:]) }
func shardOf(number uint64) uint32  { return uint32(number % roster.PartitionCount) }

// newState has one exchange, with a shard in each partition, and one site. The clock never moves, so a payload
// whose upload is replaced stays in its window, and in use, for the whole run.
func newState() *exchange.State {
	st := exchange.New()
	st.Apply(exchange.Command{Genesis: &exchange.Genesis{}})
	admin, _ := st.Principal(wire.Digest{})
	settings := wire.Settings{Name: "x", Classes: []string{"a"}, Shards: roster.PartitionCount, ItemsPerShard: 1}
	site := &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "site", TokenHash: wire.Digest{1}}}}
	for i, adminOp := range []exchange.AdminOp{{Create: &wire.NewExchange{Settings: settings}}, {Exchange: "x", Enrol: site}} {
		adminOp.By, adminOp.Nonce = admin, uint64(i)
		if refusal := st.Apply(exchange.Command{AdminOp: &adminOp}).Refusal; refusal != nil {
			panic(refusal)
		}
	}
	return st
}

func (p *process) recordOf(number uint64, m *roster.Membership, holders []uint64) []byte {
	u := exchange.Upload{
		Serial: p.state.Exchanges[0].Sites[0].Serial, Shard: shardOf(number), Revision: number, Generation: 1,
		Digest: digestOf(number), Positives: []byte{1},
	}
	return exchange.Command{Record: &exchange.Record{Epoch: m.Epoch, Holders: holders, Uploads: []exchange.Upload{u}}}.Encode()
}

// applyEntry does what Machine.Apply does with an entry. Scenarios also propose bytes that are no command.
func (w *world) applyEntry(st *exchange.State, e *pb.Entry, m *roster.Membership) (exchange.Command, exchange.Outcome) {
	_, _, encoded := replica.CommandOf(e)
	if encoded == nil {
		return exchange.Command{}, exchange.Outcome{}
	}
	c, err := exchange.Decode(encoded)
	anyEpoch := w.sabotage == staleRound && c.Record == nil
	if err != nil || !fsm.Counts(c, m) && !anyEpoch {
		return c, exchange.Outcome{}
	}
	outcome := st.Apply(c)
	if refusal := st.CheckIntact(); refusal != nil {
		w.fail("checksum", "after entry %d, %v", e.GetIndex(), refusal)
	}
	return c, outcome
}

// payloadState is what a process knows of payloads.
type payloadState struct {
	state    *exchange.State
	payloads *payload.Fileless
	accounts *fsm.Accounts
	// awaited has what is to be done with the outcome of each proposal, by its number.
	awaited map[uint64]func(exchange.Outcome)

	// wasMissing is what was missing at the last turn of the repair.
	wasMissing []uint64
	// fetches rises when the fetches under way are given up, and writesEnd is when the writes under way are synced.
	fetches   int
	writesEnd time.Duration
	// source counts the peers that it has asked, and nextFetch is when the next is asked. Both are for repairsInTurn.
	source    int
	nextFetch time.Duration
	// round is the one that it is holding, or nil.
	round *inquiry.Round
	// givenUp is used only by the sabotage giveUp.
	givenUp map[uint64]bool
}

func (p *process) openPayloads() {
	p.payloads = payload.NewFileless()
	for number := range p.disk.payloads {
		p.payloads.Place(digestOf(number), shardOf(number))
	}
	p.accounts = fsm.NewAccounts(p.Name, p.payloads.Store)
	p.awaited = map[uint64]func(exchange.Outcome){}
	p.givenUp = map[uint64]bool{}
	p.loadState()
}

// loadState builds the state that the process's mark stands for, as a saved state or a snapshot would give it.
func (p *process) loadState() {
	p.state = newState()
	mark := replica.Origin()
	// Where a script has made replicas differ, the oracle's history has ended, and payloads are not its subject.
	for _, e := range p.w.incarnation[:min(int(p.mark.At.Index), len(p.w.incarnation))] {
		mark.Advance(e)
		p.w.applyEntry(p.state, e, mark.Membership)
	}
	p.state.TakeUses()
	p.accounts.Recount(p.state, p.mark.At.Index, p.mark.Membership)
}

// write has a payload on the disk once a sync has had its time.
func (p *process) write(number uint64, synced func()) {
	takes := p.syncTime + p.w.upTo(5*ms)
	p.writesEnd = max(p.writesEnd, p.w.now+takes)
	p.after(takes, func() {
		p.store(number)
		synced()
	})
}

func (n *node) store(number uint64) {
	n.disk.payloads[number] = true
	n.tally()
	n.process.payloads.Place(digestOf(number), shardOf(number))
}

func (n *node) discard(number uint64) {
	delete(n.disk.payloads, number)
	if n.process != nil {
		n.process.payloads.Lose(digestOf(number))
	}
}

func (p *process) upload() { p.submit(p.w.unique()) }

// submit does what a node does for a site: copies to a majority, then a record with the epoch.
func (p *process) submit(number uint64) {
	w, m := p.w, p.mark.Membership
	var holders []uint64
	var partition roster.Partitions
	partition.Add(shardOf(number))
	for _, member := range m.Members {
		if !member.Held().Has(shardOf(number)) {
			continue
		}
		w.send(p.node, w.at(member.Address()), false, func(holder *process) {
			holder.write(number, func() {
				id, healthy := holder.replica.Healthy()
				w.send(holder.node, p.node, false, func(caller *process) {
					if caller != p || !healthy || m.Covers(holders, partition) {
						return
					}
					if holders = append(holders, id); m.Covers(holders, partition) && p.ready() {
						p.replica.Propose(p.recordOf(number, m, holders))
					}
				})
			})
		})
	}
}

func (p *process) missing() (numbers []uint64) {
	for _, item := range p.payloads.Missing(0) {
		numbers = append(numbers, numberOf(item.Digest))
	}
	slices.Sort(numbers)
	return numbers
}

func (p *process) whole(index uint64) bool {
	switch p.w.sabotage {
	case noWhole:
		return true
	case giveUp:
		if !slices.ContainsFunc(p.missing(), func(number uint64) bool { return !p.givenUp[number] }) {
			return true
		}
	}
	return p.accounts.Whole(index)
}

// repair asks one peer, fenced or not, about twice a second. It holds a round about what stays missing.
func (p *process) repair() {
	w := p.w
	if w.repairsInTurn && w.now < p.nextFetch || !w.repairsInTurn && !w.chance(10) {
		return
	}
	p.letGo()
	missing := p.missing()
	var suspects []wire.Digest
	for _, number := range missing {
		if _, was := slices.BinarySearch(p.wasMissing, number); was {
			suspects = append(suspects, digestOf(number))
		}
	}
	p.wasMissing = missing
	if len(missing) == 0 {
		return
	}
	// It knows only of the members in the part of the log that it has applied.
	members := p.mark.Membership.Members
	if w.sabotage == giveUp && len(members) == 1 {
		for _, number := range missing {
			p.givenUp[number] = true
		}
		return
	}
	fetches := p.fetches
	w.send(p.node, p.chooseSource(members), false, func(peer *process) {
		found := slices.DeleteFunc(slices.Clone(missing), func(number uint64) bool { return !peer.disk.payloads[number] })
		w.send(peer.node, p.node, false, func(caller *process) {
			if caller == p && p.fetches == fetches {
				for _, number := range found {
					p.store(number)
				}
			}
		})
	})
	// A real node also waits until it follows the ledger. That only saves work, so nothing here may depend on it.
	if len(suspects) > 0 && p.round == nil {
		p.holdRound(suspects)
	}
}

func (p *process) chooseSource(members []roster.Member) *node {
	w := p.w
	if !w.repairsInTurn {
		return w.at(pick(w, members...).Address())
	}
	peers := slices.DeleteFunc(slices.Clone(members), func(m roster.Member) bool { return m.Name == p.Name })
	p.source++
	p.nextFetch = w.now + answerTimeout
	return w.at(peers[p.source%len(peers)].Address())
}

// respondent is one member's side of a round.
type respondent struct {
	member *process
	watch  *payload.Watch
	lacks  []bool
}

// holdRound does what Node.holdRound does.
func (p *process) holdRound(suspects []wire.Digest) {
	w, m := p.w, p.mark.Membership
	round := inquiry.Begin(m, suspects)
	p.round = round
	var respondents []*respondent
	firstIsOver := false
	for _, member := range m.Members {
		w.send(p.node, w.at(member.Address()), false, func(asked *process) {
			s := &respondent{member: asked, watch: asked.payloads.Watch(suspects)}
			asked.after(10*answerTimeout, s.watch.Stop)
			for _, d := range suspects {
				s.lacks = append(s.lacks, asked.payloads.Lacks(d))
			}
			w.send(asked.node, p.node, false, func(caller *process) {
				if caller == p && !firstIsOver {
					round.HearFirst(member.Name, s.lacks)
					respondents = append(respondents, s)
				}
			})
			// The watch ends with the connection, so an answer that comes later than this cannot rest on it.
			asked.after(10*answerTimeout, func() { s.member = nil })
		})
	}
	p.after(answerTimeout, func() {
		firstIsOver = true
		if len(round.Suspects()) == 0 {
			p.round = nil
			return
		}
		open := exchange.Command{OpenInquiry: &exchange.OpenInquiry{Epoch: m.Epoch, By: p.Name, Payloads: round.Suspects()}}
		p.awaited[p.replica.Propose(open.Encode())] = func(o exchange.Outcome) { p.conclude(round, o.Inquiry, respondents) }
		p.after(3*answerTimeout, func() { p.round = nil })
	})
}

func (p *process) conclude(round *inquiry.Round, number uint64, respondents []*respondent) {
	w := p.w
	for _, s := range respondents {
		if s.member == nil {
			return
		}
		w.send(p.node, s.member.node, false, func(asked *process) {
			asked.fetches++ // a real node waits until they have ended, one way or the other
			asked.after(max(asked.writesEnd-w.now, 0), func() {
				if asked != s.member {
					return
				}
				lacks := slices.Clone(s.lacks)
				for i := range lacks {
					lacks[i] = lacks[i] && (w.sabotage == askOnce || !s.watch.Arrived(i))
				}
				w.send(asked.node, p.node, false, func(*process) { round.HearSecond(asked.Name, lacks) })
			})
		})
	}
	p.after(answerTimeout, func() {
		declare := &exchange.DeclareLost{Epoch: round.Members().Epoch, Inquiry: number, Payloads: round.Lost()}
		p.replica.Propose(exchange.Command{DeclareLost: declare}.Encode())
	})
}

// letGo deletes at once what the node no longer holds, where a real one would keep it for a while.
func (p *process) letGo() {
	if m := p.mark.Membership; m.Zoned() && m.Epoch == p.w.membership.Epoch {
		held := m.HeldBy(p.Name)
		for number := range p.disk.payloads {
			if !held.Has(shardOf(number)) {
				p.discard(number)
			}
		}
	}
}
