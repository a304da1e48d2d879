package disk

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	badSectorBytes = 4096
	// maxReadFaults may be in force on one disk at a time.
	maxReadFaults = 32
)

// ReadFault says which reads fail. It is a bad sector if it has an Inode. No fault changes a byte of any file.
type ReadFault struct {
	// In is the subdirectory whose files fail. Empty means all of them.
	In string
	// Percent of the reads fail.
	Percent int
	// Inode and Offset are a file and a byte in it. Every read that takes in the sector of that byte fails.
	Inode  uint64
	Offset int64
}

// ReadFaults holds the faults in force. Like the rest of Trouble, it has no pointers.
type ReadFaults struct {
	slots [maxReadFaults]struct {
		// taken is set before the rest is written, and inForce after.
		taken, inForce atomic.Bool
		place          atomic.Uint32
		percent        atomic.Int32
		inode          atomic.Uint64
		offset         atomic.Int64
	}
}

// placeOf stands for the name of a subdirectory, and is 0 for none.
func placeOf(subdirectory string) uint32 { return crc32.ChecksumIEEE([]byte(subdirectory)) }

// Begin puts a fault in force until end is called.
func (r *ReadFaults) Begin(f ReadFault) (end func(), err error) {
	for i := range r.slots {
		slot := &r.slots[i]
		if slot.taken.Swap(true) {
			continue
		}
		slot.place.Store(placeOf(f.In))
		slot.percent.Store(int32(f.Percent))
		slot.inode.Store(f.Inode)
		slot.offset.Store(f.Offset)
		slot.inForce.Store(true)
		return func() {
			slot.inForce.Store(false)
			slot.taken.Store(false)
		}, nil
	}
	return nil, errors.New("too many faults of reading are in force")
}

// fail says whether a read of length bytes from offset fails.
func (r *ReadFaults) fail(f *unreadableFile, offset, length int64) bool {
	for i := range r.slots {
		slot := &r.slots[i]
		if !slot.inForce.Load() {
			continue
		}
		if inode := slot.inode.Load(); inode != 0 {
			sector := slot.offset.Load() / badSectorBytes * badSectorBytes
			if inode == f.inode && offset < sector+badSectorBytes && sector < offset+length {
				return true
			}
			continue
		}
		place := slot.place.Load()
		if (place == 0 || place == f.place) && rand.Int32N(100) < slot.percent.Load() {
			return true
		}
	}
	return false
}

// BadSector chooses a sector of the data below dir, as FlipBit chooses a bit, and returns its file's path too.
func BadSector(dir string, random *rand.Rand) (f ReadFault, path string, err error) {
	path, offset, err := chooseByte(dir, random, func(path string, _ int64) bool {
		info, err := os.Stat(path)
		if err == nil {
			f.Inode = info.Sys().(*syscall.Stat_t).Ino
		}
		return err == nil
	})
	f.Offset = offset
	return f, path, err
}

// Unreadable is a file system whose reads under Root fail as Trouble.Reads says, and in which no file can be opened
// there while Trouble.NoDescriptors is above zero.
type Unreadable struct {
	vfs.FS
	Root    string
	Trouble *Trouble
}

func (u Unreadable) Unwrap() vfs.FS { return u.FS }

func (u Unreadable) covers(name string) bool {
	return below(u.Root, name) || filepath.Clean(name) == u.Root
}

// descriptor returns the error of a call that needs a file descriptor.
func (u Unreadable) descriptor(name string) error {
	if u.covers(name) && u.Trouble.NoDescriptors.Load() > 0 {
		return &fs.PathError{Op: "open", Path: name, Err: syscall.EMFILE}
	}
	return nil
}

func (u Unreadable) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if err := u.descriptor(name); err != nil {
		return nil, err
	}
	f, err := open()
	if err != nil || !u.covers(name) {
		return f, err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	relative, _ := filepath.Rel(u.Root, name)
	subdirectory, _, _ := strings.Cut(relative, string(filepath.Separator))
	return &unreadableFile{File: f, name: name, place: placeOf(subdirectory), inode: stat.Ino, faults: &u.Trouble.Reads}, nil
}

func (u Unreadable) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return u.open(name, func() (vfs.File, error) { return u.FS.Create(name, category) })
}

func (u Unreadable) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return u.open(name, func() (vfs.File, error) { return u.FS.Open(name, opts...) })
}

func (u Unreadable) OpenDir(name string) (vfs.File, error) {
	return u.open(name, func() (vfs.File, error) { return u.FS.OpenDir(name) })
}

func (u Unreadable) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return u.open(name, func() (vfs.File, error) { return u.FS.OpenReadWrite(name, category, opts...) })
}

// ReuseForWrite renames and then opens, as the real one does, so it can fail with the file already renamed.
func (u Unreadable) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := u.FS.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return u.OpenReadWrite(newname, category)
}

func (u Unreadable) List(dir string) ([]string, error) {
	if err := u.descriptor(dir); err != nil {
		return nil, err
	}
	return u.FS.List(dir)
}

type unreadableFile struct {
	vfs.File
	name   string
	place  uint32
	inode  uint64
	faults *ReadFaults
}

func (f *unreadableFile) Read(b []byte) (int, error) {
	offset, err := position(f)
	if err != nil {
		return 0, err
	}
	read, err := f.File.Read(b)
	n, err := f.failRead(b, offset, read, err)
	if n < read { // a read that fails does not move the position
		_, seekErr := unix.Seek(int(f.Fd()), offset, io.SeekStart)
		err = errors.Join(err, seekErr)
	}
	return n, err
}

func (f *unreadableFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	return f.failRead(b, offset, n, err)
}

// failRead turns the result of a read into a failure, if a fault says so. The caller must not get the bytes by accident.
func (f *unreadableFile) failRead(b []byte, offset int64, n int, err error) (int, error) {
	if n == 0 || !f.faults.fail(f, offset, int64(n)) {
		return n, err
	}
	clear(b[:n])
	return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
}
