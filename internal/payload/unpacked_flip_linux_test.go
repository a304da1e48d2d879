package payload

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/lanternway/logitx/internal/base/crc32c"
	"github.com/lanternway/logitx/internal/wire"
)

// crossedMemory is bad memory: whatever is written to its third page also appears in its second.
func crossedMemory(t *testing.T, pages int) []byte {
	page := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, pages*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Munmap(memory)) })
	f, err := os.Create(filepath.Join(t.TempDir(), "page"))
	must(t, err)
	defer f.Close()
	must(t, f.Truncate(int64(page)))
	for _, at := range []int{page, 2 * page} {
		_, err := unix.MmapPtr(int(f.Fd()), 0, unsafe.Pointer(&memory[at]), uintptr(page), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
		must(t, err)
	}
	return memory
}

func TestAContentThatChangesOnItsWayIntoABatchIsFound(t *testing.T) {
	content := wire.NewContent(1, []byte{1}, make([]byte, 100))
	b, _ := openStill(t, vfs.NewMem()).ReadBatch([]wire.Digest{content.Digest()}, Preloaded{})
	defer b.Release()
	content[50] ^= 1
	b.Set(0, content)
	if b.Use(func([]wire.Content) {}) {
		t.Error("a content with a flipped bit passes for intact")
	}
}

// The content's second and third pages differ in one bit. So unpacking the third flips that bit in the second, before there is a checksum.
func TestABitThatFlipsJustAfterItWasUnpackedIsFound(t *testing.T) {
	const classes = 32
	page := os.Getpagesize()
	want := wire.NewContent(1, bytes.Repeat([]byte{1}, classes), bytes.Repeat([]byte{7}, 4*page))
	want[2*page+100] ^= 1
	flipped := slices.Clone(want)
	flipped[page+100] ^= 1
	record := append(make([]byte, headerBytes), Pack(slices.Clone(want), classes)...)
	le.PutUint32(record[markBytes:], crc32c.Update(0, record[markBytes+checksumBytes:]))

	for _, known := range []contentSum{sumOf(want), 0} {
		b := &Batch{memory: crossedMemory(t, 5)[:0], contents: make([]wire.Content, 1), checksums: make([]batchChecksum, 1)}
		ok := b.obtain(0, want.Digest(), record, known)
		switch got, intact := b.contents[0], ok && b.Use(func([]wire.Content) {}); {
		case intact && bytes.Equal(got, flipped):
			t.Error("a content with a flipped bit passes for intact")
		case intact && !bytes.Equal(got, want):
			t.Error("the memory has changed more than the one bit")
		}
	}
}
