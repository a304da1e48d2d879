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

// Prune deletes the oldest backups beside one that has just been saved, until keep are left.
// That one stays even if the clock has been set back.
func Prune(saved string, keep int) error {
	dir := filepath.Dir(saved)
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	var others []string
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		switch match := seriesName.FindStringSubmatch(entry.Name()); {
		case match == nil, path == saved, !entry.Type().IsRegular():
		case match[1] == "":
			others = append(others, path)
		case isAbandoned(entry):
			err = errors.Join(err, os.Remove(path))
		}
	}
	for _, path := range others[:max(len(others)-(keep-1), 0)] {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func isAbandoned(partial os.DirEntry) bool {
	info, err := partial.Info()
	return err == nil && time.Since(info.ModTime()) > abandonedAfter
}
