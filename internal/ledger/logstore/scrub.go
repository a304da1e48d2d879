package logstore

import (
	"context"
	"errors"
	iofs "io/fs"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// The log is read only when a node starts, so without a scrub its damage would be found at the worst moment: after
// a power cut, on several nodes at once. While the node runs, the whole log is in memory, and can be written again.

// ScrubResult says what is to be done after a pass of the scrub.
type ScrubResult struct {
	// Rewrite asks for a write that replaces the whole log. After it, the bad segments are set aside.
	Rewrite bool
	// Failed says that a segment could not be read, and that the next pass should come soon.
	Failed bool
}

// Scrub checks every segment on the disk. One that has not been readable for lastingAfter is treated like a damaged
// one, since the next start would stop at it. Scrub may run beside Save, but not beside itself.
func (s *Store) Scrub(ctx context.Context, lastingAfter time.Duration) (result ScrubResult) {
	s.mu.Lock()
	segments := slices.Clone(s.segments)
	s.mu.Unlock()
	for _, seg := range segments {
		if seg.bad {
			continue
		}
		intact, err := s.check(ctx, seg)
		if ctx.Err() != nil {
			return ScrubResult{}
		}
		s.judge(seg.number, intact, err, lastingAfter)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	result.Rewrite = slices.ContainsFunc(s.segments, func(seg segment) bool { return seg.bad })
	result.Failed = slices.ContainsFunc(s.segments, func(seg segment) bool { return !seg.failingSince.IsZero() })
	return result
}

// check says whether the segment's file holds records, with nothing between them, up to its end.
func (s *Store) check(ctx context.Context, seg segment) (intact bool, err error) {
	disk, err := integrity.OpenDiskReader(ctx, s.fs, s.path(seg), &s.Counters)
	if errors.Is(err, iofs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer disk.Close()
	data, err := disk.ReadAll()
	if err != nil {
		return false, err
	}
	// What lies beyond the end is left from an earlier use of the file, or is being written just now.
	var covered int64
	for r := range records(data[:min(seg.end, int64(len(data)))], seg.salt) {
		covered += r.end - r.start
	}
	return covered == seg.end, nil
}

func (s *Store) judge(number uint64, intact bool, err error, lastingAfter time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.segments, func(seg segment) bool { return seg.number == number })
	if i < 0 {
		return // its file has been removed or written over since the pass began
	}
	defer s.noteFailing()
	seg := &s.segments[i]
	if err != nil {
		s.Counters.ReadErrors.Add(1)
	}
	switch {
	case err == nil && intact:
		seg.failingSince = time.Time{}
	case err == nil:
		seg.bad = true
		s.Counters.Damaged.Add(1)
		s.log.Error("a file of the log is damaged; the log will be written again from memory", "file", s.path(*seg))
	case seg.failingSince.IsZero():
		seg.failingSince = time.Now()
		s.log.Warn("a file of the log cannot be read; it will be tried again", "file", s.path(*seg), "error", err)
	case integrity.BlamesDisk(err) && time.Since(seg.failingSince) >= lastingAfter:
		seg.bad = true
		s.log.Error("a file of the log keeps failing; the log will be written again from memory", "file", s.path(*seg), "error", err)
	}
}

// setAsideBadSpares takes the bad segments that nothing needs any more out of the log, so that they are never
// written over.
func (s *Store) setAsideBadSpares() {
	for i := s.spares() - 1; i >= 0; i-- {
		if s.segments[i].bad {
			s.setAside(s.segments[i])
			s.segments = slices.Delete(s.segments, i, i+1)
		}
	}
	if s.Counters.Failing.Load() {
		s.noteFailing()
	}
}

func (s *Store) noteFailing() {
	failing := func(seg segment) bool { return seg.bad || !seg.failingSince.IsZero() }
	s.Counters.Failing.Store(slices.ContainsFunc(s.segments, failing))
}

// setAside does no harm if it fails: a segment that nothing needs may stay, and the next start finds it again.
func (s *Store) setAside(seg segment) {
	path, err := integrity.SetAside(s.fs, s.dir, seg.name())
	if err == nil {
		s.log.Warn("a file of the log has been set aside", "path", path)
	} else if !errors.Is(err, iofs.ErrNotExist) {
		s.log.Warn("a bad file of the log stays where it is until the next start", "error", err)
	}
}
