package payload

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// blocksRead counts the blocks that do fetches from a device, on this thread.
func blocksRead(t *testing.T, do func()) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	must(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	do()
	must(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return int64(after.Inblock - before.Inblock)
}

func TestTheScrubReadsTheDiskAndLeavesTheCacheAlone(t *testing.T) {
	s, err := open(vfs.Default, t.TempDir(), testOptions())
	must(t, err)
	defer s.Close()
	items := newItems(100, 7000)
	must(t, s.Put(items, 1))
	recount(s, 0, items...)
	s.quiesce()
	g := s.segments.all()[0]
	readAll := func() { requireHas(t, s, true, items...) }
	scrub := func() { s.scrubSegment(g) }

	integrity.DropCache(g.reader)
	scrub()
	cold := blocksRead(t, readAll)
	if cold == 0 {
		integrity.DropCache(g.reader)
		if blocksRead(t, readAll) == 0 {
			t.Skip("the temporary directory is not on a device")
		}
		t.Fatal("the scrub filled the cache")
	}
	if got := blocksRead(t, scrub); got < cold/2 {
		t.Errorf("the scrub of a cached file read %d blocks from the disk, and the file has %d", got, cold)
	}
	if got := blocksRead(t, readAll); got > cold/2 {
		t.Errorf("after the scrub, readers fetched %d of %d blocks from the disk again", got, cold)
	}
}
