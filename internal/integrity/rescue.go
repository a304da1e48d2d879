package integrity

import (
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sectorBytes = 4096
	// A disk on which more than maxBadSectors fail is failing as a whole, and is left to the operator.
	maxBadSectors = 16
)

// Rescue is a file system on which, until End, a few sectors that cannot be read are read as zeros. That is what a copy
// made with ddrescue has in their place. The stores then find damage, which they mend from the other nodes.
type Rescue struct {
	vfs.FS
	log   *slog.Logger
	ended atomic.Bool

	mu  sync.Mutex
	bad map[sector]bool
}

type sector struct {
	path   string
	offset int64
}

// NewRescue begins a rescue of the files that are opened through it.
func NewRescue(fs vfs.FS, log *slog.Logger) *Rescue {
	return &Rescue{FS: fs, log: log, bad: map[sector]bool{}}
}

// End makes errors pass through again, also in files that are open.
func (r *Rescue) End() { r.ended.Store(true) }

// Unwrap implements vfs.FS.
func (r *Rescue) Unwrap() vfs.FS { return r.FS }

// Open implements vfs.FS.
func (r *Rescue) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := r.FS.Open(name, opts...)
	return r.wrap(name, f, err)
}

// OpenReadWrite implements vfs.FS.
func (r *Rescue) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := r.FS.OpenReadWrite(name, category, opts...)
	return r.wrap(name, f, err)
}

func (r *Rescue) wrap(path string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || r.ended.Load() {
		return f, err
	}
	return &rescuedFile{File: f, rescue: r, path: path}, nil
}

// giveUp says whether a sector that has failed may be taken for zeros.
func (r *Rescue) giveUp(s sector, err error) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.bad[s] && len(r.bad) < maxBadSectors && BlamesDisk(err) {
		r.bad[s] = true
		r.log.Error("a sector cannot be read, and counts as damaged from now on", "file", s.path, "offset", s.offset, "error", err)
	}
	return r.bad[s]
}

// rescuedFile is read either in order or by offset. No store writes to a file after reading it in order.
type rescuedFile struct {
	vfs.File
	rescue   *Rescue
	path     string
	position int64
}

func (f *rescuedFile) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.position)
	f.position += int64(n)
	if n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (f *rescuedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if err == nil || errors.Is(err, io.EOF) || f.rescue.ended.Load() {
		return n, err
	}
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	wanted := int(min(int64(len(b)), max(info.Size()-offset, 0)))
	for n = 0; n < wanted; {
		at := offset + int64(n)
		piece := b[n:min(wanted, n+sectorBytes-int(at%sectorBytes))]
		if read, err := ReadAt(f.File, piece, at, new(Counters)); read < len(piece) {
			if errors.Is(err, io.EOF) || !f.rescue.giveUp(sector{f.path, at - at%sectorBytes}, err) {
				return n + read, err
			}
			clear(piece)
		}
		n += len(piece)
	}
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}
