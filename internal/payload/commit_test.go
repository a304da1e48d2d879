package payload

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAPutAcrossCommitsNeedsEveryOneSynced(t *testing.T) {
	items := newItems(3, MaxItemBytes) // each is a commit of its own
	for kind, failure := range map[errorfs.OpKind]error{errorfs.OpFileWrite: syscall.ENOSPC, errorfs.OpFileSyncData: syscall.EIO} {
		for n := int32(1); n <= 4; n++ {
			var seen atomic.Int32
			disk := vfs.NewCrashableMem()
			s := openStill(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && strings.Contains(op.Path, segmentKind) && seen.Add(1) == n {
					return failure
				}
				return nil
			})))
			if err := s.Put(items, 1); n <= 3 && !errors.Is(err, failure) {
				t.Errorf("with %v in commit %d of 3, Put gave %v", failure, n, err)
			} else if n > 3 {
				must(t, err)
				requireHas(t, openStill(t, crash(disk, 0, 0)), true, items...)
			}
		}
	}
}
