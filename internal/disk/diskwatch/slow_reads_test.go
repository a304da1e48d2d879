package diskwatch

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/test/knownbug"
)

func TestADiskThatReadsSlowlyMakesItsNodeSlowAndABusyOneDoesNot(t *testing.T) {
	const each = 400 * time.Millisecond
	for name, c := range map[string]struct {
		readers, reads int
		each, want     time.Duration
	}{
		"slow":   {readers: 1, reads: 3, each: each, want: each},
		"paused": {readers: 1, reads: 1, each: 3 * each},
		"busy":   {readers: 80, reads: 10, each: each / 80},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk, head := vfs.NewMem(), make(chan struct{}, 1)
			must(t, disk.MkdirAll("/data", 0o700))
			w := New(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt {
					head <- struct{}{}
					time.Sleep(c.each)
					<-head
				}
				return nil
			})), "/data")
			create(t, w, "/data/segment")
			f, err := w.Open("/data/segment")
			must(t, err)
			var readers sync.WaitGroup
			for range c.readers {
				readers.Go(func() {
					for range c.reads {
						_, _ = f.ReadAt(make([]byte, 4), 0)
					}
				})
			}
			readers.Wait()
			if delay := w.Health().Delay(); delay != c.want {
				t.Errorf("a %s disk makes the node %v slow", name, delay)
			}
			time.Sleep(time.Minute)
			if delay := w.Health().Delay(); delay != 0 {
				t.Errorf("a minute later, a %s disk makes the node %v slow", name, delay)
			}
		})
	}
}

// Peers pass a blender over only once it says that it is slow. Until then each read that they pass to it waits, for up to 3 s.
func TestADiskThatTakes120MsForEveryReadMakesItsNodeSlow(t *testing.T) {
	if knownbug.Expect(t, "STORE-204", "the node does not say that it is slow") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const each = 120 * time.Millisecond
		w := New(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				time.Sleep(each)
			}
			return nil
		})), "/data")
		must(t, w.MkdirAll("/data", 0o700))
		create(t, w, "/data/segment")
		f, err := w.Open("/data/segment")
		must(t, err)
		for range 30 * time.Second / each {
			_, _ = f.ReadAt(make([]byte, 4), 0)
		}
		if w.Health().Delay() == 0 {
			t.Errorf("after 30 s in which every read took %v, the node does not say that it is slow", each)
		}
	})
}
