package fence

import (
	"slices"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// A rollback marker in memory does not outlive a reboot. So a node whose machine is going down erases its marker,
// and deposits it with one other voter, the holder. The node's next process gets it back, and compares it with the
// disk as it would its own. The marker speaks only for the log: the node is then Voting, and must still show that it
// has its payloads, as after any reboot.
//
// That is safe only if no process of the node has taken part in Raft since the deposit. Otherwise the marker is out
// of date, and would vouch for an image of the disk that was taken during the reboot. A process can have come
// back in four ways, and each is ruled out by something else:
//
//   - With its own marker. That was erased before the deposit was sent.
//   - With this deposit. The holder returns it only to the first later process that it hears. See Custody.
//   - By a roll call. Every voter answers that, so while the holder votes it has heard that process, and the same rule applies.
//     An operator may have the holder excused from it, but only by stating that the holder has stopped, and so holds nothing.
//   - By a leader. A majority of the others then has the ticket of that process. So the present process
//     needs a majority, counting itself, to confirm that they have no such ticket. See Claim.

// Deposit is a marker that a node has left with another.
type Deposit struct {
	// Stamp is that of the last write to the log that the node acknowledged.
	Stamp uint64
	// Membership is the newest that the node knew to be committed when it shut down.
	Membership *roster.Membership
	// Holder is the holder's replica id.
	Holder uint64
}

// Custody is what a holder keeps for one other node. It must stay in memory: on a disk, it could be rolled back
// to before the deposit was claimed.
type Custody struct {
	deposit *Deposit
	// claimant is the ticket of the first process that was heard after the one that made the deposit, or 0.
	claimant uint64
}

// Hear takes every report of the node, in order. The process that has made a deposit repeats it in each of its
// reports, so one without a deposit is from a later process. The ticket is 0 if that process needs no help.
func (c *Custody) Hear(deposit *Deposit, ticket uint64) {
	switch {
	case deposit != nil:
		*c = Custody{deposit: deposit}
	case ticket != 0 && (c.claimant == 0 || c.claimant == ticket):
		c.claimant = ticket
	default:
		*c = Custody{}
	}
}

// Holds says whether there is a deposit that no process has claimed yet.
func (c *Custody) Holds() bool { return c.deposit != nil && c.claimant == 0 }

// Claimed returns the deposit if it belongs to the process that was heard last, and otherwise nil.
// It may be sent to that process any number of times, so a lost message does no harm.
func (c *Custody) Claimed() *Deposit {
	if c.claimant == 0 {
		return nil
	}
	return c.deposit
}

// Claim is what a process that has got its marker back asks the voters to confirm: that no earlier process
// has been readmitted after the membership Since, and that no roll call can have left out the holder.
type Claim struct {
	// Since is committed, and has the ticket that the node had at its deposit.
	Since *roster.Membership
	// Claimant and Holder are replica ids.
	Claimant, Holder uint64
}

// Fits says whether a log has nothing against the claim. The ticket is that of the process that makes it.
// committed is the membership in force there, and pending are the later ones in that log.
//
// Only the log's last membership may change the voters, and only while it is pending. One step changes at most one
// voter, so a majority that commits anything after it has a node in common with the majority that confirms.
// After a second step that need not be so. The claimant must then claim anew, from the later membership.
func (c *Claim) Fits(ticket uint64, committed *roster.Membership, pending []*roster.Membership) bool {
	for i, m := range pending {
		mayChangeVoters := i == len(pending)-1
		if m.Epoch > c.Since.Epoch && !(c.survives(m, ticket) && (mayChangeVoters || m.HasVotersOf(c.Since))) {
			return false
		}
	}
	// Here even the claimant's own ticket will not do, since it may have replaced that of an earlier process.
	return committed.Epoch <= c.Since.Epoch || c.survives(committed) && committed.HasVotersOf(c.Since)
}

// survives says whether the holder votes in a membership, and the claimant has no new ticket there but the allowed ones.
func (c *Claim) survives(m *roster.Membership, allowed ...uint64) bool {
	atDeposit, _ := c.Since.Replica(c.Claimant)
	member, listed := m.Replica(c.Claimant)
	return m.Votes(c.Holder) && (!listed || member.Ticket == atDeposit.Ticket || slices.Contains(allowed, member.Ticket))
}

// Confirms says whether this node can confirm a claim. The arguments are those of Claim.Fits.
func (f *Fence) Confirms(c *Claim, ticket uint64, committed *roster.Membership, pending []*roster.Membership) bool {
	// A node that is not yet voting may itself have forgotten a ticket.
	return f.trust >= Voting && c.Fits(ticket, committed, pending)
}

// Returned takes a deposit that its holder has returned to this very process, and that matches the log as the
// process found it. self is the node's replica id.
func (f *Fence) Returned(d *Deposit, self uint64) {
	if f.trust == Doubtful && f.claim == nil && d.Membership.Votes(d.Holder) {
		f.claim = &Claim{Since: d.Membership, Claimant: self, Holder: d.Holder}
		f.confirmed = []uint64{self}
	}
}

// Reclaim takes the newest membership that the node knows to be committed. If that has other voters than
// the claim's, and has nothing against the claim, then it is those voters who must confirm.
func (f *Fence) Reclaim(m *roster.Membership) {
	c := f.Unconfirmed()
	if c != nil && m.Epoch > c.Since.Epoch && !m.HasVotersOf(c.Since) && m.Votes(c.Claimant) && c.survives(m) {
		f.claim = &Claim{Since: m, Claimant: c.Claimant, Holder: c.Holder}
		f.confirmed = []uint64{c.Claimant}
	}
}

// Unconfirmed returns the claim for as long as the node needs confirmations, or nil.
func (f *Fence) Unconfirmed() *Claim {
	if !f.Silent() {
		return nil
	}
	return f.claim
}

// Confirm takes a voter's confirmation to this very process, of its claim from the membership of that epoch.
// It says whether that has lifted the fence.
func (f *Fence) Confirm(name string, epoch uint64) bool {
	c := f.Unconfirmed()
	if c == nil || epoch != c.Since.Epoch {
		return false
	}
	if voter, _ := c.Since.Named(name); !slices.Contains(f.confirmed, voter.Replica) {
		f.confirmed = append(f.confirmed, voter.Replica)
	}
	if !c.Since.IsMajority(f.confirmed) {
		return false
	}
	f.trust = Voting
	return true
}
