package replica

import (
	"slices"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Damage that a running node finds on its disk breaks none of its promises, because its log and its machine are in
// memory too. So the node stays a full member while the host mends the disk. Were it to start again from nothing,
// one more lost disk would stop a cluster of three for good.

// RewriteLog queues a write of the whole log, in place of what the disk has. It does nothing if the log on the disk
// is about to be replaced anyway, or must be left alone.
func (r *Replica) RewriteLog() {
	r.drain()
	if r.frozen == 0 && !r.writes.replace {
		r.save(Write{Replace: true, Entries: slices.Clip(r.log.entries)})
	}
}

// SetStateDamaged says whether the machine's files are bad. Such a machine cannot give a snapshot, so the node passes
// on the lead if it can.
func (r *Replica) SetStateDamaged(damaged bool) { r.machine.damaged = damaged }

// SetReplacingState says whether the host has stopped applying entries in order to fetch a peer's machine.
func (r *Replica) SetReplacingState(replacing bool) { r.machine.replacing = replacing }

// StateSource returns a peer whose machine can replace this node's. There is none while this node leads.
func (r *Replica) StateSource() (roster.Address, bool) {
	var sources []roster.Address
	for _, member := range r.known.Members {
		report, heard := r.recent(member.Name)
		if member.Name != r.Self.Name && heard && report.Ready && !report.StateDamaged {
			sources = append(sources, member.Address())
		}
	}
	if len(sources) == 0 || r.leads() || r.frozen > 0 {
		return roster.Address{}, false
	}
	return sources[r.Rand.IntN(len(sources))], true
}

// HasCommitted says whether this node's own log has reached a mark, and committed it. A machine at such a mark is one
// that this node would have come to by itself.
func (r *Replica) HasCommitted(mark Mark) bool {
	sameLogIncarnation := mark.Membership.LogIncarnation == r.membership.LogIncarnation
	sameLog := mark.At.Index <= r.log.processed && r.log.has(mark.At) && r.log.hashAt(mark.At.Index) == mark.LogHash
	// A contested node that took a peer's state would seem to confirm that state.
	return r.frozen == 0 && sameLogIncarnation && sameLog && !r.contested()
}
