package payload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASyncThatWaitsBehindPayloadsIsNotTakenForASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStill(t, vfs.NewMem())
		for _, c := range []struct {
			took, want   time.Duration
			besideWrites bool
		}{
			{time.Millisecond, time.Millisecond, false},
			{100 * time.Millisecond, time.Millisecond, true},
			{100 * time.Millisecond, 100 * time.Millisecond, false},
			{20 * time.Millisecond, 20 * time.Millisecond, true},
		} {
			for range 20 {
				ended := s.TimeEmptySync()
				time.Sleep(c.took)
				if c.besideWrites {
					must(t, s.Put(newItems(100, 5000), 1))
				}
				ended()
			}
			if got := s.SyncTime(); got != c.want {
				t.Errorf("%+v: got %v", c, got)
			}
		}
	})
}
