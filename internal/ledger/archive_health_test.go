package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/ledger"
)

// An operator who wipes the next disk as soon as this node is healthy takes another copy of the archive away.
func TestAWipedNodeIsNotHealthyBeforeItHasTheArchive(t *testing.T) {
	c := newCluster(t, 3, 0)
	released := make(chan struct{})
	defer close(released)
	n := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return !n.Leads() })]
	n.kill()
	n.wipe()
	n.archive = &gappedArchive{released: released}
	n.start()
	var s ledger.Status
	c.until("the node is healthy, or waits for the archive", func() bool {
		s = n.Status()
		return s.State == ledger.Healthy || strings.Contains(s.Why, "archive")
	})
	if s.State == ledger.Healthy {
		t.Error("the node is healthy, and has fetched none of the archive")
	}
}
