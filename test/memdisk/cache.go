package memdisk

import (
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PageCache is a file system that treats a failed sync as ext4 does. Its bytes can still be read, and no later sync writes
// them unless they are written again. Once they have left the cache they cannot be read, and after a reboot they are zeros.
type PageCache struct {
	vfs.FS

	mu sync.Mutex
	// The syncs of the files that have failIn in their names write nothing, and return failure.
	failIn  string
	failure error
	// unwritten has, by file and offset, the bytes that are not on the disk.
	unwritten map[string]map[int64]byteState
}

type byteState uint8

const (
	dirty byteState = iota + 1
	cachedOnly
	evicted
)

// NewPageCache returns an empty file system.
func NewPageCache() *PageCache {
	return &PageCache{FS: vfs.NewMem(), unwritten: map[string]map[int64]byteState{}}
}

// FailSyncs affects the files that have part in their names, or none if that is empty. err may be nil, for a
// caller that would end the process.
func (c *PageCache) FailSyncs(part string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failIn = part
	c.failure = err
}

// Evict empties the cache, as a shortage of memory does.
func (c *PageCache) Evict() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name := range c.unwritten {
		c.change(name, cachedOnly, evicted)
	}
}

// Reboot is an orderly one, so it loses only the bytes of failed syncs.
func (c *PageCache) Reboot() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer clear(c.unwritten)
	for name, bytes := range c.unwritten {
		if _, err := c.Stat(name); err != nil {
			continue // it has been removed
		}
		f, err := c.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		defer f.Close()
		for offset, state := range bytes {
			if state == dirty {
				continue
			}
			if _, err := f.WriteAt([]byte{0}, offset); err != nil {
				return err
			}
		}
	}
	return nil
}

// change forgets the bytes if to is 0.
func (c *PageCache) change(name string, from, to byteState) {
	for offset, state := range c.unwritten[name] {
		if state == from && to == 0 {
			delete(c.unwritten[name], offset)
		} else if state == from {
			c.unwritten[name][offset] = to
		}
	}
}

// Create implements vfs.FS.
func (c *PageCache) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := c.FS.Create(name, category)
	return c.opened(name, f, err)
}

// Open implements vfs.FS.
func (c *PageCache) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &cachedFile{File: f, cache: c, name: name, readOnly: true}, nil
}

// OpenReadWrite implements vfs.FS.
func (c *PageCache) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.OpenReadWrite(name, category, options...)
	return c.opened(name, f, err)
}

func (c *PageCache) opened(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &cachedFile{File: f, cache: c, name: name}, nil
}

type cachedFile struct {
	vfs.File
	cache    *PageCache
	name     string
	position int64
	// direct is set once the reads of a file that is readOnly pass by the cache.
	readOnly, direct bool
}

// Fd does what the stores want a descriptor for: it makes a reader's reads direct, and drops a writer's file from the cache.
func (f *cachedFile) Fd() uintptr {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.readOnly {
		f.direct = true
	} else {
		f.cache.change(f.name, cachedOnly, evicted)
	}
	return vfs.InvalidFd
}

func (f *cachedFile) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.position)
	f.position += int64(n)
	return n, err
}

func (f *cachedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	for at, state := range f.cache.unwritten[f.name] {
		unreadable := state == evicted || state == cachedOnly && f.direct
		if unreadable && offset <= at && at < offset+int64(len(b)) {
			return 0, syscall.EIO
		}
	}
	return f.File.ReadAt(b, offset)
}

func (f *cachedFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.position)
	f.position += int64(n)
	return n, err
}

func (f *cachedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.cache.unwritten[f.name] == nil {
		f.cache.unwritten[f.name] = map[int64]byteState{}
	}
	for i := range b {
		f.cache.unwritten[f.name][offset+int64(i)] = dirty
	}
	return f.File.WriteAt(b, offset)
}

func (f *cachedFile) Sync() error { return f.SyncData() }

func (f *cachedFile) SyncData() error {
	c := f.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failIn != "" && strings.Contains(f.name, c.failIn) {
		c.change(f.name, dirty, cachedOnly)
		return c.failure
	}
	c.change(f.name, dirty, 0)
	return nil
}
