package replica

import (
	"errors"
	"fmt"
	"strings"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// howToRejoin tells an operator how to bring back a node whose ledger the cluster has gone on without. Payloads are
// named by their digests, so they are right in any history, and there is never a reason to give them up with the ledger.
const howToRejoin = "stop it, move only the folders state and ledger out of its data directory, keep the payloads folder in place, and start it"

// PlanOverride says what may be lost if this node goes on as the only voter, or why it should not.
func (r *Replica) PlanOverride() (string, error) {
	r.drain()
	last := r.log.last()
	switch {
	case r.agreement.Outvoted:
		return "", errors.New(r.why())
	case r.frozen > 0:
		return "", errors.New("this node is busy with an override")
	case r.now < patienceTicks:
		return "", errors.New("this node has only just started, and has yet to hear from the others; try again in a few seconds")
	case last.Index == 0:
		return "", errors.New("this node's disk is empty; use a node that has data")
	case !r.member():
		return "", errors.New(r.why())
	}
	var sound []uint64
	var absent, differing []string
	for _, member := range r.known.Members {
		if member.Name != r.Self.Name && r.peer(member.Name).compared.differs() {
			differing = append(differing, member.Name)
		}
		report, ok := r.recent(member.Name)
		switch {
		case !ok: // which includes a node whose log differs, since its reports are not taken
			absent = append(absent, member.Name)
		case report.Ready:
			sound = append(sound, member.Replica)
		case last.Before(report.Last):
			return "", fmt.Errorf("%s has a newer ledger (up to entry %d, against %d here); use that node", member.Name, report.Last.Index, last.Index)
		}
	}
	if r.known.IsMajority(sound) {
		return "", errors.New("a majority is sound and serving, so there is nothing to override")
	}
	risk := "Every node answers, and none has a newer ledger; but disks that were lost or rolled back may have had one."
	if len(absent) > 0 {
		risk = fmt.Sprintf("%s did not answer, and may hold later entries; if still running out of reach, they may even be adding more.", strings.Join(absent, " and "))
	}
	if r.known.Zoned() {
		risk += " No node has all of the uploads, so those for a shard resume only once its nodes run in a majority of the zones."
	}
	others := "The other nodes discard their ledgers, keep their payloads and rejoin as they come within reach, " +
		"except that one with later entries keeps them and waits for you."
	if len(differing) > 0 {
		others += fmt.Sprintf(" %s will stop for differing from this node.", strings.Join(differing, " and "))
	}
	return fmt.Sprintf("%s goes on as the only voter, with the ledger up to entry %d of term %d. %s "+
		"Receipts, versions and administrative acts after that entry are given up. %s "+
		"A node that stops or waits may have the last copy of an upload, so to bring it back, %s.",
		r.Self.Name, last.Index, last.Term, risk, others, howToRejoin), nil
}

// Known is the newest membership that this node knows to be committed, which an override goes on from.
func (r *Replica) Known() *roster.Membership { return r.known }

// Unapplied gives the commands that are in the log and not yet in the machine. An override commits them all.
func (r *Replica) Unapplied() (commands [][]byte) {
	for _, e := range r.log.entries {
		_, _, command := CommandOf(e)
		if command != nil && e.GetIndex() > r.machine.applied {
			commands = append(commands, command)
		}
	}
	return commands
}

// Override carries out PlanOverride, and commits the command with it. Nothing of it is acted on before it is durable.
func (r *Replica) Override(command []byte, found roster.Remains) error {
	loss, err := r.PlanOverride()
	if err != nil {
		return err
	}
	r.Log.Warn("the operator overrides a lost majority", "consequence", loss)
	next := r.known.Override(r.Self.Name, found, r.log.last(), r.Rand.Uint32())
	self, _ := next.Named(r.Self.Name)
	term, index := r.term()+1, r.log.lastIndex()+1
	entries := founding(term, index, next, command)
	r.frozen++
	r.enqueue(Write{
		State:   State{Replica: self.Replica, Term: term, Commit: index + 1, Base: r.log.base},
		Entries: entries,
		Trust:   fence.Voting,
	}, func() {
		r.log.append(entries)
		r.log.term, r.log.vote, r.log.commit = term, 0, index+1
		r.known = MembershipOf(entries[0])
		r.id, r.fence = self.Replica, fence.New(fence.Voting, r.nonce())
		r.thaw()
	})
	return nil
}

// meetLineage takes a report from a lineage that has overridden this node's. Only its
// leader's word counts, which shows that the override is durable and in use.
func (r *Replica) meetLineage(from string, report *Report) {
	m := report.Membership
	switch {
	case m == nil:
	case r.log.lastIndex() == 0:
		r.known = m
	case !report.Leads:
	case r.mayDifferFrom(from):
		r.stopForGood("it differed from another node, and an operator's override has since gone on without it")
	case r.stranded || m.MayLack(r.lineageOfLog(), r.log.last()):
		// The whole log counts, and not only what is known to be committed. The commit index reaches the disk only with
		// the next write, so this node may have given receipts for later entries before it restarted.
		if !r.stranded {
			r.stranded = true
			r.Log.Error(r.why())
			r.stepDown()
		}
	default:
		r.Log.Warn("an operator has overridden this node's ledger; discarding it to rejoin")
		r.frozen += 2
		r.out.Committed, r.out.ResetMachine = nil, true
		r.log, r.known, r.membership = newMemoryLog(Blank()), m, Origin().Membership
		r.agreement.ancestry = Ancestry{}
		if r.contested() {
			r.remember(Divergence{})
		}
		r.id, r.fence = nobody, fence.New(fence.Lost, r.nonce())
		r.enqueue(Write{State: r.state(), Replace: true}, r.thaw)
	}
}

// mayDifferFrom says whether this node must keep its disk as it is, now that a peer leads after an override. A node that
// was in doubt over some third node has no reason to, if it has shown the same hashes as that peer since the doubt began.
func (r *Replica) mayDifferFrom(leader string) bool {
	compared := r.peer(leader).compared
	agrees := compared.stateAgreesAt != 0 && compared.stateAgreesAt >= r.agreement.ContestedAt
	return compared.differs() || r.diverged() && !agrees
}

// lineageOfLog is the lineage of the log's last entry.
func (r *Replica) lineageOfLog() uint64 {
	if pending := r.pendingMemberships(); len(pending) > 0 {
		return pending[len(pending)-1].Lineage
	}
	return r.membership.Lineage
}

// MachineReset reports that the machine is new, as Output asked.
func (r *Replica) MachineReset() {
	r.machine = machineProgress{}
	r.thaw()
}

func (r *Replica) thaw() {
	if r.frozen--; r.frozen == 0 {
		r.peers, r.contact = map[string]*peer{}, contact{at: never}
		r.agreement.disputedAt = never
		r.Abandon()
		r.stepDown()
	}
}
