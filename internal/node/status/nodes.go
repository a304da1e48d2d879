package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// panicNotes leave the cluster healthy, since the upgrade that mends the bug waits for health after each node.
func panicNotes(nodes []wire.NodeStatus) (notes []string) {
	for _, n := range nodes {
		if len(n.PanickedJobs) > 0 {
			notes = append(notes, fmt.Sprintf("A bug in logitx has ended this work on %s, and may keep doing so: %s. Please report the lines of its log that have the word \"panic\".",
				n.Name, strings.Join(n.PanickedJobs, "; ")))
		}
	}
	return notes
}

// noteLaterMembership keeps a node that has yet to hear of a change of nodes from saying that all is done.
func noteLaterMembership(s *wire.Status, epoch uint64) {
	if i := slices.IndexFunc(s.Nodes, func(n wire.NodeStatus) bool { return n.Epoch > epoch }); s.Healthy && i >= 0 {
		s.Healthy = false
		s.Summary = append(s.Summary, fmt.Sprintf("%s knows of a change to the members that %s had not heard of, so this list may be out of date. Ask again.", s.Nodes[i].Name, s.Node))
	}
}

// trustNotes tells the operator which nodes resume on the evidence alone.
func trustNotes(nodes []wire.NodeStatus) []string {
	var names []string
	for _, n := range nodes {
		if n.TrustsDisk {
			names = append(names, n.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("trust_disk is set on %s: after a power cut such a node resumes with any majority, unless its disk looks restored. "+
		"Never restore an image or snapshot of its disk, which could lose receipts.", strings.Join(names, ", "))}
}

// setAsideNotes says where damaged files are. They are no trouble to the cluster, which has replaced what they held.
func setAsideNotes(nodes []wire.NodeStatus) (notes []string) {
	const megabyte = 1 << 20
	for _, n := range nodes {
		if n.SetAsideBytes > 0 {
			notes = append(notes, fmt.Sprintf("%s has set aside %d MB of damaged files in %s. Check its disk, and delete them once the cluster is healthy.",
				n.Name, (n.SetAsideBytes+megabyte-1)/megabyte, n.SetAsideIn))
		}
	}
	return notes
}

// snapshotNotes warns of nodes that could not install a snapshot, which they must write beside the state that they have.
func snapshotNotes(nodes []wire.NodeStatus) (notes []string) {
	for _, n := range nodes {
		if n.FreeBytes > 0 && n.FreeBytes < n.StateBytes && !n.DiskFull {
			notes = append(notes, fmt.Sprintf("%s has %d MB free, and would need %d MB to catch up from a snapshot if it fell far behind. Enlarge its disk.",
				n.Name, n.FreeBytes/1e6, n.StateBytes/1e6))
		}
	}
	return notes
}
