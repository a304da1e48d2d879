// Package memdisk is for tests that cut the power of a file system in memory while it is in use, or fail its syncs.
package memdisk

import "github.com/cockroachdb/pebble/v2/vfs"

// Clonable is a MemFS that may be cloned at any moment. MemFS's own ReuseForWrite takes a read lock
// twice, and so deadlocks with a CrashClone that comes in between (Pebble v2.1.7).
type Clonable struct{ *vfs.MemFS }

// ReuseForWrite takes the same two steps, one lock at a time.
func (c Clonable) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := c.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return c.OpenReadWrite(newname, category)
}
