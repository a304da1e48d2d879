package state

import (
	"crypto/rand"
	"errors"
	iofs "io/fs"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/disk/integrity"
)

// salvagePrefix, followed by a random text, names a tag: an empty file in the store's directory, and another in a database
// that was set aside at a start. While both exist, the next snapshot salvages that database's archive.
// A database's name would not do, since a store that has been wiped uses the same names again.
const salvagePrefix = "salvage-"

// setAsideForSalvage tags the database before it moves it, so that no crash comes between the two.
func (s *Store) setAsideForSalvage(name string) error {
	tag := salvagePrefix + rand.Text()
	for _, dir := range []string{s.fs.PathJoin(s.dir, name), s.dir} {
		err := s.touch(s.fs.PathJoin(dir, tag))
		if err == nil {
			err = dirs.Sync(s.fs, dir)
		}
		if errors.Is(err, iofs.ErrNotExist) {
			break
		}
		if err != nil { // the directory may be what is damaged
			s.log.Warn("the archive of the damaged state may not be salvaged", "error", err)
		}
	}
	return s.setAside(name)
}

func (s *Store) salvageTags() ([]string, error) {
	names, err := s.fs.List(s.dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, salvagePrefix) }), err
}

func (s *Store) removeSalvageTags() error {
	tags, err := s.salvageTags()
	for _, tag := range tags {
		err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.dir, tag)), dirs.Sync(s.fs, s.dir))
	}
	return err
}

// salvageSetAside copies the archives of the tagged databases to one that has the rows of a snapshot. The operator may have deleted them.
func (s *Store) salvageSetAside(to *database, h *head, held []span) error {
	tags, err := s.salvageTags()
	if err != nil || len(tags) == 0 {
		return err
	}
	aside := &Store{fs: s.fs, dir: s.fs.PathJoin(s.fs.PathDir(s.dir), integrity.DamagedDir), log: s.log, readOnly: true}
	names, err := s.fs.List(aside.dir)
	unreadable := []error{err}
	for _, name := range names {
		for _, tag := range tags {
			if _, err := s.fs.Stat(s.fs.PathJoin(aside.dir, name, tag)); err != nil {
				continue
			}
			from, err := aside.openDB(name, true)
			if err != nil {
				unreadable = append(unreadable, err)
				continue
			}
			defer aside.closeOld(from)
			earlier, err := readHead(from)
			if err != nil {
				unreadable = append(unreadable, from.classify(err))
			} else if err := to.salvageUnloaded(from, earlier, h, held); err != nil {
				return err
			}
		}
	}
	if err = errors.Join(unreadable...); slices.ContainsFunc(unreadable, integrity.IsShortage) {
		return err
	} else if err != nil {
		s.log.Warn("the archive of a state that was set aside cannot be read", "error", err)
	}
	return nil
}

// salvageUnloaded is salvageArchive for a database that could not be loaded. No checksum vouches for its head, so none
// of its rows counts as held: the archive's sums will show whether they are all there.
func (d *database) salvageUnloaded(from *database, earlier head, h *head, held []span) error {
	if earlier.Archived > h.Archived { // it was ahead of the snapshot, and the last volume has rows that are still to come
		earlier.Archived = h.Archived - h.Archived%volumeRows
	}
	// A restore or an override may have undone receipts. IncarnationRaisedBy cannot tell an override from a harmless rise.
	mayBeUndone := earlier.Meta.Incarnation != h.Meta.Incarnation
	if mayBeUndone || len(without([]span{{0, earlier.Archived}}, held)) == 0 {
		return nil
	}
	from.head.Store(&earlier)
	_, err := d.salvageArchive(from, h)
	return err
}
