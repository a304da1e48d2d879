package integrity

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
)

const (
	// alignment suits direct reads on every disk in use: it is their largest sector.
	alignment = 4096
	// windowBytes are read at a time, because a direct read gets no read-ahead from the kernel.
	windowBytes = 256 << 10
	// scrubBytesPerS leaves the disk to the node's real work. At this rate 18 GB take an hour and a quarter.
	scrubBytesPerS = 4 << 20
)

// DiskReader reads a file from the disk itself, at the pace of a scrub. It neither uses the page cache nor changes
// what is in it. It is for one goroutine, and for bytes that do not change while it is open.
type DiskReader struct {
	// Unpaced is for a start, which has no other work to leave the disk to.
	Unpaced bool

	ctx      context.Context
	file     vfs.File
	info     vfs.FileInfo
	counters *Counters
	// direct is false on a file system without direct reads. There, each range is evicted before it is read.
	direct bool

	buffer []byte
	// window is the part of buffer that holds the file's bytes from windowAt on.
	window   []byte
	windowAt int64
	// nextAt is when the pace allows another read.
	nextAt time.Time
}

// OpenDiskReader opens a file. Once ctx has ended, reads fail with its error.
func OpenDiskReader(ctx context.Context, fs vfs.FS, path string, counters *Counters) (*DiskReader, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, Unreadable(err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(Unreadable(err), file.Close())
	}
	return &DiskReader{ctx: ctx, file: file, info: info, counters: counters, direct: setDirect(file, true)}, nil
}

// ReadAt implements io.ReaderAt. An error from the system is marked with ErrUnreadable.
func (r *DiskReader) ReadAt(b []byte, offset int64) (int, error) {
	end := min(offset+int64(len(b)), r.info.Size())
	if offset >= end {
		return 0, io.EOF
	}
	if offset < r.windowAt || end > r.windowAt+int64(len(r.window)) {
		err := r.fill(offset, max(end, offset+windowBytes))
		if err != nil {
			// A bad sector further on must not be held against these bytes.
			err = r.fill(offset, end)
		}
		if err != nil {
			return 0, err
		}
	}
	skipped := min(offset-r.windowAt, int64(len(r.window)))
	n := copy(b, r.window[skipped:])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

// ReadAll returns the whole file.
func (r *DiskReader) ReadAll() ([]byte, error) {
	data := make([]byte, r.Size())
	for at := 0; at < len(data); at += windowBytes {
		n, err := r.ReadAt(data[at:min(at+windowBytes, len(data))], int64(at))
		if errors.Is(err, io.EOF) {
			return data[:at+n], nil
		}
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}

// fill makes the window cover a range, or as much of it as the file has.
func (r *DiskReader) fill(from, to int64) error {
	if !pace.Sleep(r.ctx, time.Until(r.nextAt)) {
		return r.ctx.Err()
	}
	to = min(to, r.info.Size())
	from -= from % alignment
	wanted := int(to - from)
	size := (wanted + alignment - 1) / alignment * alignment
	if len(r.buffer) < size {
		r.buffer = alignedBuffer(size)
	}
	r.window = nil
	n, err := r.read(r.buffer[:size], from)
	// Some file systems accept the flag for direct reads and then refuse the reads.
	if n < wanted && r.direct && errors.Is(err, syscall.EINVAL) {
		r.direct = false
		setDirect(r.file, false)
		n, err = r.read(r.buffer[:size], from)
	}
	if n < wanted && !errors.Is(err, io.EOF) {
		return Unreadable(err)
	}
	r.counters.ScrubbedBytes.Add(int64(n))
	r.windowAt = from
	r.window = r.buffer[:min(n, wanted)]
	if !r.Unpaced {
		r.nextAt = time.Now().Add(time.Duration(n) * time.Second / scrubBytesPerS)
	}
	return nil
}

func (r *DiskReader) read(b []byte, offset int64) (int, error) {
	if !r.direct {
		evict(r.file, offset, int64(len(b)))
	}
	return r.file.ReadAt(b, offset)
}

func alignedBuffer(size int) []byte {
	b := make([]byte, size+alignment)
	misaligned := int(uintptr(unsafe.Pointer(&b[0])) % alignment)
	return b[alignment-misaligned:][:size]
}

// IsDirect is false if any read has relied on evicting pages, which leaves those that are locked.
func (r *DiskReader) IsDirect() bool { return r.direct }

// Size is the file's size when it was opened.
func (r *DiskReader) Size() int64 { return r.info.Size() }

// Stat describes the file as it was when it was opened.
func (r *DiskReader) Stat() (vfs.FileInfo, error) { return r.info, nil }

// Close closes the file.
func (r *DiskReader) Close() error { return r.file.Close() }

// DropCache makes the next read of a synced file go to the disk.
func DropCache(f vfs.File) { evict(f, 0, 0) }
