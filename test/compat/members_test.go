package compat

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternway/logitx/internal/config"
)

// node1 has the earlier release and node2 this one. Each answers a replacement, from a set-up directory that knows of no earlier one.
func TestAMixedClusterReplacesANodeAndKeepsTheOldReleasesRemovals(t *testing.T) {
	r := needReleases(t, level2)
	t.Parallel()
	c := newCluster(t, r, 3)
	c.found(3, c.old, []string{"init"}, c.old)
	c.install(2, c.new, restart)
	stale := map[string][]byte{}
	for _, path := range []string{config.AuthorityFile(c.dir), c.file(1), c.file(2), c.file(3)} {
		stale[path] = must(os.ReadFile(path))
	}
	replace := func(program string, at int, dataDir string) {
		t.Helper()
		revoked := c.config(3).Succession
		c.stop(3, crash)
		require(t, os.RemoveAll(c.config(3).MarkerDir))
		for path, content := range stale {
			require(t, os.WriteFile(path, content, 0o600))
		}
		c.run(program, "node", "replace", "node3", c.hosts[2], "--dir", ".", "--data-dir", filepath.Join(c.dir, dataDir), "--credentials", c.adminAt(at))
		if now := c.config(3).Succession; now <= revoked || c.config(1).SignedRetirements()["node3"] != now {
			t.Fatalf("the new file has the succession %d, and does not end the one with %d", now, revoked)
		}
		c.start(3, program)
		c.awaitHealth()
	}
	replace(c.old, 2, "first")
	replace(c.new, 1, "second")
	replace(c.old, 1, "third")
	replace(c.new, 2, "fourth")

	c.run(c.old, "node", "remove", "node9")
	revoked := c.config(1).Retired["node9"]
	c.install(1, c.new, restart)
	c.run(c.new, "upgrade", "finalize")
	replace(c.new, 1, "fifth")
	c.run(c.new, "node", "add", "node9", "127.0.0.1:1,127.0.0.1:2", "--dir", ".")
	if given := c.config(9).Succession; revoked == 0 || given != revoked {
		t.Errorf("the earlier release ended the certificates of node9 below %d, and its next machine has %d", revoked, given)
	}
}
