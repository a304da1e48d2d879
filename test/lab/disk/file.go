package disk

import (
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// recordedFile logs the writes and syncs of a file or directory.
type recordedFile struct {
	vfs.File
	log   *undoLog
	inode inode
}

func (r *Recorder) follow(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || !below(r.root, name) && filepath.Clean(name) != r.root {
		return f, err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		f.Close()
		return nil, err
	}
	return &recordedFile{File: f, log: &r.log, inode: inode(stat.Ino)}, nil
}

func (f *recordedFile) Write(b []byte) (int, error) {
	offset, err := position(f)
	if err == nil {
		err = f.announce(offset, int64(len(b)))
	}
	if err != nil {
		return 0, err
	}
	return f.File.Write(b)
}

func (f *recordedFile) WriteAt(b []byte, offset int64) (int, error) {
	if err := f.announce(offset, int64(len(b))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(b, offset)
}

// resize is for undoing alone: a vfs.File cannot be truncated.
func (f *recordedFile) resize(size int64) error {
	old, err := sizeOf(f)
	if err != nil || old == size {
		return err
	}
	if err := f.announce(min(size, old), max(0, old-size)); err != nil {
		return err
	}
	return unix.Ftruncate(int(f.Fd()), size)
}

// announce logs what a change will overwrite. That is nothing for an append, the usual case.
func (f *recordedFile) announce(offset, length int64) error {
	size, err := sizeOf(f)
	if err != nil {
		return err
	}
	old := make([]byte, max(0, min(length, size-offset)))
	if _, err := f.ReadAt(old, offset); err != nil {
		return err
	}
	return f.log.append(record{header{Kind: wrote, Inode: f.inode, Offset: offset, Length: length, Size: size}, old})
}

func (f *recordedFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *recordedFile) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo is only a hint to start writing, so it makes nothing durable.
func (f *recordedFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *recordedFile) sync(sync func() error) error {
	began := f.log.stamp()
	if err := sync(); err != nil {
		return err
	}
	return f.log.append(record{header: header{Kind: synced, Inode: f.inode, Began: began}})
}

func position(f vfs.File) (int64, error) { return unix.Seek(int(f.Fd()), 0, io.SeekCurrent) }

func sizeOf(f vfs.File) (int64, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &stat)
	return stat.Size, err
}
