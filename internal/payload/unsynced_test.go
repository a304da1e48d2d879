package payload

import (
	"bytes"
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAPayloadCanBeReadEarlyButIsNotStoredUntilItsSync(t *testing.T) {
	var disk sync.RWMutex
	syncing := make(chan struct{}, 2*maxCommits)
	s := openStill(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			select {
			case syncing <- struct{}{}:
			default:
			}
			disk.RLock()
			defer disk.RUnlock()
		}
		return nil
	})))
	readEarly := func(items []Item) {
		for _, item := range items {
			var got []byte
			if err := s.ViewEarly(item.Digest, func(data []byte) { got = bytes.Clone(data) }); err != nil || !bytes.Equal(got, item.Data) {
				t.Errorf("an early read gave %d bytes and the error %v", len(got), err)
				return
			}
			batch, lacking := s.ReadBatch([]wire.Digest{item.Digest}, Preloaded{})
			if len(lacking) > 0 || !batch.Use(func(c []wire.Content) { got = bytes.Clone(c[0]) }) || !bytes.Equal(got, item.Data) {
				t.Error("a batch does not give a payload that waits for its sync")
			}
			batch.Release()
		}
	}
	synced := make(chan error, 2)
	appendItems := func() []Item {
		items := newItems(5, 7000)
		must(t, s.Append(t.Context(), items, 1, func(err error) { synced <- err }))
		return items
	}

	// The first items are written, and wait for their sync. The others stay in memory meanwhile.
	disk.Lock()
	items := appendItems()
	<-syncing
	items = append(items, appendItems()...)
	readEarly(items)
	if err := s.View(items[0].Digest, func([]byte) {}); !errors.Is(err, ErrMissing) {
		t.Errorf("before its sync, a plain read of a payload gave %v", err)
	}
	disk.Unlock()
	for range 2 {
		must(t, <-synced)
	}
	readEarly(items)
	if left := len(s.queue.unsynced); left > 0 {
		t.Errorf("%d payloads still point into memory that has been given back", left)
	}
}
