package payload

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// After a failed sync, ext4 refuses to read the blocks that it could not write, once they have left the cache. Nobody was told of
// those bytes, but to a start they look like a bad sector under a receipt. So a store that stops tells the next one how far each
// open file was synced. It does so in the name of an empty file, which needs no block of the failing disk. That is not synced
// either: a reboot that takes the name away also makes those blocks readable.

const (
	syncedName = "%016x.synced-%d"
	// noteTimeout keeps a disk that hangs from keeping the process alive.
	noteTimeout = time.Second
)

func (s *Store) syncedPath(mark uint64, bytes int64) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(syncedName, mark, bytes))
}

// Abandon is for a process that is about to end because another store on this disk has failed. Writes that are
// under way here may fail too, after its end. No write succeeds once it has returned, and Options.Fail is not called.
func (s *Store) Abandon(why error) {
	if s.failure.CompareAndSwap(nil, &why) {
		s.noteSyncedBytes()
	}
}

// noteSyncedBytes must be called only once the store has failed, and so acknowledges nothing more.
func (s *Store) noteSyncedBytes() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, g := range s.segments.all() {
			bytes := g.syncedBytes.Load()
			if bytes == nil {
				continue
			}
			if f, err := s.fs.Create(s.syncedPath(g.mark, *bytes), writeCategory); err == nil {
				_ = f.Close()
			}
		}
	}()
	select {
	case <-done:
	case <-time.After(noteTimeout):
	}
}

func (s *Store) readSyncedBytes(names []string) {
	s.noted = map[uint64]int64{}
	for _, name := range names {
		var mark uint64
		var bytes int64
		if _, err := fmt.Sscanf(name, syncedName, &mark, &bytes); err == nil && bytes >= 0 {
			s.noted[mark] = bytes
		}
	}
}

// forgetSyncedBytes comes before the store answers for any record of a segment, since some may lie beyond that length.
func (s *Store) forgetSyncedBytes(mark uint64) error {
	bytes, noted := s.noted[mark]
	if !noted {
		return nil
	}
	if err := s.removeRunningNote(mark); err != nil {
		return err
	}
	if err := s.fs.Remove(s.syncedPath(mark, bytes)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return integrity.Unreadable(err)
	}
	return s.syncDir(s.dir)
}

// readOrBlank fills part from a segment's file. If that fails, whatever of it was never acknowledged is left as zeros.
func (s *Store) readOrBlank(f io.ReaderAt, mark uint64, part []byte, at int64) error {
	n, err := integrity.ReadAt(f, part, at, &s.Counters)
	if n == len(part) {
		return nil
	}
	synced, noted := s.noted[mark]
	if !noted || synced >= at+int64(len(part)) {
		return integrity.Unreadable(err)
	}
	acknowledged := part[:max(synced-at, 0)]
	clear(part[len(acknowledged):])
	if len(acknowledged) == 0 {
		return nil
	}
	if n, err := integrity.ReadAt(f, acknowledged, at, &s.Counters); n < len(acknowledged) {
		return integrity.Unreadable(err)
	}
	return nil
}
