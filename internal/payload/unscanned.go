package payload

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// An unscanned segment is one that could not be read at the start, and that has no index to say what it holds. Any payload
// may be in it. So while there is one, the store says of no payload that it lacks it, and the file is left as it is.
// That ends when the file reads again, or when the node has everything that it needs without it.

// rescanInterval is long, since each try reads a whole file from a disk that is failing.
const rescanInterval = 5 * time.Second

type unscanned struct {
	// busy is held while marks is changed, and across the I/O that leads to that.
	busy  sync.Mutex
	marks atomic.Pointer[[]uint64] // replaced, never changed
}

func (u *unscanned) all() []uint64 {
	if marks := u.marks.Load(); marks != nil {
		return *marks
	}
	return nil
}

// HasUnscanned says whether there is a file of which the store does not know what it holds.
func (s *Store) HasUnscanned() bool { return len(s.unscanned.all()) > 0 }

// loadOrLeave is loadSegment, but with Options.Rescue it leaves a segment unscanned if the disk does not return it.
func (s *Store) loadOrLeave(mark uint64) error {
	err := s.loadSegment(mark)
	if !s.options.Rescue || !errors.Is(err, integrity.ErrUnreadable) || !integrity.BlamesDisk(err) {
		return err
	}
	s.options.Log.Error("a file of payloads cannot be read; it is kept, and tried again", "file", s.path(mark, segmentKind), "error", err)
	s.unscanned.busy.Lock()
	defer s.unscanned.busy.Unlock()
	s.unscanned.marks.Store(new(append(slices.Clone(s.unscanned.all()), mark)))
	return nil
}

// settleUnscanned forgets the unscanned segments for which settle succeeds.
func (s *Store) settleUnscanned(settle func(mark uint64) error) {
	s.unscanned.busy.Lock()
	defer s.unscanned.busy.Unlock()
	s.unscanned.marks.Store(new(slices.DeleteFunc(slices.Clone(s.unscanned.all()), func(mark uint64) bool { return settle(mark) == nil })))
}

func (s *Store) rescan() { s.settleUnscanned(s.loadSegment) }

// SetAsideUnscanned is for when the node is known to have every payload that it needs without those files.
func (s *Store) SetAsideUnscanned() {
	s.settleUnscanned(func(mark uint64) error {
		path, err := integrity.SetAside(s.fs, s.dir, nameOf(mark, segmentKind))
		s.noteSetAside()
		if err == nil {
			s.options.Log.Warn("a file of payloads that cannot be read is no longer needed, and has been set aside", "path", path)
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
