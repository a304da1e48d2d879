// Package logstore keeps the Raft log on disk: a row of segment files, appended to, and
// read only when a node starts. Each byte is written once.
package logstore

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/dirs"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/witness"
)

const (
	// spareSegments that hold nothing needed are kept to be overwritten. That spares the
	// file system a commit of its own at each sync, and works on a full disk.
	spareSegments = 6
	nameFormat    = "%016x-%016x.log1"
)

// ErrFull means that nothing was saved for want of space. The same may be tried again.
var ErrFull = errors.New("the ledger's disk is full")

type segment struct {
	number, salt uint64
	// highest is the highest index of any entry in it, or 0 if all have been replaced.
	highest uint64
}

// Store is for one goroutine.
type Store struct {
	fs           vfs.FS
	dir          string
	lock         io.Closer
	cluster      uint64
	segmentBytes int64

	segments []segment // oldest first
	file     vfs.File  // the last segment; nil until the first Save
	offset   int64

	number, base, last uint64
	// salvage is what is left of a damaged log. It goes before the first write.
	salvage []replica.Write
	buffer  []byte
}

// Save makes the writes durable, all or none. After any error but ErrFull, nobody knows
// what the disk holds, and the process must stop.
func (s *Store) Save(writes []replica.Write, stamps witness.Stamps) error {
	r := s.merge(append(s.salvage, writes...))
	r.cluster, r.number, r.stamps = s.cluster, s.number+1, stamps
	if s.file == nil || s.offset >= s.segmentBytes {
		if err := s.rotate(); err != nil {
			return err
		}
	}
	current := &s.segments[len(s.segments)-1]
	s.buffer = r.appendTo(s.buffer[:0], current.salt)
	if _, err := s.file.WriteAt(s.buffer, s.offset); err != nil {
		return failure("writing the log", err)
	}
	if err := s.file.SyncData(); err != nil {
		return fmt.Errorf("syncing the log: %w", err)
	}
	s.offset += int64(len(s.buffer))
	s.salvage = nil
	s.note(r)
	return nil
}

// merge makes one record of consecutive writes.
func (s *Store) merge(writes []replica.Write) record {
	r := record{last: s.last}
	for _, w := range writes {
		r.State = w.State
		if w.Replace {
			r.Replace, r.Entries, r.last = true, nil, w.State.Base.Index
		}
		if len(w.Entries) > 0 {
			r.Entries = splice(r.Entries, w.Entries)
			r.last = w.Entries[len(w.Entries)-1].GetIndex()
		}
	}
	return r
}

// note accounts for a record in the last segment.
func (s *Store) note(r record) {
	if r.Replace {
		for i := range s.segments {
			s.segments[i].highest = 0
		}
	}
	if current := &s.segments[len(s.segments)-1]; len(r.Entries) > 0 {
		current.highest = max(current.highest, r.last)
	}
	s.number, s.base, s.last = r.number, r.State.Base.Index, r.last
}

// spares counts the oldest segments that nothing needs. The last has the state.
func (s *Store) spares() int {
	n := 0
	for n < len(s.segments)-1 && s.segments[n].highest <= s.base {
		n++
	}
	return n
}

func (s *Store) rotate() (err error) {
	next := segment{salt: rand.Uint64()}
	if n := len(s.segments); n > 0 {
		next.number = s.segments[n-1].number + 1
	}
	for s.spares() > spareSegments {
		if err := s.fs.Remove(s.path(s.segments[0])); err != nil {
			return fmt.Errorf("removing a segment of the log: %w", err)
		}
		s.segments = s.segments[1:]
	}
	var file vfs.File
	if s.spares() == 0 {
		file, err = s.fs.Create(s.path(next), vfs.WriteCategoryUnspecified)
	} else if file, err = s.fs.ReuseForWrite(s.path(s.segments[0]), s.path(next), vfs.WriteCategoryUnspecified); err == nil {
		s.segments = s.segments[1:]
	}
	if err != nil {
		return failure("starting a segment of the log", err)
	}
	if s.file != nil {
		err = s.file.Close()
	}
	s.segments, s.file, s.offset = append(s.segments, next), file, 0
	return errors.Join(err, dirs.Sync(s.fs, s.dir))
}

func (s *Store) path(seg segment) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(nameFormat, seg.number, seg.salt))
}

// Close writes nothing: a start cannot tell it from a crash, and need not.
func (s *Store) Close() (err error) {
	if s.file != nil {
		err = s.file.Close()
	}
	return errors.Join(err, s.lock.Close())
}

func failure(doing string, err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = ErrFull
	}
	return fmt.Errorf("%s: %w", doing, err)
}
