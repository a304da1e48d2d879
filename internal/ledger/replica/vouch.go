package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// A roll call asks every voter because any of them may be the only one to remember a promise that this disk has lost.
// If the disk has lost none, the silent ones can be excused. No node can know that, so it takes an operator's word:
// once, for this process, or for good, by Config.TrustsDisk.

// Vouch is an operator's statement that the node's disk has not been put back to an earlier state.
type Vouch struct {
	// Moved adds that its files, which are copies, were copied while the node was stopped, and that it has not run from the originals since.
	Moved bool
	// Torn accepts that the broken end which was dropped from its log may have had receipts that only the silent nodes have too.
	Torn bool
	// Stopped adds that these nodes have stopped or restarted since this one last shut down, and so hold no deposit of its marker.
	Stopped []string
}

// ErrNeedsNoVouch is for a node that is past its fence, or that a leader is letting in.
var ErrNeedsNoVouch = errors.New("this node is not waiting for a roll call")

// ErrTooEarly is for a node that has yet to hear from enough others.
var ErrTooEarly = errors.New("it cannot be vouched for yet")

// PlanVouch returns what an operator would have to state, and the nodes that would be excused; or why no word can help.
func (r *Replica) PlanVouch() (needed Vouch, excused []string, err error) {
	switch {
	case r.frozen > 0 || r.diverged() || !r.member():
		return needed, nil, errors.New(r.why())
	case r.fence.Trust() == fence.Lost:
		return needed, nil, errors.New("this node's disk is known to be empty, old or damaged")
	case r.notes.Finding == Behind && r.fence.Trust() < fence.Voting:
		return needed, nil, errors.New("this node's disk is known to be old: another node recalls entries that it no longer has")
	case r.notes.Finding == Shortened && r.fence.Trust() < fence.Voting:
		return needed, nil, errors.New("this node's disk is known to be damaged: its log has lost records that it had synced")
	case !r.fence.Silent() || r.vouched:
		return needed, nil, ErrNeedsNoVouch
	case r.now < noContactTicks:
		return needed, nil, fmt.Errorf("%w: it has only just started", ErrTooEarly)
	case r.inContact(): // that leader may have just lost its majority
		return needed, nil, fmt.Errorf("%w: it has just heard from a leader, which may yet let it in", ErrTooEarly)
	case !r.hearsMajority():
		return needed, nil, fmt.Errorf("%w: it must be in touch with a majority of the voters that have their disks%s", ErrTooEarly, r.hindrances())
	}
	excused = slices.DeleteFunc(r.asked(r.askedBesideVoters()...), func(name string) bool { return !r.isSilent(name) })
	if len(excused) == 0 && !r.hasNobodyToAsk() {
		return needed, nil, fmt.Errorf("%w: every node answers, so it should need no help", ErrTooEarly)
	}
	return Vouch{Moved: r.notes.Finding == Copied, Torn: r.notes.Torn && len(excused) > 0, Stopped: r.unheardHolders()}, excused, nil
}

// asked names the voters, those whose promotion the roll call is waiting on, and others, each once.
func (r *Replica) asked(others ...string) []string {
	names := slices.Concat(r.known.Voters(), r.fence.Absent(), others)
	slices.Sort(names)
	return slices.Compact(names)
}

// CheckVouch says why Vouch would be refused, if it would.
func (r *Replica) CheckVouch(v Vouch) (excused []string, err error) {
	needed, excused, err := r.PlanVouch()
	if err != nil {
		return nil, err
	}
	if needed.Moved && !v.Moved {
		return nil, fmt.Errorf("this node's files are copies, as after a restore. %s", r.howToVouch(needed))
	}
	if needed.Torn && !v.Torn {
		return nil, errors.New(r.howToVouch(needed))
	}
	for _, holder := range needed.Stopped {
		if !slices.Contains(v.Stopped, holder) {
			return nil, fmt.Errorf("this node may have left its rollback marker with %s, where it would later pass an old image of this disk as current. %s",
				holder, r.howToVouch(needed))
		}
	}
	return excused, nil
}

// Vouch lets the roll call of this process go on without the nodes that stay silent.
func (r *Replica) Vouch(v Vouch) error {
	excused, err := r.CheckVouch(v)
	if err == nil {
		r.Log.Warn("an operator vouches for this node's disk", "excused", excused, "moved", v.Moved, "torn", v.Torn, "stopped", v.Stopped)
		r.vouched = true
	}
	return err
}

