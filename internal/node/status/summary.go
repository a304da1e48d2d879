package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// summarise fills in the verdict of a status that has only its Node and its Nodes, which are in the order of the members.
func summarise(s *wire.Status, membership *ledger.Membership) {
	for i, member := range membership.Members {
		if member.Zone != "" {
			s.Nodes[i].Zone = member.Zone
			s.Nodes[i].Share = float64(member.Keeps.Len()) / roster.PartitionCount
			s.Nodes[i].Leaving = member.Leaving
		}
	}
	s.Leader = leaderOf(s.Nodes)
	if membership.Seats() == 0 { // these are not members, but the nodes that this node's file names
		s.Summary = summaryWithoutMembership(s)
		return
	}

	a := assess(membership, s.Nodes)
	s.Readable = s.Leader != "" && a.margin(a.atLeast(gradeAnswers)) >= 0
	s.Serving = s.Leader != "" && a.margin(a.atLeast(gradeStores)) >= 0
	s.Healthy = s.Serving && len(a.troubles) == 0
	if s.Serving {
		s.Tolerates = a.tolerance()
		s.Survives = min(s.Tolerates.Stops, s.Tolerates.DiskLosses)
	}
	s.Summary = slices.Concat([]string{a.headline(s)}, a.troubles, a.relievedNotes(), a.rebootWarning(s), trustNotes(s.Nodes), setAsideNotes(s.Nodes))
}

// relievedNotes explains the members without a share. That is no problem, since their zones are whole without them.
func (a *assessment) relievedNotes() (notes []string) {
	for _, m := range a.membership.Members {
		if m.Zone != "" && m.Holds.IsZero() && !m.Leaving {
			notes = append(notes, fmt.Sprintf("%s was out for long, so the rest of zone %s has taken over its shards. It gets a share again once it has been sound for a while.", m.Name, m.Zone))
		}
	}
	return notes
}

// leaderOf names the node that leads in the highest term, if any does.
func leaderOf(nodes []wire.NodeStatus) string {
	var leader wire.NodeStatus
	for _, n := range nodes {
		if n.Leads && n.Term >= leader.Term {
			leader = n
		}
	}
	return leader.Name
}

// summaryWithoutMembership is for a node with an empty disk that has yet to learn who the members are.
func summaryWithoutMembership(s *wire.Status) []string {
	headline := fmt.Sprintf("Unknown: %s has an empty disk and has not heard from a member, so it cannot tell how the cluster is. "+
		"Ask another node. If no node has data, the cluster will not start by itself: put the disks back, restore a backup, "+
		"or for a new cluster run `logitx create`.", s.Node)
	summary := []string{headline}
	for _, n := range s.Nodes {
		for _, p := range problemsOf(n) {
			summary = append(summary, p.words)
		}
	}
	return summary
}

func (a *assessment) headline(s *wire.Status) string {
	switch {
	case s.Serving && s.Closed != nil:
		return fmt.Sprintf("Closed: %s, and %s leads. The cluster %s.", a.whatWorks(), s.Leader, a.whatItSurvives(s))
	case s.Serving:
		return fmt.Sprintf("Serving: %s, and %s leads. The cluster %s.", a.whatWorks(), s.Leader, a.whatItSurvives(s))
	case s.Readable:
		return fmt.Sprintf("Not serving uploads, as far as %s can see: %s%s. Reads go on. It resumes by itself when enough nodes have room.",
			s.Node, a.whatWorks(), a.whatIsLacking())
	case a.margin(a.atLeast(gradeStores)) >= 0:
		return fmt.Sprintf("Not serving: %s, and they are electing a leader.", a.whatWorks())
	}
	return fmt.Sprintf("Not serving, as far as %s can see: %s%s. %s", s.Node, a.whatWorks(), a.whatIsLacking(), a.outlook())
}

func (a *assessment) whatWorks() string {
	healthy, storing := a.count(a.atLeast(gradeAnswers)), a.count(a.atLeast(gradeStores))
	withRoom := ""
	if storing < healthy {
		withRoom = fmt.Sprintf(", %d of them with room for uploads", storing)
	}
	if a.membership.Zoned() {
		return fmt.Sprintf("%d of %d zones are whole, with %d of %d nodes sound%s", a.wholeZones(), a.units(), healthy, len(a.nodes), withRoom)
	}
	return fmt.Sprintf("%d of %d nodes are sound%s", healthy, a.units(), withRoom)
}

