package replica

import "github.com/lanternway/logitx/internal/ledger/fence"

// CanSpare says whether a majority of the voters, without the named node, are running on disks that are not known to be lost.
func (r *Replica) CanSpare(name string) bool {
	if r.frozen > 0 || r.overridden() || r.diverged() { // this node has nothing to give back
		return false
	}
	var others []uint64
	for _, member := range r.known.Members {
		if report, ok := r.recent(member.Name); ok && member.Name != name && report.Trust != fence.Lost {
			others = append(others, member.Replica)
		}
	}
	return r.known.IsMajority(others)
}
