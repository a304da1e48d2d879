package server

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

func TestARestorePacksUploadsOfEveryWidthThatAnExchangeHasHad(t *testing.T) {
	require := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const items = 5000
	var backup bytes.Buffer
	out, err := wire.NewPartWriter(&backup, wire.MediaBackup, wire.Backup{})
	require(err)
	require(out.Write(wire.PartUpload, wire.AppendUpload(nil, 0, wire.NewContent(1, []byte{1}, make([]byte, items)))))
	require(out.End(nil))
	parts, err := wire.NewPartReader(&backup, wire.MediaBackup, new(wire.Backup))
	require(err)

	grown := new(exchange.Exchange)
	grown.Classes, grown.ItemsPerShard, grown.ClassCounts = []string{"a", "b"}, items, []uint32{1}
	env := Env{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)}
	require(stagePayloads(env, PayloadDir, parts, roster.Everything, []*exchange.Exchange{grown}))
	store, err := payload.Open(env.FS, PayloadDir, payload.Options{Log: env.Log})
	require(err)
	defer store.Close()
	require(store.ViewStored(wire.NewContent(1, []byte{1}, make([]byte, items)).Digest(), func(stored []byte) {
		if len(stored) > items/2 {
			t.Errorf("%d zeros are stored in %d bytes", items, len(stored))
		}
	}))
}
