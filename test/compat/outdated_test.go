package compat

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

const howToUpdate = "Install the logitx package of release"

var outdatedReleases = []string{level0, level1}

func TestAClusterBelowLevel2IsBackedUpMendedAndFinalizedBeforeItServes(t *testing.T) {
	forEach(t, outdatedReleases, func(t *testing.T, commit string) {
		r := needReleases(t, commit)
		c := newCluster(t, r, 3)
		c.found(3, c.old, []string{"init"}, c.old)
		c.enrolPythonSites()
		c.expectReceipts(c.oldPython)
		c.install(1, c.new, restart)
		c.install(2, c.new, crash)
		c.stop(3, crash) // for good

		c.run(c.new, "backup", "backup", "--timeout", "2m")
		c.run(c.new, "verify")
		c.expectRefusal("needs level 2", c.new, strings.Fields("site add late --exchange xray --out late.json")...)
		c.expectRefusal("serves no site or reader", c.new, strings.Fields("exchange show xray --credentials client.json --timeout 3s")...)
		c.expectRefusal("node3 does not answer", c.new, "upgrade", "finalize")
		c.run(c.new, "node", "remove", "node3", "--timeout", "2m")
		eventually(t, func() error { // the site is turned away, and must be named all the same
			_, _ = c.try([]string{"PYTHONPATH=" + c.oldPython}, must(python()), "-c", "import logitx; logitx.Site('client.json').generation()")
			if said := c.run(c.new, "upgrade", "status"); !strings.Contains(said, "site client of xray") {
				return errors.New(said)
			}
			return nil
		})
		c.expectRefusal("site client of xray", c.new, "upgrade", "finalize")
		c.run(c.new, "upgrade", "finalize", "--refuse-old-clients")
		c.expectReceipts("")
		c.run(c.new, "verify")
	})
}

// The cluster has come through release 0.3, which served them.
func TestOutdatedSitesAreNamedAndThenRefusedAndLoseNoUpload(t *testing.T) {
	forEach(t, outdatedReleases, func(t *testing.T, commit string) {
		outdated := needReleases(t, commit).oldPython
		c := newCluster(t, needReleases(t, level2), 3)
		c.found(3, c.old, []string{"init"}, c.new)
		c.enrolPythonSites()
		if said := c.run(c.new, "upgrade", "status"); !strings.Contains(said, "2 sites and readers have not called") {
			t.Errorf("before any site has called: %s", said)
		}
		c.expectReceipts(outdated)
		c.run(c.new, "doctor", "--credentials", "client.json")
		c.run(c.new, "upgrade", "status", "--credentials", c.adminAt(2)) // node2 now has what node1 has heard
		c.install(1, c.new, crash)
		c.expectRefusal("site client of xray, site agent of xray", c.new, "upgrade", "finalize", "--credentials", c.adminAt(1))
		c.expectUpgrade(wire.Level2, true, true, wire.NewestLevel, wire.NewestLevel, wire.NewestLevel)

		admin := must(client.New(c.admin(), client.Options{}))
		defer admin.Close()
		wantReceipts := func(want ...uint64) {
			t.Helper()
			for i, site := range must(admin.Sites(bounded(t), "xray")) {
				if site.Receipts != want[i] {
					t.Errorf("%s has %d receipts, and not %d", site.Name, site.Receipts, want[i])
				}
			}
		}
		require(t, os.WriteFile(filepath.Join(c.dir, "weights"), []byte("2"), 0o600))
		for _, args := range [][]string{{"outdated.py", c.new, "upgrade", "finalize", "--refuse-old-clients"}, {"client.py", outdated}, {"agent.py", "run", "site.toml", "--once"}} {
			if said, err := c.try([]string{"PYTHONPATH=" + outdated}, must(python()), args...); err == nil || !strings.Contains(said+err.Error(), howToUpdate) {
				t.Errorf("%s says %s, %v", args[0], said, err)
			}
		}
		wantReceipts(3, 2)
		c.run(must(python()), "-c", "import logitx; logitx.Site('client.json').flush(120)")
		c.run(must(python()), "agent.py", "run", "site.toml", "--once")
		wantReceipts(5, 4)
	})
}

func TestASiteThatHasBeenUpdatedDoesNotHoldTheFinalizingUp(t *testing.T) {
	t.Parallel()
	outdated := needReleases(t, level1).oldPython
	c := newCluster(t, needReleases(t, level2), 1)
	c.found(1, c.old, []string{"init"}, c.new)
	c.enrolPythonSites()
	c.expectReceipts(outdated)
	c.expectReceipts(c.oldPython)
	c.run(c.new, "upgrade", "finalize")
}

// Such a client does not tell a restore's undone uploads from new ones, so a repeated withdrawal could not end them.
func TestAnOutdatedSiteIsRefusedAtLevel2WhileUndoneUploadsMayReturn(t *testing.T) {
	t.Parallel()
	outdated := needReleases(t, level1).oldPython
	c := newCluster(t, needReleases(t, level2), 3)
	c.found(3, c.old, []string{"init"}, c.old)
	c.enrolPythonSites()
	c.stop(2, crash)
	c.stop(3, crash)
	eventually(t, func() error {
		_, err := c.try(nil, c.old, "node", "override", "node1", "--confirm")
		return err
	})
	c.stop(1, restart)
	c.start(1, c.new)
	c.run(c.new, "audit-log", "--timeout", "2m")
	if said, err := c.try([]string{"PYTHONPATH=" + outdated}, must(python()), "client.py", outdated); err == nil || !strings.Contains(said, howToUpdate) {
		t.Errorf("the site says %s, %v", said, err)
	}
	c.expectReceipts(c.oldPython)
}
