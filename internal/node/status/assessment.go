package status

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// An assessment works out what the cluster can do and survive, from what each member says of itself. It errs on
// the safe side: the cluster may survive more than the assessment says, and must never survive less.
//
// Failures are counted in nodes or, if the cluster has zones, in whole zones.
type assessment struct {
	membership *ledger.Membership
	// nodes and grades are in the order of the members.
	nodes  []wire.NodeStatus
	grades []grade
	// troubles are the words of every problem.
	troubles []string
}

func assess(membership *ledger.Membership, nodes []wire.NodeStatus) *assessment {
	a := &assessment{membership: membership, nodes: nodes, grades: make([]grade, len(nodes))}
	for i, member := range membership.Members {
		problems := problemsOf(nodes[i])
		if membership.Zoned() {
			problems = append(problems, movesOf(member)...)
		}
		a.grades[i] = gradeComplete
		for _, p := range problems {
			a.grades[i] = min(a.grades[i], p.limit)
			a.troubles = append(a.troubles, p.words)
		}
	}
	a.noteBrokenLinks()
	if seats := membership.Seats(); seats < len(membership.Zones()) {
		a.troubles = append(a.troubles, fmt.Sprintf("Only %d of the zones have a voter yet.", seats))
	}
	return a
}

// A selection picks some of the members, by index.
type selection func(i int) bool

func (a *assessment) atLeast(least grade) selection {
	return func(i int) bool { return a.grades[i] >= least }
}

// count is how many members are selected.
func (a *assessment) count(selected selection) int {
	count := 0
	for i := range a.nodes {
		if selected(i) {
			count++
		}
	}
	return count
}

// voters is how many of the selected members have a vote.
func (a *assessment) voters(selected selection) int {
	return a.count(func(i int) bool { return selected(i) && a.membership.Members[i].Voter })
}

// majority is how many voters the ledger needs. A node that is being replaced still has a seat, which counts as failed.
func (a *assessment) majority() int { return a.membership.Seats()/2 + 1 }

// voteMargin is how many failures the selected members could suffer and still commit to the ledger.
// It is negative if they cannot commit now.
func (a *assessment) voteMargin(selected selection) int {
	margin := a.voters(selected) - a.majority()
	if a.membership.Zoned() && a.membership.Seats() > len(a.membership.Zones()) && margin > 0 {
		margin-- // one zone has two votes for a moment
	}
	return margin
}

// copyMargin is how many failures the selected members could suffer and still store a majority of the copies of
// every shard's payloads. It is negative if they do not now.
func (a *assessment) copyMargin(selected selection) int {
	if !a.membership.Zoned() {
		return a.voters(selected) - a.majority()
	}
	var replicas []uint64
	for i, member := range a.membership.Members {
		if selected(i) {
			replicas = append(replicas, member.Replica)
		}
	}
	return a.membership.Margin(replicas)
}

// margin is how many failures the selected members could suffer and still accept uploads to every shard.
func (a *assessment) margin(selected selection) int {
	return min(a.voteMargin(selected), a.copyMargin(selected))
}

// units is how many nodes, or zones, there are to fail.
func (a *assessment) units() int {
	if a.membership.Zoned() {
		return len(a.membership.Zones())
	}
	return a.membership.Seats()
}

// tolerance is what a cluster that is serving can take.
func (a *assessment) tolerance() wire.Tolerance {
	reliable, complete := a.atLeast(gradeReliable), a.atLeast(gradeComplete)
	// Reads of every shard go on as long as one complete copy of it is running.
	completeCopies := a.copyMargin(complete) + a.units()/2 + 1
	t := wire.Tolerance{
		Stops:      max(min(a.margin(reliable), completeCopies-1), 0),
		DiskLosses: max(a.margin(complete), 0),
	}

	// A voter that comes back without its rollback marker is readmitted by a leader, which needs a majority that
	// kept running or kept its markers. Failing that, it needs every answer of its roll call (docs/design/fence.md).
	keepsMarker := func(i int) bool { return reliable(i) && a.nodes[i].RollbackMarker == wire.MarkerOnDevice }
	switch {
	case completeCopies < 1:
		// A node that has rebooted is not in sync until it has every payload, and there may be one that no node can give.
		t.Reboots = max(a.margin(reliable), 0)
	case len(a.absentFromRollCall()) == 0 || a.voteMargin(keepsMarker) >= 0:
		t.Reboots = a.units()
	default:
		t.Reboots = max(a.voteMargin(reliable), 0)
	}
	return t
}

// absentFromRollCall names the nodes that a roll call would ask, and that cannot be relied on to answer.
func (a *assessment) absentFromRollCall() []string {
	var asked []string
	for i, member := range a.membership.Members {
		if member.Voter || member.Heir {
			asked = append(asked, member.Name)
		}
		if member.Voter {
			asked = append(asked, a.nodes[i].RebootNeeds...)
		}
	}
	slices.Sort(asked)
	return slices.DeleteFunc(slices.Compact(asked), func(name string) bool {
		i := slices.IndexFunc(a.membership.Members, func(member ledger.Member) bool { return member.Name == name })
		return i >= 0 && a.grades[i] >= gradeReliable && !a.membership.Members[i].Heir
	})
}

// wholeZones counts the zones in which every node that has work to do is doing it.
func (a *assessment) wholeZones() int {
	whole := a.membership.Zones()
	for i, member := range a.membership.Members {
		needed := member.Voter || member.Heir || !member.Keeps.IsZero()
		if needed && a.grades[i] < gradeStores {
			whole = slices.DeleteFunc(whole, func(zone string) bool { return zone == member.Zone })
		}
	}
	return len(whole)
}
