package backup

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// seriesName matches only what NameInSeries gives, and what Save leaves of such a file if it is killed.
var seriesName = regexp.MustCompile(`^logitx-\d{8}T\d{6}\.\d{3}Z\.backup(?:\.age)?(\.partial-\d+)?$`)

// abandonedAfter is far longer than a backup that is still running waits for its next byte.
const abandonedAfter = 6 * time.Hour

// NameInSeries names a backup so that a folder's backups sort by time.
func NameInSeries(dir string, now time.Time, encrypted bool) string {
	name := "logitx-" + now.UTC().Format("20060102T150405.000Z") + ".backup"
	if encrypted {
		name += ".age"
	}
	return filepath.Join(dir, name)
}

// A Series is what a folder had before a backup began. A run deletes nothing else, so of any runs at once,
// the backup that is finished last stays, with no lock and whatever the clocks say.
type Series struct {
	backups []string
	// Leftovers says why some files of killed runs could not be deleted. That is no reason to go without a backup.
	Leftovers error
}

// BeginInSeries comes before a backup is saved. It frees the room that killed runs have taken.
// isLocked says that no other run can be under way.
func BeginInSeries(dir string, isLocked bool) (s Series, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		switch match := seriesName.FindStringSubmatch(entry.Name()); {
		case match == nil, !entry.Type().IsRegular():
		case match[1] == "":
			s.backups = append(s.backups, path)
		case isLocked || isAbandoned(entry):
			s.Leftovers = errors.Join(s.Leftovers, remove(path))
		}
	}
	return s, err
}

// Prune deletes the oldest backups, until keep are left with the one that has just been saved.
func (s Series) Prune(keep int) (err error) {
	for _, path := range s.backups[:max(len(s.backups)-(keep-1), 0)] {
		err = errors.Join(err, remove(path))
	}
	return err
}

// unlink is replaced by tests, which may run as root.
var unlink = os.Remove

func remove(path string) error {
	if err := unlink(path); !errors.Is(err, os.ErrNotExist) { // another run may have been quicker
		return err
	}
	return nil
}

func isAbandoned(partial os.DirEntry) bool {
	info, err := partial.Info()
	return err == nil && time.Since(info.ModTime()) > abandonedAfter
}
