package compat

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/export"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// beforeLevels is a release whose disks cannot be used, but whose backups, exports and spools can.
// It never trimmed the clinics, which later releases do in its exchange "thin".
const beforeLevels = "33f31e5"

func TestABackupFromBeforeLevelsIsRestoredWhole(t *testing.T) {
	t.Parallel()
	dir := unpack(t, beforeLevels)
	n, old := serveBackup(t, filepath.Join(dir, "backup")), readJSON[recorded](t, dir, "disk/answers.json")
	n.expect(t, old, inABackup, "history", "used_bytes")
	n.expectAuditEntries(t, old)
	n.expectVerified(t)
	n.finalize(t, wire.Level1)

	for name, want := range map[string]wire.Reason{"hospital-0": "", "student": "", "clinic-4": wire.BadToken} {
		credentials := must(config.LoadCredentials(filepath.Join(dir, "site", name+".json")))
		_, err := n.as(t, credentials.Token).Exchange(bounded(t), "xray")
		if err != nil && !wire.IsRefusal(err, want) || err == nil && want != "" {
			t.Errorf("%s gets %v", name, err)
		}
	}
	n.expectSpoolSent(t, dir)

	// A later version is trimmed, and an export of both kinds verifies without the cluster.
	saved := filepath.Join(dir, "export")
	must(export.Source{Client: n.admin, Exchange: "thin", Timeout: timeout}.Save(bounded(t), saved, true))
	expectExportVerified(t, saved)
	require(t, n.admin.AmendSite(bounded(t), "thin", "clinic-4", wire.Amendment{Withdraw: new(true)}))
	n.stop()
	n.start(t)
	n.expectVerified(t)
	n.expect(t, old, func(path string, a answer) bool {
		return published(path, a) && strings.Contains(path, "/thin/")
	})
	later := must(export.Source{Client: n.admin, Exchange: "thin", Timeout: timeout}.Save(bounded(t), saved+"-later", true))
	for shard := range uint32(len(later.Versions)) {
		if v := must(n.admin.Version(bounded(t), "thin", client.Query{Shard: shard})); v.Rule != wire.RuleOfLevel0 {
			t.Errorf("version %d of shard %d has rule %d", v.Number, shard, v.Rule)
		}
	}
}

func TestAnExportFromBeforeLevelsVerifies(t *testing.T) {
	dir := unpack(t, beforeLevels)
	expectExportVerified(t, filepath.Join(dir, "export-xray"))
	thin := filepath.Join(dir, "export-thin")
	expectExportVerified(t, thin)

	m := must(export.ReadManifest(thin))
	m.Format++ // that of level 0
	if report := must(export.Source{}.VerifySaved(t.Context(), thin, m)); len(report.Problems) != len(m.Versions) {
		t.Errorf("the fixture cannot tell the two rules apart: %+v", report)
	}
}

func (n *node) as(t *testing.T, token string) *client.Client {
	credentials := n.admin.Credentials()
	credentials.Token = token
	c := must(client.New(credentials, client.Options{}))
	t.Cleanup(c.Close)
	return c
}
