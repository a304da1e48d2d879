package logstore

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// BenchmarkPebble is BenchmarkSave with the log in Pebble: a row for each entry and one for the state.
func BenchmarkPebble(b *testing.B) {
	options := &pebble.Options{FormatMajorVersion: pebble.FormatNewest, MemTableSize: 8 << 20, Logger: quiet{b}}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(b.TempDir(), options)
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	key := func(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, index) }
	var base uint64
	measure(b, func(w replica.Write) error {
		batch := db.NewBatch()
		defer batch.Close()
		for _, e := range w.Entries {
			_ = batch.Set(key(e.GetIndex()), e.GetData(), nil)
		}
		if w.State.Base.Index != base {
			base = w.State.Base.Index
			_ = batch.DeleteRange(key(0), key(base+1), nil)
		}
		_ = batch.Set([]byte{'s'}, make([]byte, 48), nil)
		return batch.Commit(pebble.Sync)
	})
}

type quiet struct{ *testing.B }

func (quiet) Infof(string, ...any) {}
