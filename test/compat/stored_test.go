package compat

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/export"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnOldDiskGivesTheSameAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	fixtures := []string{level0 + "-thin/disk"}
	for commit := range levelOf {
		fixtures = append(fixtures, commit+"/disk", commit+"/restored")
	}
	for _, fixture := range fixtures {
		t.Run(fixture, func(t *testing.T) {
			t.Parallel()
			archive, disk, _ := strings.Cut(fixture, "/")
			n, old := serveDisk(t, archive, filepath.Join(unpack(t, archive), disk))
			// The backup was taken after the answers, and is in the audit log. What release a site runs is not saved.
			n.expect(t, old, everything, "acts", "release")
			n.expectAuditEntries(t, old)
			n.expectVerified(t)

			n.finalize(t, levelOf[strings.TrimSuffix(archive, "-thin")])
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
	for _, archive := range []string{level0, level0 + "-thin", level1, level2, level3, beforeLevels} {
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
	forEachLevel(t, func(t *testing.T, commit string) {
		var all []byte
		for _, a := range readJSON[recorded](t, unpack(t, commit), "disk/answers.json").Answers {
			all = append(all, a.JSON...)
		}
		for _, word := range []string{`"live"`, `"replaced"`, `"expired"`, `"withdrawn"`, `"lost"`, `"too_old"`, "by an override"} {
			if !strings.Contains(string(all), word) {
				t.Errorf("no answer has %s", word)
			}
		}
	})
}

var newestVersion = regexp.MustCompile(`/shards/\d+$`)

// inABackup leaves out earlier versions, since a backup has the content of the live uploads only.
func inABackup(path string, a answer) bool {
	isReceipt := strings.Contains(path, "/receipts/") && !strings.HasSuffix(path, "/content") && a.Status == http.StatusOK
	return isReceipt || newestVersion.MatchString(path) || slices.Contains([]string{"sites", "readers", "manifest", "lost"}, filepath.Base(path))
}

// renumberNewest makes each shard's newest version the first of a new incarnation, which is empty if the shard had none.
func (r recorded) renumberNewest(number uint64) {
	for path, a := range r.Answers {
		if !newestVersion.MatchString(path) {
			continue
		}
		version := decode(a.JSON).(map[string]any)
		if a.Status == http.StatusNotFound {
			version = map[string]any{"receipt_count": 0}
		}
		version["number"] = number
		r.Answers[path] = answer{Status: http.StatusOK, JSON: must(json.Marshal(version))}
	}
}

func TestAnOldBackupIsRestoredWholeAtTheNewestLevel(t *testing.T) {
	forEachLevel(t, func(t *testing.T, commit string) {
		dir := unpack(t, commit)
		n, old := serveBackupAt(t, filepath.Join(dir, "backup"), wire.NewestLevel), readJSON[recorded](t, dir, "disk/answers.json")
		n.expectLevel(t, wire.NewestLevel)
		var now wire.Generation
		require(t, json.Unmarshal(n.get(bounded(t), "/v1/exchanges/xray/generation").JSON, &now))
		old.renumberNewest(uint64(now.Incarnation) << 22)
		n.expect(t, old, inABackup, "history", "used_bytes", "release")
		n.expectAuditEntries(t, old)
		n.expectVerified(t)
	})
}

// From level 3 a restore always renumbers the versions, as in the test above.
func TestAnOldBackupIsRestoredWhole(t *testing.T) {
	forEach(t, []string{level0, level1, level2}, func(t *testing.T, commit string) {
		dir := unpack(t, commit)
		n, old := serveBackup(t, filepath.Join(dir, "backup")), readJSON[recorded](t, dir, "disk/answers.json")
		n.expect(t, old, inABackup, "history", "used_bytes")
		n.expectAuditEntries(t, old)
		n.expectVerified(t)

		n.finalize(t, levelOf[commit])
		n.expectVerified(t)
		again := filepath.Join(dir, "backup-at-the-newest-level")
		must(backup.Save(bounded(t), n.admin, again, timeout, false))
		n = serveBackup(t, again)
		n.expectLevel(t, wire.NewestLevel)
		n.expectVerified(t)
	})
}

func TestAnOldExportVerifies(t *testing.T) {
	for commit := range levelOf {
		dir, exchanges := unpack(t, commit), []string{"xray", "ecg"}
		if commit != level0 {
			exchanges = append(exchanges, "grown")
		}
		for _, exchange := range exchanges {
			expectExportVerified(t, filepath.Join(dir, "export-"+exchange))
		}
	}
}

// The list has a withdrawal, a revocation, a deletion and an appended class that the backup lacks.
func TestAnOldListOfRevocationsIsRepeated(t *testing.T) {
	r := needReleases(t, level1)
	t.Parallel()
	dir := unpack(t, level1)
	source := []string{"--backup", filepath.Join(dir, "backup"), "--revocations", filepath.Join(dir, "revocations.json")}
	c := newCluster(t, r, 1)
	c.found(1, c.new, append([]string{"restore", "--new-authority"}, source...), c.new, source...)
	c.run(c.new, "open")
	n := &node{admin: must(client.New(c.admin(), client.Options{}))}
	defer n.admin.Close()
	n.expectListRepeated(t, dir)
}

func TestAListOfRevocationsFromLevel2OnIsRepeated(t *testing.T) {
	forEach(t, []string{level2, level3}, func(t *testing.T, commit string) {
		dir := unpack(t, commit)
		list := new(wire.Revocations)
		require(t, strictjson.Unmarshal(must(os.ReadFile(filepath.Join(dir, "revocations.json"))), list))
		serveBackupWith(t, filepath.Join(dir, "backup"), levelOf[commit], list).expectListRepeated(t, dir)
	})
}

func (n *node) expectListRepeated(t *testing.T, dir string) {
	// The old release was restored with the same list, and then took uploads.
	old := readJSON[recorded](t, dir, "restored/answers.json")
	n.expect(t, old, func(path string, _ answer) bool { return path == "/v1/exchanges" }, "history", "generation", "oldest_accepted", "generation_proof")
	for _, site := range must(n.admin.Sites(bounded(t), "xray")) {
		withdrawn, revoked := site.Name == "clinic-4" || site.Name == "clinic-7", site.Name == "clinic-4" || site.Name == "clinic-2"
		if site.Withdrawn != withdrawn || site.Revoked != revoked {
			t.Errorf("%+v", site)
		}
	}
	n.expectVerified(t)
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

func (n *node) finalize(t *testing.T, from wire.Level) {
	t.Helper()
	n.expectLevel(t, from)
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
