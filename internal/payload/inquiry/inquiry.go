// Package inquiry decides when the nodes' answers prove that a payload is on none of them. It has no I/O, no
// clock and no goroutines, so the simulation runs the same code as a node.
//
// No node ever concludes by itself that a payload is gone. One that cannot fetch a payload holds a round:
//
//  1. It asks every member which of the payloads it lacks. From that moment each member watches for their arrival.
//  2. It commits an OpenInquiry for those that all lack. From that entry on, the ledger strikes a payload off
//     the inquiry when a site sends those bytes again.
//  3. It asks the same members again. Each lets its writes and fetches end, and then names the payloads
//     that it has lacked all along.
//  4. It commits a DeclareLost for those that all have named. The ledger ignores that command if the
//     membership is no longer the one that was asked.
//
// Asking once would not do. A payload could move to a member that has answered, from one that loses it before
// its own answer. With two answers there is a moment, between the last of the first and the first of the
// second, at which the payload was on no disk and on its way to none. After that moment only a site can bring it
// back. A site's record comes either before step 2, in which case step 3 finds its copies, or after step 2.
package inquiry

import (
	"slices"

	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// MaxPayloads bounds one round, and with it the size of the two commands. Further rounds take the rest.
const MaxPayloads = 8192

// Round is the tally of one round. It is not safe for concurrent use.
type Round struct {
	members  *roster.Membership
	payloads []wire.Digest
	// doubted is set for a payload as soon as one answer has not called it a lack. It is never cleared.
	doubted []bool
	// first and second have the names of the members that have answered each question.
	first, second []string
	// firstAnswers has what each of first said.
	firstAnswers map[string][]bool
	// unreadable has, for each of first that has said so, which payloads it has and cannot read.
	unreadable map[string][]bool
}

// Begin starts a round among the members. The membership may be out of date: the ledger checks that.
func Begin(members *roster.Membership, payloads []wire.Digest) *Round {
	return &Round{
		members: members, payloads: payloads, doubted: make([]bool, len(payloads)),
		firstAnswers: map[string][]bool{}, unreadable: map[string][]bool{},
	}
}

// Members is the membership that is being asked.
func (r *Round) Members() *roster.Membership { return r.members }

// Payloads is what both questions are about. An answer has one element for each.
func (r *Round) Payloads() []wire.Digest { return r.payloads }

// HearFirst takes a member's answer to the first question. An element of lacks is true only if the member
// knows that it does not have that payload. A copy that it could not read is not a lack.
func (r *Round) HearFirst(name string, lacks []bool) {
	r.first = r.hear(r.first, name, lacks)
	r.firstAnswers[name] = slices.Clone(lacks)
}

// HearUnreadable takes the rest of a member's answer to the first question: of which payloads it has a copy that it cannot read.
func (r *Round) HearUnreadable(name string, unreadable []bool) {
	if len(unreadable) == len(r.payloads) {
		r.unreadable[name] = slices.Clone(unreadable)
	}
}

// HearSecond takes a member's answer to the second question, which must come from the same watch as its first.
func (r *Round) HearSecond(name string, lacks []bool) {
	r.second = r.hear(r.second, name, lacks)
}

func (r *Round) hear(heard []string, name string, lacks []bool) []string {
	if len(lacks) != len(r.payloads) {
		return heard
	}
	for i, lack := range lacks {
		if !lack {
			r.doubted[i] = true
		}
	}
	return append(heard, name)
}

// Silent names the members that have not answered the first question.
func (r *Round) Silent() []string {
	var names []string
	for _, member := range r.members.Members {
		if !slices.Contains(r.first, member.Name) {
			names = append(names, member.Name)
		}
	}
	return names
}

// Claimants lists the members that have answered the first question, and have not called the payload at index i a lack.
func (r *Round) Claimants(i int) (members []*roster.Member) {
	for m := range r.members.Members {
		member := &r.members.Members[m]
		lacks := r.firstAnswers[member.Name]
		if len(lacks) == len(r.payloads) && !lacks[i] {
			members = append(members, member)
		}
	}
	return members
}

// Unclaimed lists the payloads that every answer so far has called a lack. By itself that proves nothing.
func (r *Round) Unclaimed() []wire.Digest {
	var unclaimed []wire.Digest
	for i, d := range r.payloads {
		if !r.doubted[i] {
			unclaimed = append(unclaimed, d)
		}
	}
	return unclaimed
}

// Unreadable lists the payloads that some member has claimed, but that by the answers so far none can read.
func (r *Round) Unreadable() []wire.Digest {
	var unreadable []wire.Digest
	for i, d := range r.payloads {
		mayRead := func(m *roster.Member) bool { return r.unreadable[m.Name] == nil || !r.unreadable[m.Name][i] }
		if r.doubted[i] && !slices.ContainsFunc(r.Claimants(i), mayRead) {
			unreadable = append(unreadable, d)
		}
	}
	return unreadable
}

// OutOfReach is Unreadable, once the first question has all its answers. No member can give these payloads just now.
func (r *Round) OutOfReach() []wire.Digest {
	if !r.allHaveAnswered() {
		return nil
	}
	return r.Unreadable()
}

// Suspects lists the payloads to open an inquiry about. It is empty until the first question has all its answers.
func (r *Round) Suspects() []wire.Digest {
	if !r.allHaveAnswered() {
		return nil
	}
	return r.Unclaimed()
}

// allHaveAnswered says whether every member has answered the first question, except those whose disks an override has written off.
func (r *Round) allHaveAnswered() bool {
	for _, member := range r.members.Members {
		if !member.WrittenOff && !slices.Contains(r.first, member.Name) {
			return false
		}
	}
	return len(r.first) > 0
}

// Lost lists the payloads to declare lost. It is empty unless all who answered the first question have also
// answered the second. That includes a member that was written off: having answered, it may be fetching.
func (r *Round) Lost() []wire.Digest {
	for _, name := range r.first {
		if !slices.Contains(r.second, name) {
			return nil
		}
	}
	return r.Suspects()
}
