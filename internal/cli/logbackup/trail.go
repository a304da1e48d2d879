package logbackup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/wire"
)

// A trail is what a replay would read: the newest full backup, and the unbroken log from the start of its chain.
// It has no backup while the first is being taken. Only a trail with a backup may confirm acts.
type trail struct {
	// chain is the one that is being written.
	chain       *chain
	end         wire.LogPosition
	incarnation uint32
	// full is the path of the full backup, or empty.
	full string
	// confirms is that of the last record that this process has written.
	confirms bool
	// chainBytes is the length of the chain's log.
	chainBytes int64
	// files are by path.
	files map[string]*knownFile
}

func newTrail(c *chain) *trail {
	return &trail{chain: c, end: c.After, incarnation: c.Incarnation, files: map[string]*knownFile{}}
}

// resume reads what earlier processes have left. It gives nil if there is no chain to go on with.
func resume(chains []*chain) (*trail, error) {
	if len(chains) == 0 {
		return nil, nil
	}
	first := len(chains) - 1
	for first > 0 && chains[first].Continues && !chains[first].hasFull() {
		first--
	}
	t := newTrail(chains[first])
	for _, c := range chains[first:] {
		if err := t.read(c); err != nil {
			return nil, err
		}
	}
	if path, exists := chains[first].full(); exists {
		t.full = path
		sumPath, known := filepath.Join(chains[first].dir, sumFile), new(knownFile)
		if err := readJSON(sumPath, &known.Stored); err != nil {
			return nil, fmt.Errorf("nothing shows that %s is whole: %w", path, err)
		}
		t.files[path] = known
		return t, known.test(path)
	}
	return t, nil
}

func (t *trail) read(c *chain) error {
	if c.damage != nil {
		return c.damage
	}
	if c.After != t.end {
		return fmt.Errorf("the log ends at entry %d before %s, which begins after entry %d", t.end.Index, c.dir, c.After.Index)
	}
	t.enter(c)
	// Each segment is noted before its records are read, so that a change in between cannot pass for its right content.
	paths, err := c.segments()
	for _, path := range append(paths, filepath.Join(c.dir, chainFile)) {
		err = errors.Join(err, t.addFile(path))
	}
	if err != nil {
		return err
	}
	hasRecord := map[string]bool{}
	for r, err := range c.records() {
		if err != nil {
			return err
		}
		if r.AfterIndex > t.end.Index {
			return holeBefore(&r, t.end.Index)
		}
		if r.End.Index > t.end.Index {
			t.end, t.incarnation = r.End, r.Incarnation
		}
		t.chainBytes += int64(len(r.body))
		hasRecord[r.segment] = true
	}
	for _, path := range paths {
		if !hasRecord[path] { // the next segment may take its name
			delete(t.files, path)
		}
	}
	return errors.Join(dirs.Sync(vfs.Default, c.dir), dirs.Sync(vfs.Default, filepath.Dir(c.dir)))
}

func holeBefore(r *record, reached uint64) error {
	return fmt.Errorf("entries %d to %d are missing or damaged, before or in %s", reached+1, r.AfterIndex, r.segment)
}

func (t *trail) enter(c *chain) { t.chain, t.chainBytes = c, 0 }

// addFile notes what a file has now. It also syncs the file, since a process that was killed may not have.
func (t *trail) addFile(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	known := &knownFile{tested: stampOf(info)}
	if _, err := io.Copy(&known.Stored, f); err != nil {
		return err
	}
	t.files[path] = known
	return f.Sync()
}

// beginAt says that the chain has got its full backup, so that the chains before are no longer needed.
func (t *trail) beginAt(full string, known *knownFile) {
	for path := range t.files {
		if filepath.Dir(path) != t.chain.dir {
			delete(t.files, path)
		}
	}
	t.files[full], t.full = known, full
}

// check fails unless every file still has the bytes that were written. Writes to an open file go on succeeding when it has been deleted.
// It also fails if a chain with a higher number has been copied into the folder, since a replay would take that.
func (t *trail) check() error {
	entries, err := os.ReadDir(filepath.Dir(t.chain.dir))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if number, _ := chainNumber(entry.Name()); number > t.chain.number {
			return fmt.Errorf("%s has appeared beside %s", entry.Name(), t.chain.dir)
		}
	}
	for path, known := range t.files {
		if err := known.test(path); err != nil {
			return err
		}
	}
	return nil
}

func (t *trail) hasBackup() bool { return t.full != "" }

// hasOwnFull says whether the chain that is being written has got its full backup.
func (t *trail) hasOwnFull() bool { return t.hasBackup() && filepath.Dir(t.full) == t.chain.dir }

func (t *trail) isEncryptedTo(keys []string) bool { return slices.Equal(t.chain.Keys, keys) }
