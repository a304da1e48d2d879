package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An entry is a name in a directory.
type entry struct {
	dir  inode
	name string
}

func (r record) entry() entry { return entry{r.Inode, string(r.data)} }

// undoing is one pass over the files. All that it does is logged like any change, so a later Rollback can
// reach back past it.
type undoing struct {
	*Recorder
	// names has, for each directory, what its changed names must mean again.
	names  map[inode]map[string]inode
	writes map[inode][]record
	choose func(writes []record, size int64) remains
	// shelved has where the files and directories that must get a name back are waiting.
	shelved map[inode]string
}

func (r *Recorder) undo(records []record, choose func(writes []record, size int64) remains) error {
	u := undoing{r, map[inode]map[string]inode{}, map[inode][]record{}, choose, map[inode]string{}}
	for _, rec := range records {
		switch rec.Kind {
		case wrote:
			u.writes[rec.Inode] = append(u.writes[rec.Inode], rec)
		case named:
			if u.names[rec.Inode] == nil {
				u.names[rec.Inode] = map[string]inode{}
			}
			if _, earlier := u.names[rec.Inode][string(rec.data)]; !earlier {
				u.names[rec.Inode][string(rec.data)] = rec.Before
			}
		}
	}
	if err := u.gather(); err != nil {
		return fmt.Errorf("undoing changes in %s: %w", r.root, err)
	}
	if err := u.restoreDir(r.root); err != nil {
		return fmt.Errorf("undoing changes in %s: %w", r.root, err)
	}
	return r.log.append(record{header: header{Kind: settled}})
}

// gather shelves all that must get a name back, so that no later move changes the way to it.
func (u *undoing) gather() error {
	wanted := map[inode]bool{}
	for _, names := range u.names {
		for _, before := range names {
			wanted[before] = true
		}
	}
	var found []string
	for _, top := range []string{u.root, u.log.dir} {
		// The only errors are from expired segments as they go.
		filepath.WalkDir(top, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && wanted[inodeAt(path)] {
				found = append(found, path)
			}
			return nil
		})
	}
	// Backward puts a directory after what is in it.
	for _, path := range slices.Backward(found) {
		info, err := os.Lstat(path)
		if err != nil || u.shelved[inodeOf(info)] != "" {
			continue
		}
		shelve := u.keep
		if info.IsDir() {
			shelve = u.shelve
		}
		if u.shelved[inodeOf(info)], err = shelve(path); err != nil {
			return err
		}
	}
	return nil
}

func (u *undoing) restoreDir(dir string) error {
	for name, before := range u.names[inodeAt(dir)] {
		if err := u.restoreName(filepath.Join(dir, name), before); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		restore := u.restoreFile
		if e.IsDir() {
			restore = u.restoreDir
		}
		err = errors.Join(err, restore(filepath.Join(dir, e.Name())))
	}
	return err
}

func (u *undoing) restoreName(path string, before inode) error {
	current := inodeAt(path)
	if current == before {
		return nil
	}
	if current != 0 {
		if _, err := u.shelve(path); err != nil {
			return err
		}
	}
	if before == 0 {
		return nil
	}
	info, err := os.Lstat(u.shelved[before])
	if err != nil {
		return fmt.Errorf("%s was removed without the recorder's knowledge: %w", path, err)
	}
	place := os.Link
	if info.IsDir() {
		place = os.Rename
	}
	return u.create(path, func() error { return place(u.shelved[before], path) })
}

func (u *undoing) restoreFile(path string) error {
	id := inodeAt(path)
	writes := u.writes[id]
	if len(writes) == 0 {
		return nil
	}
	delete(u.writes, id) // it may have other names
	opened, err := u.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer opened.Close()
	f := opened.(*recordedFile)
	size, err := sizeOf(f)
	if err != nil {
		return err
	}
	left := u.choose(writes, size)
	if err := f.resize(left.size); err != nil {
		return err
	}
	for i, w := range slices.Backward(writes) {
		end := min(w.Offset+w.Length, left.size)
		// Each turn takes a run of sectors that share one fate.
		for from, to := w.Offset, int64(0); from < end; from = to {
			to = from / sectorBytes * sectorBytes
			reached := left.reached(i, to)
			for to < end && left.reached(i, to) == reached {
				to += sectorBytes
			}
			if reached {
				continue
			}
			old := make([]byte, min(to, end)-from)
			copy(old, w.data[min(from-w.Offset, int64(len(w.data))):])
			if _, err := f.WriteAt(old, from); err != nil {
				return err
			}
		}
	}
	return nil
}
