package integrity

import (
	"bytes"
	"io"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// badSectors fails every read that touches one of the sectors from first to last.
type badSectors struct {
	vfs.FS
	first, last int64
}

type badSectorsFile struct {
	vfs.File
	of badSectors
}

func (b badSectors) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := b.FS.Open(name, opts...)
	return badSectorsFile{f, b}, err
}

func (f badSectorsFile) ReadAt(b []byte, offset int64) (int, error) {
	if offset < (f.of.last+1)*sectorBytes && offset+int64(len(b)) > f.of.first*sectorBytes {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestARescueReadsOnlyAFewBadSectorsAsZerosAndOnlyUntilItEnds(t *testing.T) {
	disk, content := vfs.NewMem(), bytes.Repeat([]byte{7}, 40*sectorBytes+5)
	f, err := disk.Create("file", vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.Write(bytes.Clone(content))
	}
	if err != nil {
		t.Fatal(err)
	}
	open := func(first, last int64) (*Rescue, vfs.File) {
		rescue := NewRescue(badSectors{disk, first, last}, slog.New(slog.DiscardHandler))
		f, err := rescue.Open("file")
		if err != nil {
			t.Fatal(err)
		}
		return rescue, f
	}

	rescue, f := open(2, 3)
	clear(content[2*sectorBytes : 4*sectorBytes])
	if read, err := io.ReadAll(f); err != nil || !bytes.Equal(read, content) {
		t.Errorf("read %d bytes of %d, or wrong ones: %v", len(read), len(content), err)
	}
	rescue.End()
	if _, err := f.ReadAt(make([]byte, 1), 2*sectorBytes); err == nil {
		t.Error("an error is still hidden after the rescue")
	}
	_, f = open(1, 1+maxBadSectors)
	if _, err := io.ReadAll(f); err == nil {
		t.Error("a disk that fails as a whole was read as zeros")
	}
}
