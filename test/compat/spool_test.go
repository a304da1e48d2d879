package compat

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

var root = must(filepath.Abs("../.."))

// python is that of the project's environment, which has this release's package.
var python = sync.OnceValues(func() (string, error) {
	_, err := os.Stat(filepath.Join(root, ".venv/installed-test"))
	if err != nil {
		install := exec.Command("make", "--silent", "-C", root, ".venv/installed-test")
		install.Stderr = os.Stderr
		err = install.Run()
	}
	return filepath.Join(root, ".venv/bin/python"), err
})

func TestAnOldSpoolKeepsItsReceiptsAndSendsTheRest(t *testing.T) {
	forEachLevel(t, func(t *testing.T, commit string) {
		if testing.Short() {
			t.Skip("slow")
		}
		dir := unpack(t, commit)
		n, _ := serveDisk(t, commit, filepath.Join(dir, "disk"))
		n.finalizeIfBelowLevel2(t, commit)
		n.expectSpoolSent(t, dir)
		n.expectVerified(t)
	})
}

func TestAnOldAgentsFolderKeepsItsModels(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	forEach(t, []string{level1, level2, level3}, func(t *testing.T, commit string) {
		dir := unpack(t, commit)
		n, _ := serveDisk(t, commit, filepath.Join(dir, "disk"))
		n.finalizeIfBelowLevel2(t, commit)
		n.runSite(t, filepath.Join(dir, "agent/clinic-0.json"), "testdata/run_agent.py", filepath.Join(dir, "agent"))
		n.expectVerified(t)
	})
}

func TestAnAgentsFolderOfLevel0KeepsItsModelAndItsHolds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	dir := unpack(t, level0+"-agent")
	n, _ := serveDisk(t, level0, filepath.Join(dir, "disk"))
	expect := func(outcome string) {
		t.Helper()
		n.runSite(t, filepath.Join(dir, "agent/clinic-0.json"), "testdata/run_holding_agent.py", filepath.Join(dir, "agent"), outcome)
	}
	n.finalize(t, wire.Level0)
	expect("rolled-back")
	expect("held")
	for i := range 4 {
		site := fmt.Sprintf("/v1/exchanges/triage/sites/hospital-%d", i)
		require(t, n.admin.Call(bounded(t), http.MethodPatch, site, wire.Amendment{Withdraw: new(true)}, nil))
	}
	expect("withdrawn")
	n.expectVerified(t)
}

// finalizeIfBelowLevel2 does what it takes for sites to be served.
func (n *node) finalizeIfBelowLevel2(t *testing.T, commit string) {
	if level := levelOf[commit]; level < wire.Level2 {
		n.finalize(t, level)
	}
}

// expectSpoolSent has this release's client open the spool in dir.
func (n *node) expectSpoolSent(t *testing.T, dir string) {
	t.Helper()
	file := filepath.Join(dir, "site/hospital-0.json")
	n.runSite(t, file, "testdata/send_spool.py", file)
}

// runSite points a file of credentials at the node, and runs Python. The site keeps its token and its old authority,
// by which the spool knows the cluster, and trusts the test's authority as well.
func (n *node) runSite(t *testing.T, file string, args ...string) {
	t.Helper()
	credentials, bundle := readJSON[map[string]any](t, file), filepath.Join(t.TempDir(), "ca.pem")
	credentials["addresses"] = n.admin.Credentials().Addresses
	require(t, config.WriteJSON(file, credentials))
	require(t, os.WriteFile(bundle, []byte(n.cfg.CA), 0o600))
	site := exec.CommandContext(bounded(t), must(python()), args...)
	site.Env = append(os.Environ(), "LOGITX_CA_BUNDLE="+bundle)
	if out, err := site.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
