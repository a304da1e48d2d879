package compat

import (
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/export"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnOldDiskGivesTheSameAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, fixture := range []string{level0 + "/disk", level0 + "/restored", level0 + "-thin/disk"} {
		t.Run(fixture, func(t *testing.T) {
			t.Parallel()
			archive, disk, _ := strings.Cut(fixture, "/")
			n, old := serveDisk(t, filepath.Join(unpack(t, archive), disk))
			// The backup was taken after the answers, and is in the audit log.
			n.expect(t, old, everything, "acts")
			n.expectAuditEntries(t, old)
			n.expectVerified(t)

			n.finalize(t)
			n.expect(t, old, published)
			n.expectVerified(t)
			n.stop()
			n.start(t)
			n.expect(t, old, published)
		})
	}
}

// A version that is asked for by its number comes without labels by default.
func TestTheFixturesHaveTheLabelsOfEarlierVersions(t *testing.T) {
	for _, archive := range []string{level0, level0 + "-thin", beforeLevels} {
		var withLabels int
		for path, a := range readJSON[recorded](t, unpack(t, archive), "disk/answers.json").Answers {
			if published(path, a) && strings.Contains(path, "labels=exact") && strings.Contains(string(a.JSON), `"labels"`) {
				withLabels++
			}
		}
		if withLabels < 30 { // an override has ended the payload retention of most in the first
			t.Errorf("%s has the labels of %d versions", archive, withLabels)
		}
	}
}

func TestTheOldDiskHasEveryKindOfEnding(t *testing.T) {
	var all []byte
	for _, a := range readJSON[recorded](t, unpack(t, level0), "disk/answers.json").Answers {
		all = append(all, a.JSON...)
	}
	for _, word := range []string{`"live"`, `"replaced"`, `"expired"`, `"withdrawn"`, `"lost"`, `"too_old"`, "by an override"} {
		if !strings.Contains(string(all), word) {
			t.Errorf("no answer has %s", word)
		}
	}
}

var newestVersion = regexp.MustCompile(`/shards/\d+$`)

// inABackup leaves out earlier versions, since a backup has the content of the live uploads only.
func inABackup(path string, a answer) bool {
	isReceipt := strings.Contains(path, "/receipts/") && !strings.HasSuffix(path, "/content") && a.Status == http.StatusOK
	return isReceipt || newestVersion.MatchString(path) || slices.Contains([]string{"sites", "readers", "manifest", "lost"}, filepath.Base(path))
}

func TestAnOldBackupIsRestoredWholeAtTheNewestLevel(t *testing.T) {
	t.Parallel()
	dir := unpack(t, level0)
	n, old := serveBackupAt(t, filepath.Join(dir, "backup"), wire.NewestLevel), readJSON[recorded](t, dir, "disk/answers.json")
	n.expectLevel(t, wire.NewestLevel)
	n.expect(t, old, inABackup, "history", "used_bytes")
	n.expectAuditEntries(t, old)
	n.expectVerified(t)
}

func TestAnOldBackupIsRestoredWhole(t *testing.T) {
	t.Parallel()
	dir := unpack(t, level0)
	n, old := serveBackup(t, filepath.Join(dir, "backup")), readJSON[recorded](t, dir, "disk/answers.json")
	n.expect(t, old, inABackup, "history", "used_bytes")
	n.expectAuditEntries(t, old)
	n.expectVerified(t)

	n.finalize(t)
	n.expectVerified(t)
	again := filepath.Join(dir, "backup-at-level-1")
	must(backup.Save(bounded(t), n.admin, again, timeout, false))
	n = serveBackup(t, again)
	n.expectLevel(t, wire.NewestLevel)
	n.expectVerified(t)
}

func TestAnOldExportVerifies(t *testing.T) {
	for _, exchange := range []string{"xray", "ecg"} {
		expectExportVerified(t, filepath.Join(unpack(t, level0), "export-"+exchange))
	}
}

func expectExportVerified(t *testing.T, dir string) {
	t.Helper()
	m, err := export.ReadManifest(dir)
	require(t, err)
	report, err := export.Source{}.VerifySaved(t.Context(), dir, m)
	if err != nil || len(report.Problems) > 0 || report.Versions != len(m.Versions) || report.Uploads != m.Receipts {
		t.Errorf("%+v, %v", report, err)
	}
}

func (n *node) expectLevel(t *testing.T, want wire.Level) {
	t.Helper()
	if u, err := n.admin.Upgrade(bounded(t)); err != nil || u.Level != want {
		t.Fatalf("the level is not %d: %+v, %v", want, u, err)
	}
}

func (n *node) finalize(t *testing.T) {
	t.Helper()
	n.expectLevel(t, wire.Level0)
	require(t, n.admin.Finalize(bounded(t), wire.NewestLevel))
	n.expectLevel(t, wire.NewestLevel)
}

// expectAuditEntries wants the audit log to begin with the recorded one.
func (n *node) expectAuditEntries(t *testing.T, old recorded) {
	t.Helper()
	want := decode(old.Answers["/v1/audit-log"].JSON).(map[string]any)["acts"].([]any)
	got := decode(n.get(bounded(t), "/v1/audit-log").JSON).(map[string]any)["acts"].([]any)
	if found := differences("the audit log", want, got[:min(len(got), len(want))], nil); len(found) > 0 {
		t.Error(found)
	}
}

// expectVerified recomputes the newest versions from their uploads.
func (n *node) expectVerified(t *testing.T) {
	t.Helper()
	report, err := export.Source{Client: n.admin, Timeout: timeout}.Verify(bounded(t), export.Selection{})
	if err != nil || len(report.Problems)+len(report.TooOld) > 0 || report.Uploads == 0 {
		t.Errorf("%+v, %v", report, err)
	}
}
