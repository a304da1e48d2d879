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
//   - By a roll call. Every voter answers that, so the holder heard that process, and the same rule applies.
//   - By a leader. A majority of the others then has the ticket of that process. So the present process
//     needs a majority, counting itself, to confirm that they have no such ticket. See Confirms.

// Deposit is a marker that a node has left with another.
type Deposit struct {
	// Stamp is that of the last write to the log that the node acknowledged.
	Stamp uint64
	// Membership is the newest that the node knew to be committed when it shut down.
	Membership *roster.Membership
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

// Confirms says whether this node can confirm that no leader has readmitted an earlier process of the named
// node since its deposit, which was made under the membership since. The ticket is that of the process that asks.
// committed is the membership in force here, and pending are the later ones in this node's log.
//
// A change of voters is refused too, since the majority that readmits a node need then have nobody
// in common with the majority that confirms.
func (f *Fence) Confirms(name string, ticket uint64, since, committed *roster.Membership, pending []*roster.Membership) bool {
	if f.trust < Voting {
		return false // this node may itself have forgotten a ticket
	}
	atDeposit, _ := since.Named(name)
	harmless := func(m *roster.Membership, tickets ...uint64) bool {
		member, _ := m.Named(name)
		return m.Epoch <= since.Epoch || m.HasVotersOf(since) && slices.Contains(tickets, member.Ticket)
	}
	for _, m := range pending {
		if !harmless(m, atDeposit.Ticket, ticket) {
			return false
		}
	}
	// Here even the asker's own ticket will not do, since it may have replaced that of an earlier process.
	return harmless(committed, atDeposit.Ticket)
}

// claim is a deposit that has come back and matches the disk, while it waits for confirmations.
type claim struct {
	since *roster.Membership
	// confirmed has the replica ids of those that have confirmed.
	confirmed []uint64
}

// Returned takes a deposit that its holder has returned to this very process, and that matches the log as the
// process found it. self is the node's replica id.
func (f *Fence) Returned(d *Deposit, self uint64) {
	if f.trust == Doubtful && f.claim == nil {
		f.claim = &claim{since: d.Membership, confirmed: []uint64{self}}
	}
}

// Unconfirmed returns the membership of a returned deposit for as long as the node needs confirmations, or nil.
func (f *Fence) Unconfirmed() *roster.Membership {
	if f.claim == nil || !f.Silent() {
		return nil
	}
	return f.claim.since
}

// Confirm takes a voter's confirmation to this very process. It says whether that has lifted the fence.
func (f *Fence) Confirm(voter uint64) bool {
	since := f.Unconfirmed()
	if since == nil || slices.Contains(f.claim.confirmed, voter) {
		return false
	}
	f.claim.confirmed = append(f.claim.confirmed, voter)
	if !since.IsMajority(f.claim.confirmed) {
		return false
	}
	f.trust = Voting
	return true
}
