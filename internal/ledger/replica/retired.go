package replica

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Correction returns what to tell a machine that has been removed or replaced, unless its report shows that it knows.
// Anybody may have that machine's file by now, so the report changes nothing here.
func (r *Replica) Correction(m Message) (Message, bool) {
	if r.frozen > 0 || r.known.Epoch == 0 {
		return Message{}, false
	}
	if m.Lineage > r.known.Lineage { // see hearOfOwnRetirement
		report := &Report{Epoch: r.known.Epoch, Membership: r.known, Ready: r.Condition() == Ready}
		return r.envelope(roster.Address{}, Message{Report: report}).Message, report.Ready
	}
	queued := len(r.out.Messages)
	r.correct(roster.Address{}, m)
	if len(r.out.Messages) == queued {
		return Message{}, false
	}
	correction := r.out.Messages[queued].Message
	r.out.Messages = r.out.Messages[:queued] // the caller has the only way to that machine
	return correction, true
}

// notifyRemoved has the leader of an override's lineage go on telling the removed and replaced machines of that override. One of them
// may have removed this node in turn, and then calls nobody. It listens only if the operator has certified this node anew.
func (r *Replica) notifyRemoved() {
	if r.known.Lineage == 0 || !r.serves() {
		return
	}
	notify := func(to roster.Address) {
		report := &Report{Answer: fence.Answer{Commit: r.log.at(r.log.commit)}, Epoch: r.known.Epoch, Membership: r.known, Notice: true}
		r.out.Messages = append(r.out.Messages, Envelope{To: to, ToRemoved: true, Message: Message{Lineage: r.known.Lineage, Report: report}})
	}
	for _, seed := range r.Seeds {
		if _, listed := r.known.Named(seed.Name); !listed && slices.Contains(r.known.Former, seed.Name) {
			notify(seed)
		}
	}
	for _, old := range r.known.Replaced {
		if member, _ := r.known.Named(old.Name); member.Address() != old {
			notify(old)
		}
	}
}

// hearOfOwnRetirement takes a member's report from an earlier lineage, and says whether this node has stopped for it.
// Such a member gives way to an override, but not to one by a machine that it has removed, which anybody may have
// made. So if it is serving, this node must give way, or both would go on.
func (r *Replica) hearOfOwnRetirement(from string, report *Report) bool {
	theirs := report.Membership
	if !report.Ready || theirs == nil || theirs.Retired[r.Self.Name] <= r.known.Retired[r.Self.Name] {
		return false
	}
	r.stopForGood(fmt.Sprintf("%s is serving a history in which this machine was removed or replaced, and does not accept its override", from))
	return true
}
