package logbackup

import (
	"errors"
	"fmt"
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
	hasBackup   bool
	// confirms is that of the last record that this process has written.
	confirms bool
	// chainBytes is the length of the chain's log.
	chainBytes int64
	// files has the least size of each, by path.
	files map[string]int64
}

func newTrail(c *chain) *trail {
	return &trail{chain: c, end: c.After, incarnation: c.Incarnation, files: map[string]int64{}}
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
		t.hasBackup = true
		return t, t.addFile(path)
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
		if _, known := t.files[r.segment]; !known {
			if err := t.addFile(r.segment); err != nil {
				return err
			}
		}
	}
	return errors.Join(t.addFile(filepath.Join(c.dir, chainFile)), dirs.Sync(vfs.Default, c.dir), dirs.Sync(vfs.Default, filepath.Dir(c.dir)))
}

func holeBefore(r *record, reached uint64) error {
	return fmt.Errorf("entries %d to %d are missing or damaged, before or in %s", reached+1, r.AfterIndex, r.segment)
}

func (t *trail) enter(c *chain) { t.chain, t.chainBytes = c, 0 }

// addFile also syncs the file, since a process that was killed may not have.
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
	t.files[path] = info.Size()
	return f.Sync()
}

// beginAt says that the chain has got its full backup, so that the chains before are no longer needed.
func (t *trail) beginAt(full string) error {
	for path := range t.files {
		if filepath.Dir(path) != t.chain.dir {
			delete(t.files, path)
		}
	}
	err := t.addFile(full)
	t.hasBackup = err == nil
	return err
}

// check fails if a file has been deleted or cut short. Writes to an open file would go on succeeding.
func (t *trail) check() error {
	for path, size := range t.files {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.Size() < size {
			return fmt.Errorf("%s has been cut short", path)
		}
	}
	return nil
}

func (t *trail) isEncryptedTo(keys []string) bool { return slices.Equal(t.chain.Keys, keys) }
