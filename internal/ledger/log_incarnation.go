package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/disk/integrity"
)

// logIncarnationFile names an empty file in the ledger's directory for each override that the node has made or followed. A node
// whose log or state is lost must still know of those, or it would rejoin the incarnation that the operator has given up.
// The number is in the name, so that no bad sector of a file can hide or change it.
const logIncarnationFile = "lineage-%016x"

// latestLogIncarnation is the highest that noteLogIncarnation has recorded in dir, or 0.
func latestLogIncarnation(disk vfs.FS, dir string) (latest uint64, err error) {
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("listing %s: %w", dir, integrity.Unreadable(err))
	}
	for _, name := range names {
		var logIncarnation uint64
		if _, err := fmt.Sscanf(name, logIncarnationFile, &logIncarnation); err == nil {
			latest = max(latest, logIncarnation)
		}
	}
	return latest, nil
}

// noteLogIncarnation returns once a log incarnation is recorded, or the ledger has been closed. Meanwhile the disk is a stalled one.
func (l *Ledger) noteLogIncarnation(logIncarnation uint64) {
	const retryPause = time.Second
	for logIncarnation > l.notedLogIncarnation {
		f, err := l.cfg.FS.Create(l.cfg.FS.PathJoin(l.cfg.Dir, fmt.Sprintf(logIncarnationFile, logIncarnation)), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(f.Sync(), f.Close(), dirs.Sync(l.cfg.FS, l.cfg.Dir))
		}
		if err == nil {
			l.notedLogIncarnation = logIncarnation
			return
		}
		l.cfg.Log.Error("cannot record an override just now; trying again", "error", err)
		if !pace.Sleep(l.ctx, retryPause) {
			return
		}
	}
}