// howToVouch gives the operator the command, and all that it states.
func (r *Replica) howToVouch(needed Vouch) string {
	conditions := "If its disk has not been restored from a backup or snapshot"
	command := "logitx node vouch " + r.Self.Name
	if needed.Moved {
		conditions = "If its files were only moved while it was stopped, and not restored from a backup or snapshot"
		command += " --moved"
	}
	if len(needed.Stopped) > 0 {
		conditions += fmt.Sprintf(", and logitx has stopped or restarted on %s since this node shut down", strings.Join(needed.Stopped, " and "))
		command += " --stopped " + strings.Join(needed.Stopped, ",")
	}
	if needed.Torn {
		return fmt.Sprintf("%s. %s, and you accept that risk, run `%s --torn --confirm`", tornRisk, conditions, command)
	}
	return fmt.Sprintf("%s, run `%s --confirm`", conditions, command)
}

const tornRisk = "The end of this node's log was broken, and has been dropped. A power cut during a write does that, and loses nothing. " +
	"But if the disk has damaged it, to go on without the silent nodes can lose the receipts of the last seconds, and give their ids to other uploads. " +
	"Start those nodes if you can"

// unheardHolders names the nodes that may hold a deposit which this process has not claimed. A deposit is safe only because
// no process gets past its fence unknown to the holder. Otherwise it could vouch, later, for an image from before this process.
func (r *Replica) unheardHolders() []string {
	var holders []string
	switch r.notes.Holder {
	case "":
	case AnyHolder:
		holders = r.asked()
	default: // even if the log does not show it to be a voter
		holders = []string{r.notes.Holder}
	}
	return slices.DeleteFunc(holders, func(name string) bool { return name == r.Self.Name || r.lastAnswer(name) != never })
}

// trustsOwnDisk says whether the operator's standing word covers this disk. That word is only about images, so the anchor must rule out copies,
// and the log must show no sign of damage.
func (r *Replica) trustsOwnDisk() bool {
	return r.TrustsDisk && r.notes.Finding == InPlace && !r.notes.Torn
}

// excuseSilent answers the roll call for the nodes that stay silent, if the operator's word allows that.
func (r *Replica) excuseSilent() {
	if !r.vouched && !r.trustsOwnDisk() || !r.hearsMajority() {
		return
	}
	for _, name := range r.fence.Absent() {
		if r.isSilent(name) {
			last := r.peer(name).Answer // not the end of its log, which nobody else need have
			r.fence.Hear(name, r.fence.Question(), fence.Answer{Term: last.Term, Commit: last.Commit})
		}
	}
	if !r.notes.Torn { // or a stranded node may have the very entries that this one has dropped
		r.fence.PassOverStranded(r.known)
	}
}

// isStranded says whether this node's roll call cannot end until a silent node is back, or an operator vouches.
func (r *Replica) isStranded() bool {
	return r.fence.Silent() && !r.vouched && !r.trustsOwnDisk() && slices.ContainsFunc(r.fence.Absent(), r.isSilent)
}

// hearsMajority says whether the voters whose recollections this process is facing could elect a leader.
func (r *Replica) hearsMajority() bool {
	return r.known.IsQuorum(func(member *roster.Member) bool {
		if member.Name == r.Self.Name {
			return true
		}
		p := r.peer(member.Name)
		return r.now-p.answeredAt < quorumTicks && !r.isSilent(member.Name) && p.Trust != fence.Lost
	})
}

func (r *Replica) isSilent(name string) bool {
	return name != r.Self.Name && r.now-max(r.lastAnswer(name), 0) >= noContactTicks
}

// lastAnswer is the last tick at which a node is known to have heard this process, directly or not.
func (r *Replica) lastAnswer(name string) int64 {
	p := r.peer(name)
	return max(p.echoedAt, p.repliedAroundAt)
}

// hasNobodyToAsk is true of a sole voter that knows of no other node, and has evidence against its disk. Its roll call would show nothing.
func (r *Replica) hasNobodyToAsk() bool {
	return r.suspect() && !r.vouched && len(r.known.Voters()) == 1 && len(r.askedBesideVoters()) == 0
}

// whyDoubtful explains the wait of a node whose roll call cannot end.
func (r *Replica) whyDoubtful() string {
	why := "after a reboot this node cannot tell whether its disk is current"
	switch r.notes.Finding {
	case Behind:
		why = "this node's disk is older than another node recalls it"
	case Shortened:
		why = "this node's log has lost records that it had synced"
	case Copied:
		why = "this node cannot tell whether its disk is current, since its files are copies"
	}
	if r.hasNobodyToAsk() {
		why += ", and it knows of no other node to ask. If the cluster has other nodes, start them. To go on from an old disk, see `logitx node override`"
	} else {
		why += ", so it waits for a leader or for every voter to answer; no word from " + strings.Join(r.fence.Absent(), ", ")
	}
	if needed, _, err := r.PlanVouch(); err == nil && !r.trustsOwnDisk() {
		why += ". " + r.howToVouch(needed)
	}
	return why
}
