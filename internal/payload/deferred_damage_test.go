package payload

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Status takes a deferred payload to be on a majority of the other disks. This copy was synced, so it may be one of
// the majority that the receipt names, and it is found damaged before the record has been counted here.
func TestACopyThatWasSyncedAndThenFoundDamagedIsNotDeferred(t *testing.T) {
	s := openStill(t, vfs.NewMem())
	recount(s, 0)
	s.AllowDeferringAfter(0)
	s.NoteStamp(1)
	s.Defer(everyGroup)

	item := newItem(100)
	item.Data[0] ^= 1 // a bit flips on the node that the site sent it to, whose own copy is hashed only when it is read
	must(t, s.Put([]Item{item}, 1))
	if !s.Has(item.Digest) || s.View(item.Digest, func([]byte) {}) == nil || !s.Lacks(item.Digest) {
		t.Fatal("the copy was not stored, or was not found damaged")
	}
	s.Hold(item.Digest, item.Group, 2)
	if stats := s.Stats(); stats.Deferred != 0 || stats.Missing != 1 {
		t.Errorf("%d are deferred and %d are missing", stats.Deferred, stats.Missing)
	}
}
