// Package logstore keeps the Raft log on disk: a row of segment files, appended to, and
// read only when a node starts, and by the scrub. Each byte is written once, except
// the last record before a start.
package logstore

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

const (
	// spareSegments that hold nothing needed are kept to be overwritten. That spares the
	// file system a commit of its own at each sync, and works on a full disk.
	spareSegments = 6
	// format is in the name of each segment. It also covers the rules by which the entries are applied: a state that has
	// never been flushed, or has been set aside, has no format of its own to show that they were for other rules.
	format = "6"
	// maxKeptBufferBytes keeps a rewrite of the whole log from holding on to its memory.
	maxKeptBufferBytes = 16 << 20
)

// ErrFull means that nothing was saved for want of space. The same may be tried again.
var ErrFull = errors.New("the ledger's disk is full")

// errShortage means that nothing was saved for want of a file descriptor or of memory.
var errShortage = errors.New("the process is short of resources, which is no fault of the disk")

// MayRetry says whether Save saved nothing, and may be called again with the same writes.
func MayRetry(err error) bool { return errors.Is(err, ErrFull) || errors.Is(err, errShortage) }

type segment struct {
	number, salt uint64
	// highest is the highest index of any entry in it, or 0 if all have been replaced.
	highest uint64
	// end is where its last record ends.
	end int64
	// bad is set if its file is damaged or never reads. Such a file is not written to again, but set aside.
	bad bool
	// failingSince is when the scrub's present run of failures to read it began, or zero.
	failingSince time.Time
}

func (seg segment) name() string {
	return fmt.Sprintf("%016x-%016x.log%s", seg.number, seg.salt, format)
}

// Store is for one goroutine that saves, and another that scrubs.
type Store struct {
	// Counters counts damage by the segment.
	Counters integrity.Counters

	log  *slog.Logger
	fs   vfs.FS
	dir  string
	lock io.Closer
	// directory stays open, so that a new segment can always be made durable once it has been created.
	directory    vfs.File
	cluster      uint64
	segmentBytes int64

	// mu guards what follows.
	mu       sync.Mutex
	segments []segment // oldest first
	file     vfs.File  // the last segment; nil until the first Save
	offset   int64
	// reusedBytes is the size that the file had from its earlier use, or 0.
	reusedBytes int64
	// next is the segment that a rotation which failed had begun, and perhaps given a spare's file.
	next *segment

	number, base, last uint64
	// salvage is what is left of a damaged log. It goes before the first write.
	salvage []replica.Write
	// unsure is the last record that the start found, until it has been written again.
	unsure []byte
	buffer []byte
}

// Save makes the writes durable, all or none. After an error of which MayRetry is false, nobody
// knows what the disk holds, and the process must stop.
func (s *Store) Save(writes []replica.Write, stamps marker.Stamps) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.rewriteUnsure(); err != nil {
		return err
	}
	r := s.merge(append(s.salvage, writes...))
	r.cluster, r.number, r.stamps = s.cluster, s.number+1, stamps
	if s.file == nil || s.offset >= s.segmentBytes || s.segments[len(s.segments)-1].bad {
		if err := s.rotate(); err != nil {
			return err
		}
	}
	current := &s.segments[len(s.segments)-1]
	s.buffer = r.appendTo(s.buffer[:0], current.salt)
	r.end = s.offset + int64(len(s.buffer))
	if r.end < s.reusedBytes {
		s.buffer = append(s.buffer, endMark...)
	}
	if _, err := s.file.WriteAt(s.buffer, s.offset); err != nil {
		return failure("writing the log", err)
	}
	if err := s.file.SyncData(); err != nil {
		return fmt.Errorf("syncing the log: %w", err)
	}
	s.offset = r.end
	s.salvage = nil
	if cap(s.buffer) > maxKeptBufferBytes {
		s.buffer = nil
	}
	s.note(r)
	s.setAsideBadSpares()
	return nil
}

// rewriteUnsure puts that record on the disk before any that follows it. It may be one whose sync has failed.
// Linux then keeps it in the cache as if it had been written, so a sync alone would leave a hole in the log.
func (s *Store) rewriteUnsure() error {
	if s.unsure == nil {
		return nil
	}
	last := s.segments[len(s.segments)-1]
	f, err := s.fs.OpenReadWrite(s.path(last), vfs.WriteCategoryUnspecified)
	if err != nil {
		return failure("opening the log", err)
	}
	if _, err := f.WriteAt(s.unsure, last.end-int64(len(s.unsure))); err != nil {
		return errors.Join(failure("writing the log", err), f.Close())
	}
	if err := errors.Join(f.SyncData(), f.Close()); err != nil {
		return fmt.Errorf("syncing the log: %w", err)
	}
	s.unsure = nil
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
	current := &s.segments[len(s.segments)-1]
	current.end = r.end
	if len(r.Entries) > 0 {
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

// rotate begins a new segment. If it fails, it can be called again.
func (s *Store) rotate() error {
	if s.next == nil {
		if err := s.prepareNext(); err != nil {
			return err
		}
	}
	file, err := s.fs.OpenReadWrite(s.path(*s.next), vfs.WriteCategoryUnspecified)
	if err != nil {
		return failure("starting a segment of the log", err)
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(failure("starting a segment of the log", err), file.Close())
	}
	if s.file != nil {
		err = s.file.Close()
	}
	s.segments = append(s.segments, *s.next)
	s.file = file
	s.offset = 0
	s.reusedBytes = info.Size()
	s.next = nil
	return errors.Join(err, s.directory.Sync())
}

// prepareNext names the next segment, and gives that name to the file of a spare if there is one.
func (s *Store) prepareNext() error {
	next := segment{salt: rand.Uint64()}
	if n := len(s.segments); n > 0 {
		next.number = s.segments[n-1].number + 1
	}
	s.setAsideBadSpares()
	for s.spares() > spareSegments {
		if err := s.fs.Remove(s.path(s.segments[0])); err != nil {
			return failure("removing a segment of the log", err)
		}
		s.segments = s.segments[1:]
	}
	if s.spares() > 0 {
		if err := s.fs.Rename(s.path(s.segments[0]), s.path(next)); err != nil {
			return failure("reusing a segment of the log", err)
		}
		s.segments = s.segments[1:]
	}
	s.next = &next
	return nil
}

func (s *Store) path(seg segment) string { return s.fs.PathJoin(s.dir, seg.name()) }

// Close writes nothing: a start cannot tell it from a crash, and need not.
func (s *Store) Close() (err error) {
	if s.file != nil {
		err = s.file.Close()
	}
	return errors.Join(err, s.directory.Close(), s.lock.Close())
}

func failure(doing string, err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = ErrFull
	} else if integrity.IsShortage(err) {
		err = fmt.Errorf("%w: %w", errShortage, err)
	}
	return fmt.Errorf("%s: %w", doing, err)
}
