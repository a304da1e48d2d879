package compat

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

func TestALaterLevelIsRefusedWhereverItIsMet(t *testing.T) {
	const later = wire.NewestLevel + 1
	expect := func(where string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("needs level %d", later)) {
			t.Errorf("%s: %v", where, err)
		}
	}
	for _, c := range []exchange.Command{{SetLevel: &exchange.SetLevel{Level: later}}, {Genesis: &exchange.Genesis{Level: later}}} {
		_, err := exchange.Decode(c.Encode())
		expect("a log", err)
	}

	cfg, _ := setUpNode(t, func(*config.Node) {})
	cfg.FoundingLevel = later
	expect("a node's file", server.Create(cfg, env))

	s := exchange.New()
	s.Found(exchange.Genesis{Level: later})
	store := must(state.Open(vfs.Default, filepath.Join(cfg.DataDir, server.StateDir), quiet))
	require(t, store.Save(s.TakeChanges(), state.Position{Index: 1}))
	require(t, store.Flush())
	require(t, store.Close())
	expect("a disk", server.Run(bounded(t), cfg, env))
	if _, err := os.Stat(filepath.Join(cfg.DataDir, "damaged")); err == nil {
		t.Error("the state has been set aside")
	}

	_, err := openMachine(t, vfs.NewMem(), "").Restore(bytes.NewReader(snapshotOf(map[string]string{
		"h": fmt.Sprintf(`{"Format":8,"Meta":{"Level":%d,"OfALaterRelease":true}}`, later),
	})))
	expect("a snapshot", err)

	path := filepath.Join(t.TempDir(), "backup")
	file := must(os.Create(path))
	parts := must(wire.NewPartWriter(file, wire.MediaBackup, wire.Backup{Level: later}))
	must(io.WriteString(parts.Writer(wire.PartState), "\x08"))
	require(t, parts.End(nil))
	require(t, file.Close())
	_, err = backup.CheckFile(path)
	expect("a backup", err)
}

func TestNoClusterRisesToALevelThatItsNodesDoNotKnow(t *testing.T) {
	t.Parallel()
	cfg, admin := setUpNode(t, func(*config.Node) {})
	require(t, server.Create(cfg, env))
	n := serve(t, cfg, admin)
	if err := n.admin.Finalize(bounded(t), wire.NewestLevel+1); !wire.IsRefusal(err, wire.Unsafe) {
		t.Error(err)
	}
	n.expectLevel(t, wire.NewestLevel)
	metrics := string(n.get(bounded(t), "/metrics").Bytes)
	for _, line := range []string{
		fmt.Sprintf("logitx_build_info{release=%q} 1\n", wire.Release()),
		fmt.Sprintln("logitx_level", wire.NewestLevel), fmt.Sprintln("logitx_newest_level", wire.NewestLevel),
	} {
		if !strings.Contains(metrics, line) {
			t.Errorf("the metrics lack %q", line)
		}
	}
}

func TestThePythonPackageHasTheSameRelease(t *testing.T) {
	if source := must(os.ReadFile(filepath.Join(root, "python/src/logitx/_release.py"))); !bytes.Contains(source, []byte(`"`+wire.ReleaseNumber+`"`)) {
		t.Errorf("it has\n%s", source)
	}
}

// snapshotOf is the inverse of rowsOf.
func snapshotOf(rows map[string]string) []byte {
	snapshot := []byte{8}
	for key, value := range rows {
		snapshot = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(snapshot, uint32(len(key))), uint32(len(value)))
		snapshot = append(append(snapshot, key...), value...)
	}
	snapshot = append(snapshot, make([]byte, 8)...)
	return binary.BigEndian.AppendUint32(snapshot, crc32.ChecksumIEEE(snapshot))
}
