package disk

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// hangPoll is how soon a blocked operation notices that the disk works again. The switch lies in memory that
// another process changes, so there is nothing to wait on.
const hangPoll = 10 * time.Millisecond

// Hanging is a file system on which, at or below Root, opening, reading, writing, syncing, renaming and removing
// all block while Trouble.Hanging is above zero, and then go ahead as usual. That is what a frozen file system
// does to writes, and a lost connection to a disk array to everything.
type Hanging struct {
	vfs.FS
	Root    string
	Trouble *Trouble
}

func (h Hanging) Unwrap() vfs.FS { return h.FS }

func (h Hanging) await(name string) {
	for h.Trouble.Hanging.Load() > 0 && (name == h.Root || below(h.Root, name)) {
		time.Sleep(hangPoll)
	}
}

func (h Hanging) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	h.await(name)
	f, err := open()
	if err != nil {
		return nil, err
	}
	return hangingFile{File: f, await: func() { h.await(name) }}, nil
}

func (h Hanging) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return h.open(name, func() (vfs.File, error) { return h.FS.Create(name, category) })
}

func (h Hanging) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return h.open(name, func() (vfs.File, error) { return h.FS.Open(name, opts...) })
}

func (h Hanging) OpenDir(name string) (vfs.File, error) {
	return h.open(name, func() (vfs.File, error) { return h.FS.OpenDir(name) })
}

func (h Hanging) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return h.open(name, func() (vfs.File, error) { return h.FS.OpenReadWrite(name, category, opts...) })
}

func (h Hanging) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return h.open(newname, func() (vfs.File, error) { return h.FS.ReuseForWrite(oldname, newname, category) })
}

func (h Hanging) Rename(oldname, newname string) error {
	h.await(oldname)
	return h.FS.Rename(oldname, newname)
}

func (h Hanging) Remove(name string) error {
	h.await(name)
	return h.FS.Remove(name)
}

type hangingFile struct {
	vfs.File
	await func()
}

func (f hangingFile) Read(b []byte) (int, error) {
	f.await()
	return f.File.Read(b)
}

func (f hangingFile) ReadAt(b []byte, offset int64) (int, error) {
	f.await()
	return f.File.ReadAt(b, offset)
}

func (f hangingFile) Write(b []byte) (int, error) {
	f.await()
	return f.File.Write(b)
}

func (f hangingFile) WriteAt(b []byte, offset int64) (int, error) {
	f.await()
	return f.File.WriteAt(b, offset)
}

func (f hangingFile) Sync() error {
	f.await()
	return f.File.Sync()
}

func (f hangingFile) SyncData() error {
	f.await()
	return f.File.SyncData()
}
