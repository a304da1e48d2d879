package payload

import (
	"errors"
	"fmt"
	"io/fs"
)

// A process that is killed while its writes are failing leaves no note as in synced.go. So each open segment also has a running note
// in memory, which gets the synced length before anyone is told of the sync. A reboot takes it away, so it is never out of date.

const runningNoteName = "%016x.length"

func (s *Store) runningNotePath(mark uint64) string {
	return s.options.MemoryFS.PathJoin(s.options.MemoryDir, fmt.Sprintf(runningNoteName, mark))
}

// beginRunningNote may fail, and the segment then has none.
func (s *Store) beginRunningNote(g *segment) {
	if s.options.MemoryFS == nil {
		return
	}
	note, err := s.options.MemoryFS.Create(s.runningNotePath(g.mark), writeCategory)
	if err != nil {
		return
	}
	g.runningNote = note
	if s.updateRunningNote(g) != nil {
		s.endRunningNote(g)
	}
}

// updateRunningNote needs no room after the first time.
func (s *Store) updateRunningNote(g *segment) error {
	if g.runningNote == nil {
		return nil
	}
	_, err := g.runningNote.WriteAt(le.AppendUint64(nil, uint64(g.end)), 0)
	return err
}

// endRunningNote is for when nothing more will be written to a segment. A store that has failed leaves the note for the next.
func (s *Store) endRunningNote(g *segment) {
	if g.runningNote == nil {
		return
	}
	_ = g.runningNote.Close()
	g.runningNote = nil
	if s.failed() == nil {
		_ = s.removeRunningNote(g.mark) // it stays true
	}
}

func (s *Store) removeRunningNote(mark uint64) error {
	if s.options.MemoryFS == nil {
		return nil
	}
	if err := s.options.MemoryFS.Remove(s.runningNotePath(mark)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// readRunningNotes adds to noted. It passes over what it cannot read, which only excuses less.
func (s *Store) readRunningNotes() {
	if s.options.MemoryFS == nil {
		return
	}
	names, _ := s.options.MemoryFS.List(s.options.MemoryDir)
	for _, name := range names {
		var mark uint64
		if _, err := fmt.Sscanf(name, runningNoteName, &mark); err != nil {
			continue
		}
		f, err := s.options.MemoryFS.Open(s.runningNotePath(mark))
		if err != nil {
			continue
		}
		var length [8]byte
		if n, _ := f.ReadAt(length[:], 0); n == len(length) {
			s.noted[mark] = max(s.noted[mark], int64(le.Uint64(length[:])))
		}
		_ = f.Close()
	}
}
