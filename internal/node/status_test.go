package node_test

import (
	"strings"
	"testing"
)

// Such a node applies what the others commit, and so looks well, but the others could commit nothing without each other.
func TestANodeThatCannotWriteItsLogIsNotCountedOn(t *testing.T) {
	nodes := startCluster(t, 3)
	leader, follower := nodes[0], nodes[1]
	waitUntil(t, "the cluster can survive a failure", func() bool { return leader.Status(t.Context()).Survives == 1 })

	follower.noRoomForLog.Store(true)
	waitUntil(t, "status says that it cannot, and why", func() bool {
		status := leader.Status(t.Context())
		return status.Survives == 0 && strings.Contains(strings.Join(status.Summary, " "), "cannot write its log")
	})

	follower.noRoomForLog.Store(false)
	waitUntil(t, "the node counts again", func() bool { return leader.Status(t.Context()).Healthy })
}
