package state

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// incomingDir, within a database's directory, has the files of a save that is under way. Nothing else reads them.
	incomingDir = "incoming"
	// mostTableBytes keeps compactions short. A kind with a deleted range has a single file all the same, since files that
	// are ingested together may not overlap, and the range may lie anywhere among the kind's keys.
	mostTableBytes = 64 << 20
	// syncEveryBytes keeps gigabytes of dirty pages from piling up ahead of the log's next sync.
	syncEveryBytes = 512 << 10
)

// ingest writes sorted files, and has Pebble adopt them all by one record of its manifest. A crash before that record
// leaves the database as the last save left it, and one after it leaves this save whole.
func (d *database) ingest(fill func(rowWriter) error) (err error) {
	t := &tables{db: d, dir: d.reads.PathJoin(d.dir, incomingDir)}
	// A file that is left over may be linked to one of Pebble's, and must not be written to.
	if err := errors.Join(d.reads.RemoveAll(t.dir), d.reads.MkdirAll(t.dir, 0o700)); err != nil {
		return err
	}
	defer func() { _ = d.reads.RemoveAll(t.dir) }() // or the next save or start will
	if err := errors.Join(fill(t), t.finishFile()); err != nil {
		return err
	}
	if err := d.flush(); err != nil { // or a crash could keep this save, and lose those before it
		return err
	}
	if err := d.Ingest(context.Background(), t.paths); err != nil {
		return fmt.Errorf("%w: %w", errNotAdopted, err)
	}
	return nil
}

// errNotAdopted leaves the database as it was. Pebble reads a part of each file first, and the disk may have returned other bytes.
var errNotAdopted = errors.New("the files that were just written cannot be adopted")

// tables is a rowWriter.
type tables struct {
	db    *database
	dir   string
	paths []string
	// file is the last of the paths, or nil. It has so many bytes of rows, all of one kind.
	file      *sstable.Writer
	kind      byte
	bytes     int
	hasRanges bool
}

func (t *tables) Set(key, value []byte, _ *pebble.WriteOptions) error {
	if err := t.prepareFor(key); err != nil {
		return err
	}
	t.bytes += len(key) + len(value)
	return t.file.Set(key, value)
}

func (t *tables) Delete(key []byte, _ *pebble.WriteOptions) error {
	if err := t.prepareFor(key); err != nil {
		return err
	}
	return t.file.Delete(key)
}

func (t *tables) DeleteRange(start, end []byte, _ *pebble.WriteOptions) error {
	if err := t.prepareFor(start); err != nil {
		return err
	}
	t.hasRanges = true
	return t.file.DeleteRange(start, end)
}

func (t *tables) prepareFor(key []byte) error {
	if t.file != nil && key[0] == t.kind && (t.hasRanges || t.bytes < mostTableBytes) {
		return nil
	}
	if err := t.finishFile(); err != nil {
		return err
	}
	path := t.db.reads.PathJoin(t.dir, fmt.Sprint(len(t.paths)))
	f, err := t.db.reads.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: syncEveryBytes})
	t.paths = append(t.paths, path)
	t.file = sstable.NewWriter(objstorageprovider.NewFileWritable(f), t.db.writerOptions)
	t.kind, t.bytes = key[0], 0
	t.hasRanges = false
	return nil
}

// finishFile syncs the file too.
func (t *tables) finishFile() error {
	file := t.file
	if file == nil {
		return nil
	}
	t.file = nil
	return file.Close()
}