// whatIsLacking goes on from whatWorks, when that is too little.
func (a *assessment) whatIsLacking() string {
	healthy := a.atLeast(gradeAnswers)
	switch {
	case !a.membership.Zoned():
		return fmt.Sprintf(", and %d are needed", a.majority())
	case a.voteMargin(healthy) < 0:
		return fmt.Sprintf(". Of the voters %d are sound, and %d are needed", a.voters(healthy), a.majority())
	case a.copyMargin(healthy) < 0:
		return fmt.Sprintf(". Some shards have a sound node in fewer than %d zones", a.units()/2+1)
	}
	return fmt.Sprintf(". Some shards have a sound node with room in fewer than %d zones", a.units()/2+1)
}

func (a *assessment) whatItSurvives(s *wire.Status) string {
	zoned := a.membership.Zoned()
	const kinds = "whether by a stop, a reboot or the loss of a disk"
	switch {
	case s.Survives > 0 && zoned:
		return fmt.Sprintf("can survive the loss of any %d of the zones, with all of their nodes, %s", s.Survives, kinds)
	case s.Survives > 0:
		return fmt.Sprintf("can survive the loss of any %d, %s", s.Survives, kinds)
	case s.Tolerates.Stops > 0:
		return "would go on if a node stopped or rebooted, but may not survive the loss of a disk"
	case zoned:
		return "may not survive the loss of a node in another zone"
	case a.count(a.atLeast(gradeReliable)) < a.count(a.atLeast(gradeStores)) || a.margin(a.atLeast(gradeStores)) > 0:
		return "may not survive the loss of a node"
	case a.count(a.atLeast(gradeStores)) < a.count(a.atLeast(gradeAnswers)):
		return "cannot survive the loss of any sound node that has room"
	}
	return "cannot survive the loss of any sound node"
}

// outlook says whether a cluster that has too few nodes will resume without an operator.
func (a *assessment) outlook() string {
	var stuck []string
	for _, n := range a.nodes {
		if n.NeedsOperator {
			stuck = append(stuck, n.Name)
		}
	}
	if a.margin(func(i int) bool { return !a.nodes[i].NeedsOperator }) < 0 {
		return fmt.Sprintf("It will not resume until an operator acts: see what is said of %s below.", strings.Join(stuck, " and "))
	}
	return "It resumes by itself when they are back."
}

// rebootWarning says when a reboot would cost more than the time that it takes, and how to avoid that.
func (a *assessment) rebootWarning(s *wire.Status) []string {
	if !s.Serving || s.Tolerates.Reboots == a.units() {
		return nil
	}
	absent := a.absentFromRollCall()
	if len(absent) == 0 {
		return []string{"Reboot nothing while uploads are under-replicated: a node that has rebooted waits for every upload that it lacks."}
	}
	if !slices.ContainsFunc(s.Nodes, func(n wire.NodeStatus) bool { return n.State != wire.NodeUnreachable && !n.TrustsDisk }) {
		return nil
	}
	if voters := a.membership.Voters(); len(voters) == 1 {
		return []string{fmt.Sprintf("If %s reboots or loses power now, the cluster may stop until %s can take part, because the only voter cannot prove "+
			"that its disk is not from before the cluster grew. To avoid this, start what is missing, take out a member that will not come "+
			"with `logitx node remove`, or keep the rollback marker on a second device.", voters[0], strings.Join(absent, " and "))}
	}
	who := "another node reboots or loses power"
	if reboots := s.Tolerates.Reboots; reboots > 0 && a.membership.Zoned() {
		who = fmt.Sprintf("more than %d of the other zones reboot or lose power together", reboots)
	} else if reboots > 0 {
		who = fmt.Sprintf("more than %d of the other nodes reboot or lose power together", reboots)
	}
	return []string{fmt.Sprintf("If %s now, the cluster may stop until %s can take part again or you run `logitx node vouch`, because a rebooted node "+
		"cannot prove that its disk was not restored from a backup. To avoid this, repair what is broken first, remove a dead node with "+
		"`logitx node remove`, or keep the rollback markers on a second device. One clean reboot at a time costs only the time that it takes, if the "+
		"init system announces it to the node, as deploy/logitx.service does.", who, strings.Join(absent, " and "))}
}
