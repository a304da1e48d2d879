package server

import (
	"bytes"
	"errors"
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
	require(stagePayloads(env, PayloadDir, parts, roster.Everything, &exchange.State{Exchanges: []*exchange.Exchange{grown}}))
	store, err := payload.Open(env.FS, PayloadDir, payload.Options{Log: env.Log})
	require(err)
	defer store.Close()
	require(store.ViewStored(wire.NewContent(1, []byte{1}, make([]byte, items)).Digest(), func(stored []byte) {
		if len(stored) > items/2 {
			t.Errorf("%d zeros are stored in %d bytes", items, len(stored))
		}
	}))
}

func TestARestorePacksAsTightlyAsSitesOnlyWhereNoOlderReleaseCanRun(t *testing.T) {
	const items = 500
	row := make([]byte, items)
	for i := range row {
		row[i] = byte(i * i % 23)
	}
	content := wire.NewContent(1, []byte{1, 1}, bytes.Repeat(row, 2))
	for level, pack := range map[wire.Level]func(wire.Content, int) []byte{wire.Level2: payload.Pack, wire.Level3: payload.PackTightly} {
		var backup bytes.Buffer
		out, _ := wire.NewPartWriter(&backup, wire.MediaBackup, wire.Backup{})
		err := errors.Join(out.Write(wire.PartUpload, wire.AppendUpload(nil, 0, content)), out.End(nil))
		parts, readErr := wire.NewPartReader(&backup, wire.MediaBackup, new(wire.Backup))
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		s := &exchange.State{Exchanges: []*exchange.Exchange{new(exchange.Exchange)}}
		s.Level, s.Exchanges[0].Classes, s.Exchanges[0].ItemsPerShard = level, []string{"a", "b"}, items
		env := Env{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)}
		err = stagePayloads(env, PayloadDir, parts, roster.Everything, s)
		store, openErr := payload.Open(env.FS, PayloadDir, payload.Options{Log: env.Log})
		if err := errors.Join(err, openErr); err != nil {
			t.Fatal(err)
		}
		err = store.ViewStored(content.Digest(), func(stored []byte) {
			if want := pack(bytes.Clone(content), 2); !bytes.Equal(stored, want) {
				t.Errorf("at level %d it is stored in %d bytes, not in %d", level, len(stored), len(want))
			}
		})
		if err := errors.Join(err, store.Close()); err != nil {
			t.Fatal(err)
		}
	}
}
