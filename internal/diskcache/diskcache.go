// Package diskcache keeps files that can be worked out again. Nothing is synced, and any file may be lost, cut short or
// damaged at any time, so each has a checksum. What a file is good for is for its reader to tell from its content.
package diskcache

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/diskspace"
)

const (
	checksumBytes = 4
	// maxFileBytes keeps a damaged length from taking all the memory.
	maxFileBytes = 256 << 20
	// readTimeout is long enough for a slow disk that has many other reads to do.
	readTimeout = 2 * time.Second
	// partialName is where a file is written. Readers of the one that it replaces must not see half of each.
	partialName = "partial"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Cache is one directory. Only one goroutine may call Put.
type Cache struct {
	FS vfs.FS
	// DataDir exists already, and Name is that of the cache's own directory in it.
	DataDir, Name string

	// overdue counts the reads that Get has given up on, and that have not ended.
	overdue atomic.Int32
	clears  atomic.Uint64
}

func (c *Cache) path(name string) string { return c.FS.PathJoin(c.DataDir, c.Name, name) }

// Get returns what was put under a name, in the memory of buffer if that has room. It is nil if that cannot be had soon,
// for whatever reason, and the buffer must then not be used again. While one read hangs, no other is begun.
func (c *Cache) Get(name string, buffer []byte) []byte {
	if c.overdue.Load() > 0 {
		return nil
	}
	result := make(chan []byte, 1)
	go func() { result <- c.read(name, buffer) }()
	select {
	case data := <-result:
		return data
	case <-time.After(readTimeout):
	}
	c.overdue.Add(1)
	go func() {
		<-result
		c.overdue.Add(-1)
	}()
	return nil
}

func (c *Cache) read(name string, buffer []byte) []byte {
	file, err := c.FS.Open(c.path(name))
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() < checksumBytes || info.Size() > maxFileBytes {
		return nil
	}
	b := slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	if _, err := io.ReadFull(file, b); err != nil {
		return nil
	}
	data := b[:len(b)-checksumBytes]
	if binary.LittleEndian.Uint32(b[len(data):]) != crc32.Checksum(data, castagnoli) {
		return nil
	}
	return data
}

// Put may overwrite data.
func (c *Cache) Put(name string, data []byte) error {
	if len(data)+checksumBytes > maxFileBytes {
		return errors.New("the file would be too large to be read again")
	}
	if err := c.FS.MkdirAll(c.path(""), 0o700); err != nil {
		return err
	}
	file, err := c.FS.Create(c.path(partialName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)))
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return c.FS.Rename(c.path(partialName), c.path(name))
}

// Clear gives all the cache's space back.
func (c *Cache) Clear() error {
	defer c.clears.Add(1)
	return c.FS.RemoveAll(c.path(""))
}

// Clears counts the calls of Clear that have ended.
func (c *Cache) Clears() uint64 { return c.clears.Load() }

// ClearIfTight deletes the files well before an upload could be refused for their sake.
func (c *Cache) ClearIfTight() {
	const roomToKeep = 1.5 // reserves
	if c.FreeReserves() < roomToKeep {
		_ = c.Clear() // the next call tries again
	}
}

// FreeReserves is the disk's free space, as a multiple of the reserve at which uploads are refused.
func (c *Cache) FreeReserves() float64 {
	usage, err := c.FS.GetDiskUsage(c.DataDir)
	if err != nil {
		return math.Inf(1) // a write will say if the disk is full
	}
	return float64(usage.AvailBytes) / float64(diskspace.For(usage.TotalBytes).UploadFloor)
}
