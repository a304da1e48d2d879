package payload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheAgesOfMissingPayloadsFollowEveryChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, items := openStill(t, vfs.NewMem()), newItems(4, 10)
		recount(s, 0)
		expect := func(overdue int, longest time.Duration) {
			t.Helper()
			if s.CountOverdue(2*time.Second) != overdue || s.LongestMissing() != longest {
				t.Errorf("%d are overdue, and one has been missing for %v", s.CountOverdue(2*time.Second), s.LongestMissing())
			}
		}
		for _, item := range items {
			time.Sleep(time.Second)
			s.Hold(item.Digest, 0, 5)
		}
		s.Hold(items[1].Digest, 0, 6)
		s.NoteOutOfReach(digests(items))
		expect(2, 3*time.Second)
		s.Hold(items[3].Digest, 0, 0)
		expect(3, 3*time.Second)
		must(t, s.Put(items[:1], 1))
		expect(2, 2*time.Second)
		s.Release(items[1].Digest, 0)
		s.Release(items[1].Digest, 0)
		expect(1, time.Second)
		recount(s, 0)
		expect(0, 0)
	})
}

func BenchmarkCountOverdue(b *testing.B) {
	s := openStill(b, vfs.NewMem())
	for _, item := range newItems(300_000, 8) {
		s.Hold(item.Digest, 0, 1)
	}
	for b.Loop() {
		s.CountOverdue(time.Second)
	}
}
