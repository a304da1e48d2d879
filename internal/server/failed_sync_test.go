package server

import (
	"crypto/rand"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/memdisk"
)

func TestPayloadsOpenAfterAKillAmongFailingWritesWhereverTheMarkerIs(t *testing.T) {
	item := func(value byte) payload.Item {
		content := wire.NewContent(1, []byte{1}, []byte{value})
		return payload.Item{Digest: content.Digest(), Data: content}
	}
	for _, place := range []string{wire.MarkerInMemory, wire.MarkerOnDevice} {
		require := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatalf("with the marker's place %q: %v", place, err)
			}
		}
		cfg := &config.Node{Cluster: rand.Text(), Name: "a", DataDir: t.TempDir(), MarkerDir: "/marker"}
		t.Cleanup(func() { _ = os.Remove(cfg.DefaultMarkerDir()) })
		disk := memdisk.NewPageCache()
		env := Env{FS: disk, NoMappings: true, Log: slog.New(slog.DiscardHandler)}.withDefaults()
		env.memoryDir = locateMemory(cfg, place, env.Log)
		require(disk.MkdirAll(env.memoryDir, 0o700))
		options := env.payloadOptions(false)
		options.Fail = func(error) {}

		store, err := payload.Open(disk, PayloadDir, options)
		require(err)
		require(store.Put([]payload.Item{item(1)}, 1))
		disk.FailSyncs(PayloadDir, syscall.ENOSPC)
		if store.Put([]payload.Item{item(2)}, 1) == nil {
			t.Fatal("the sync did not fail")
		}
		_ = store.Close()
		disk.FailSyncs("", nil)
		names, err := disk.List(PayloadDir)
		require(err)
		for _, name := range names {
			if strings.Contains(name, "synced") { // a process that is killed leaves no such note
				require(disk.Remove(disk.PathJoin(PayloadDir, name)))
			}
		}
		disk.Evict()

		store, err = payload.Open(disk, PayloadDir, options)
		require(err)
		require(store.ViewStored(item(1).Digest, func([]byte) {}))
		require(store.Close())
	}
}
