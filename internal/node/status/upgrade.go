package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// ObstaclesTo names each member, voting or not, that keeps the cluster from a level.
func ObstaclesTo(level wire.Level, nodes []wire.NodeStatus) (obstacles []string) {
	for _, node := range nodes {
		switch {
		case node.State == wire.NodeUnreachable:
			obstacles = append(obstacles, fmt.Sprintf("%s does not answer, so start it or remove it", node.Name))
		case node.NewestLevel < level:
			obstacles = append(obstacles, fmt.Sprintf("%s knows only level %d, so upgrade it", node.Name, node.NewestLevel))
		case node.State == wire.NodeDiverged: // the cause may be the new release, and the remedy to go back
			obstacles = append(obstacles, fmt.Sprintf("%s has diverged, so find out why first", node.Name))
		}
	}
	return obstacles
}

// DescribeUpgrade takes the cluster's level, the highest that its log names, and what the members have said.
func DescribeUpgrade(level, logged wire.Level, nodes []wire.NodeStatus) wire.Upgrade {
	u := wire.Upgrade{Level: level, NewestLevel: wire.NewestLevel}
	for _, node := range nodes {
		u.NewestLevel = max(u.NewestLevel, node.NewestLevel)
		u.Nodes = append(u.Nodes, wire.NodeUpgrade{Name: node.Name, State: node.State, Build: node.Build, Level: node.Level})
	}
	obstacles := ObstaclesTo(u.NewestLevel, nodes)
	u.CanFinalize = level < u.NewestLevel && len(obstacles) == 0
	u.CanGoBack = logged < u.NewestLevel
	say := func(format string, args ...any) { u.Summary = append(u.Summary, fmt.Sprintf(format, args...)) }
	switch {
	case level == u.NewestLevel:
		say("The cluster is at level %d, which is the newest.", level)
	case u.CanFinalize:
		say("The cluster is at level %d, and every node knows level %d. Run \"logitx upgrade finalize\" to use it.", level, u.NewestLevel)
	default:
		say("The cluster is at level %d, and cannot rise to level %d yet: %s.", level, u.NewestLevel, strings.Join(obstacles, "; "))
	}
	if level < wire.Level2 {
		say("Below level 2, a node of this release serves no site or reader. It only lets you look, back up, mend the nodes and finalize.")
	}
	switch {
	case u.CanGoBack:
		say("Until the upgrade is finalized, any node can go back to a release of level %d.", logged)
	case level < logged:
		say("An attempt to finalize came too late to count, but it is in the ledger, so no node can go back below level %d.", logged)
	case level > wire.Level0:
		say("No node can go back to a release that does not know level %d.", level)
	}
	u.Summary = append(u.Summary, outdatedNotes(logged, nodes)...)
	return u
}

// outdatedNotes names the nodes whose releases cannot read the ledger. Such a node refuses snapshots for as long as it runs.
func outdatedNotes(logged wire.Level, nodes []wire.NodeStatus) (notes []string) {
	for _, node := range nodes {
		if node.State != wire.NodeUnreachable && node.NewestLevel < logged {
			notes = append(notes, fmt.Sprintf("%s knows only level %d, and the ledger needs level %d. It cannot catch up until it is upgraded.", node.Name, node.NewestLevel, logged))
		}
	}
	return notes
}

// noteLevel has status say where an upgrade stands, while one is under way.
func noteLevel(s *wire.Status, logged wire.Level) {
	for _, node := range s.Nodes {
		s.Level = max(s.Level, node.Level)
	}
	logged = max(logged, s.Level)
	if slices.ContainsFunc(s.Nodes, func(node wire.NodeStatus) bool { return node.NewestLevel > s.Level }) && s.Readable {
		s.Summary = append(s.Summary, DescribeUpgrade(s.Level, logged, s.Nodes).Summary...)
	} else {
		s.Summary = append(s.Summary, outdatedNotes(logged, s.Nodes)...)
	}
}
