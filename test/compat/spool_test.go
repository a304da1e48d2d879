package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/config"
)

var root = must(filepath.Abs("../.."))

// python is that of the project's environment, which has this release's package.
var python = sync.OnceValues(func() (string, error) {
	_, err := os.Stat(filepath.Join(root, ".venv/installed"))
	if err != nil {
		install := exec.Command("make", "--silent", "-C", root, ".venv/installed")
		install.Stderr = os.Stderr
		err = install.Run()
	}
	return filepath.Join(root, ".venv/bin/python"), err
})

func TestAnOldSpoolKeepsItsReceiptsAndSendsTheRest(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	dir := unpack(t, level0)
	n, _ := serveDisk(t, filepath.Join(dir, "disk"))
	n.expectSpoolSent(t, dir)
	n.expectVerified(t)
}

// expectSpoolSent has this release's client open the spool in dir. The site keeps its token and its old authority,
// by which the spool knows the cluster, and trusts the test's authority as well.
func (n *node) expectSpoolSent(t *testing.T, dir string) {
	t.Helper()
	file, bundle := filepath.Join(dir, "site/hospital-0.json"), filepath.Join(dir, "ca.pem")
	credentials := readJSON[map[string]any](t, file)
	credentials["addresses"] = n.admin.Credentials().Addresses
	require(t, config.WriteJSON(file, credentials))
	require(t, os.WriteFile(bundle, []byte(n.cfg.CA), 0o600))
	if out, err := exec.CommandContext(bounded(t), must(python()), "testdata/send_spool.py", file, bundle).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
