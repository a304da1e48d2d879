package compat

import (
	"os"
	"path/filepath"
	"testing"
)

// A node that goes back between its answer and the finalizing has a disk of the old level, and gets the command from the leader.
// It cannot follow that (L-51), but it must say so, and come to no harm.
func TestANodeThatGoesBackJustBeforeTheFinalizingStopsAndLosesNothing(t *testing.T) {
	forServingReleases(t, func(t *testing.T, commit string) {
		c := newCluster(t, needReleases(t, commit), 3)
		c.found(3, c.old, []string{"init"}, c.new)
		c.enrolPythonSites()
		data, before := c.config(3).DataDir, filepath.Join(c.dir, "before")
		c.stop(3, restart)
		require(t, os.Rename(data, before))
		require(t, os.CopyFS(data, os.DirFS(before)))
		c.start(3, c.new)
		c.awaitHealth()
		c.run(c.new, "upgrade", "finalize")

		c.stop(3, restart)
		require(t, os.RemoveAll(data))
		require(t, os.Rename(before, data))
		c.start(3, c.old)
		c.expectStopped(3)
		c.expectReceipts("")
		c.start(3, c.new)
		c.awaitHealth()
		c.expectAgreement()
	})
}
