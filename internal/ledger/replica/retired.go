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
	if m.LogIncarnation > r.known.LogIncarnation { // see hearOfOwnRetirement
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

// Outsiders are the machines that the ledger or the node's file has an address for, and that are no members.
// One of them may have gone on by an override and removed this node, and then neither calls the other as a member.
func (r *Replica) Outsiders() (outsiders []roster.Address) {
	for _, address := range slices.Concat(r.known.Gone, r.Seeds) {
		member, _ := r.known.Named(address.Name)
		if r.known.Epoch > 0 && member.Address() != address && address != r.Self && !slices.Contains(outsiders, address) {
			outsiders = append(outsiders, address)
		}
	}
	return outsiders
}

// SetAskingOutsiders keeps this node from standing for election while the host asks the Outsiders for their Notice.
// That also ends once the node has heard a leader that serves.
func (r *Replica) SetAskingOutsiders(asking bool) { r.askingOutsiders = asking }

// Notice tells an outsider which incarnation this node has. shutOut says that this node refuses that machine's certificate.
func (r *Replica) Notice(shutOut bool) Message {
	return Message{LogIncarnation: r.known.LogIncarnation, Report: &Report{
		Answer: fence.Answer{Commit: r.log.at(r.log.commit)}, Epoch: r.known.Epoch, Membership: r.known,
		Ready: r.Condition() == Ready, Notice: true, ShutsOut: shutOut,
	}}
}

// notifyRemoved has the leader of an override's log incarnation go on telling the removed and replaced machines of that override.
// One that has removed this node in turn listens only if the operator has certified this node anew.
func (r *Replica) notifyRemoved() {
	if r.known.LogIncarnation == 0 || !r.serves() {
		return
	}
	for _, to := range r.Outsiders() {
		if slices.Contains(r.known.Gone, to) || slices.Contains(r.known.Former, to.Name) {
			r.out.Messages = append(r.out.Messages, Envelope{To: to, ToRemoved: true, Message: r.Notice(false)})
		}
	}
}

// hearOfOwnRetirement takes a report from an earlier log incarnation, and says whether this node has stopped for it.
// Its sender gives way to an override, but not to one by a machine that it has removed, which anybody may have
// made. So if it is serving, this node must give way, or both would go on.
func (r *Replica) hearOfOwnRetirement(from string, report *Report) bool {
	theirs := report.Membership
	// A machine that this side has retired since its override is heard only if the authority has decided for it. It may be just starting.
	prevails := report.Ready || report.ShutsOut && r.known.Retired[from] > r.known.FirstSuccession()
	if !prevails || theirs == nil || theirs.Retired[r.Self.Name] <= r.known.Retired[r.Self.Name] {
		return false
	}
	r.stopForGood(fmt.Sprintf("%s goes on with a history in which this machine was removed or replaced, and does not accept its override", from))
	return true
}
