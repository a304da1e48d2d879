package compat

import (
	"bytes"
	"encoding/json"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/cli/logbackup"
	"github.com/lanternway/logitx/internal/wire"
)

// After its full backup, the log has three uploads from each of two hospitals, a mute and a revocation.
func TestALogBackupOfLevel3ReplaysToTheSameBackupAndList(t *testing.T) {
	t.Parallel()
	dir := unpack(t, level3)
	out := filepath.Join(dir, "replayed-again")
	options := logbackup.ReplayOptions{Dir: filepath.Join(dir, "log-backup"), Out: out, Scratch: t.TempDir(), Progress: func(uint64) {}}
	replayed, err := logbackup.Replay(bounded(t), options)
	if err != nil || len(replayed.Warnings) > 0 || replayed.Entries == 0 {
		t.Fatalf("%+v, %v", replayed, err)
	}
	m := openMachine(t, vfs.NewMem(), "")
	must(m.Restore(bytes.NewReader(snapshotIn(out))))
	expectRows(t, m, snapshotIn(filepath.Join(dir, "replayed")))
	list := readJSON[json.RawMessage](t, dir, "replayed.json")
	if found := differences("the list", decode(list), decode(must(json.Marshal(replayed.List))), nil); len(found) > 0 {
		t.Error(found)
	}

	n := restoreBackup(t, filepath.Join(dir, "replayed"), wire.Level3, nil)
	var status wire.Status
	require(t, n.admin.Call(bounded(t), http.MethodGet, "/v1/status", nil, &status))
	if status.Closed == nil {
		t.Error("the restored cluster is open")
	}
	require(t, n.admin.Open(bounded(t)))
	for _, site := range must(n.admin.Sites(bounded(t), "triage")) {
		if site.Revoked != (site.Name == "clinic-5") || len(site.Mutes) > 0 != (site.Name == "hospital-2") {
			t.Errorf("%+v", site)
		}
	}
	if lost := string(n.get(bounded(t), "/v1/exchanges/triage/lost").JSON); strings.Count(lost, `"id"`) != 6 {
		t.Errorf("these uploads are lost: %s", lost)
	}
	n.expectVerified(t)
}
