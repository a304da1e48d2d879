package fence

import (
	"slices"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Answer is what a node says of its log in a roll call, whatever its own trust.
type Answer struct {
	Term         uint64
	Last, Commit roster.Position
	// Voter is the node's replica id if its own log shows it to be a voter and its
	// disk is not known to be lost: that is, if it could be elected. Otherwise it is 0.
	Voter uint64 `json:",omitzero"`
	// Stranded says that the node's own roll call waits for a silent voter, so that it cannot stand for election.
	Stranded bool `json:",omitzero"`
	// Pending names the voters of memberships in its log that it does not know to be committed.
	Pending []string `json:",omitempty"`
}

// A roll call replaces the leader's word when there is no leader: every voter is asked
// how far it has come, twice over. Once is not enough, as a node that has answered may
// then acknowledge an entry to a leader that commits it and forgets it before answering.
type rollCall struct {
	question uint64
	answers  map[string]Answer
	previous *round
	absent   []string
}

type round struct {
	names []string
	term  uint64
	best  roster.Position
}

// Question is what the node's peers should quote in their answers, or 0 if it has none.
func (f *Fence) Question() uint64 {
	if f.trust != Doubtful {
		return 0
	}
	return f.call.question
}

// Hear takes the answer that a node gave after it had heard the question.
func (f *Fence) Hear(name string, question uint64, a Answer) {
	if question == 0 || question != f.Question() {
		return
	}
	if f.call.answers == nil {
		f.call.answers = map[string]Answer{}
	}
	f.call.answers[name] = a
}

// PassOverStranded keeps the uncommitted entries of stranded voters out of this round, if the others are a majority.
// Nobody could be elected with those entries. It is only for a disk that has forgotten nothing, and so could do without their answers.
func (f *Fence) PassOverStranded(m *roster.Membership) {
	canStand := func(member *roster.Member) bool {
		a := f.call.answers[member.Name]
		return a.Voter == member.Replica && !a.Stranded
	}
	if !m.IsQuorum(canStand) {
		return
	}
	for name, a := range f.call.answers {
		if a.Stranded {
			a.Voter = 0
			f.call.answers[name] = a
		}
	}
}

// Count ends the round if all have answered, this node too. m is the newest membership
// that any of them knows to be committed, and others are to answer besides its voters.
// Count returns the term that the node must move to, so that it can stand for election, or 0.
func (f *Fence) Count(m *roster.Membership, others ...string) uint64 {
	if f.trust != Doubtful {
		return 0
	}
	this := f.call.tally(m, others)
	f.call.absent = slices.DeleteFunc(slices.Clone(this.names), func(name string) bool {
		_, ok := f.call.answers[name]
		return ok
	})
	if len(this.names) == 0 || len(f.call.absent) > 0 {
		return 0
	}
	previous := f.call.previous
	f.call = rollCall{question: f.call.question + 1, previous: this}
	if previous == nil || !slices.Equal(previous.names, this.names) {
		return 0
	}
	term, best := max(previous.term, this.term), roster.Later(previous.best, this.best)
	if f.byRollCall == nil {
		f.byRollCall = &permit{followFrom: term + 1, voteAbove: term, best: best, until: roster.Position{Term: term + 1}}
	}
	// The call goes on, because the best log may be lost with its holder's memory.
	// Each result covers all that this node forgot, so the lowest will do.
	if best.Before(f.byRollCall.best) {
		f.byRollCall.best = best
	}
	return f.byRollCall.voteAbove
}

// Absent names the nodes that the roll call is waiting for.
func (f *Fence) Absent() []string { return f.call.absent }

func (c *rollCall) tally(m *roster.Membership, others []string) *round {
	r := &round{names: append(m.Voters(), others...)}
	for _, a := range c.answers {
		r.names = append(r.names, a.Pending...)
		r.term = max(r.term, a.Term)
		r.best = roster.Later(r.best, a.Commit)
		// Only a voter's uncommitted entries may have been counted, and only a voter could lead with them.
		if m.Votes(a.Voter) {
			r.best = roster.Later(r.best, a.Last)
		}
	}
	slices.Sort(r.names)
	r.names = slices.Compact(r.names)
	return r
}
