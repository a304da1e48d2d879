package replica

import (
	"slices"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// A roll call passes through any node that hears both ends, so that a link which is down does not hold it up:
//
//  1. The asker's reports name the voters that it misses.
//  2. Each node that hears the asker puts the question in its reports to those voters.
//  3. Such a voter replies in its reports to that node, with how it stands as it sends them.
//  4. That node puts the reply in its reports to the asker.
//
// An answer counts because it was given after the question was heard, whichever way the two took.

// RelayReport is the part of a Report that carries roll calls around a link.
type RelayReport struct {
	// Misses names the nodes whose answers the sender cannot get directly.
	Misses []string `json:",omitempty"`
	// Questions are those of the nodes that miss the receiver.
	Questions []RelayedQuestion `json:",omitempty"`
	// Replies are the sender's to the receiver's Questions, and those of others to the receiver's own roll call.
	Replies []RelayedReply `json:",omitempty"`
}

// RelayedQuestion is a node's roll call, and the ticket of the process that holds it.
type RelayedQuestion struct {
	From             string
	Question, Ticket uint64
}

// RelayedReply has what a report would tell the asker.
type RelayedReply struct {
	fence.Answer
	From             roster.Address
	To               string
	Answering, Epoch uint64
	Recalls          Recollection `json:",omitzero"`
}

// misses names the nodes that the roll call waits for, and that have not lately shown that they hear this one.
func (r *Replica) misses() (names []string) {
	if r.fence.Question() == 0 {
		return nil
	}
	for _, name := range r.fence.Absent() {
		if r.now-max(r.peer(name).echoedAt, 0) >= quorumTicks {
			names = append(names, name)
		}
	}
	return names
}

func (r *Replica) relayReport(to string, own *Report) RelayReport {
	report := RelayReport{Misses: own.Misses}
	for _, member := range r.known.Members {
		if member.Name == r.Self.Name {
			continue
		}
		p := r.peer(member.Name)
		if r.now-p.heardAt >= quorumTicks {
			continue
		}
		if member.Name == to {
			for _, q := range p.Questions {
				report.Replies = append(report.Replies, RelayedReply{
					Answer: own.Answer, From: r.Self, To: q.From, Answering: q.Question, Epoch: own.Epoch, Recalls: r.recollectionOf(q.From),
				})
			}
			continue
		}
		if slices.Contains(p.Misses, to) {
			report.Questions = append(report.Questions, RelayedQuestion{From: member.Name, Question: p.Question, Ticket: p.Ticket})
		}
		for _, reply := range p.Replies {
			if reply.To == to && reply.From.Name == member.Name {
				report.Replies = append(report.Replies, reply)
			}
		}
	}
	return report
}

// hearQuestions must be given every report whose Questions this node may reply to. A process that gets its answer
// must have claimed any deposit, as it does by asking directly.
func (r *Replica) hearQuestions(report *Report) {
	for _, q := range report.Questions {
		asker := r.peer(q.From)
		asker.custody.Hear(nil, q.Ticket)
		asker.askedAroundAt = r.now
	}
}

// isOvertaken says whether a report may be from an earlier process than one whose question has come by another way.
// One that echoes a later beat is not: its process still ran after that question had arrived.
func (r *Replica) isOvertaken(p *peer, report *Report) bool {
	return p.askedAroundAt != never && !r.echoesSince(report, p.askedAroundAt)
}

// hearReplies takes the answers that another node has passed on, if it would have taken them directly.
func (r *Replica) hearReplies(report *Report) {
	for _, reply := range report.Replies {
		name := reply.From.Name
		member, _ := r.known.Named(name)
		current := reply.To == r.Self.Name && reply.Answering != 0 && reply.Answering == r.fence.Question()
		if !current || member.Address() != reply.From || r.logDiffers(name) {
			continue
		}
		r.peer(name).repliedAroundAt = r.now
		r.face(name, reply.Recalls)
		if reply.Epoch <= r.known.Epoch {
			r.fence.Hear(name, reply.Answering, reply.Answer)
		}
	}
}
