package payload

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// The scrub finds damage in payloads that nobody reads, while the peers' copies are still intact. It starts with
// what was on the disk at Open. It reads the disk itself: the page cache would hide damage for as long as it lasts.

// retryScrubAfter is the wait for a segment that could not be checked.
const retryScrubAfter = time.Minute

// A storm delays the scrub by at most one part in stormsPerScrub of its period.
const stormsPerScrub = 100

func (s *Store) longestScrubDelay() time.Duration {
	return min(longestStorm, s.options.ScrubEvery/stormsPerScrub)
}

func (s *Store) newScrub() *integrity.Scrub[*segment] {
	return &integrity.Scrub[*segment]{
		Every: s.options.ScrubEvery, RetryAfter: retryScrubAfter,
		Files: func() []*segment {
			return slices.DeleteFunc(s.segments.all(), func(g *segment) bool { return !g.sealed.Load() })
		},
		Check: func(g *segment, _ time.Time) bool {
			s.outwaitStorm(s.longestScrubDelay())
			return s.scrubSegment(g)
		},
	}
}

// scrubSegment marks as faulty each copy that the disk does not return intact. It is false if the segment could
// not be checked.
func (s *Store) scrubSegment(g *segment) bool {
	wasMapped := g.mapped.current.Load() != nil
	checked, direct := s.scrubFile(g)
	if !checked || direct || !wasMapped && g.mapped.current.Load() == nil {
		return checked
	}
	// Without direct reads, locked pages have hidden the disk. They must stay while they may be all that is left of a faulty copy.
	if g.faulty.Load() > 0 {
		return false
	}
	defer g.barMapping()()
	checked, _ = s.scrubFile(g)
	return checked
}

// scrubFile makes one pass, and says whether its reads were direct.
func (s *Store) scrubFile(g *segment) (checked, direct bool) {
	disk, err := integrity.OpenDiskReader(s.ctx, s.fs, s.path(g.mark, segmentKind), &s.Counters)
	if errors.Is(err, fs.ErrNotExist) {
		return true, true // it has been reclaimed, or else package diskwatch is about to stop the node
	}
	if err != nil {
		s.options.Log.Warn("a file of payloads cannot be checked just now", "error", err)
		if integrity.BlamesDisk(err) {
			// The open descriptor may still work, but the next start would stop at this file.
			s.Counters.ReadErrors.Add(1)
			g.readFailed.Store(true)
			g.outdated.Store(true)
		}
		return false, false
	}
	defer disk.Close()
	var buffer []byte
	for _, r := range s.scrubIndex(g) {
		s.outwaitStorm(s.longestScrubDelay()) // a node that returns in one begins the scrub before it has noticed
		if e := s.table.get(&r.digest); !e.isAt(g, r.offset) {
			continue
		}
		buffer = slices.Grow(buffer[:0], r.bytes())[:r.bytes()]
		err := s.readCopy(disk, g, r.digest, r.offset, buffer)
		switch {
		case err == nil:
		case s.ctx.Err() != nil, integrity.IsShortage(err):
			return false, false
		case !s.markFaulty(r.digest, g, r.offset): // it has moved meanwhile, and the file may have been written over
		case errors.Is(err, errMismatch):
			s.scrubbedDamage(g, r, buffer)
		default:
			s.reportReadError(g, r.offset, err)
		}
	}
	return true, disk.IsDirect()
}

// scrubbedDamage deals with a faulty copy that is wrong on the disk. If the page cache has it right, it stays faulty
// until retryFaulty has written it again. Otherwise it is missing.
func (s *Store) scrubbedDamage(g *segment, r record, buffer []byte) {
	g.damaged.Store(true)
	s.reportDamage(g, r.offset)
	if s.read(g, r.digest, r.offset, buffer) == nil {
		s.Counters.Damaged.Add(1)
	}
}

// scrubIndex returns the segment's records in the order of the file, and checks its index on the way.
func (s *Store) scrubIndex(g *segment) []record {
	var records []record
	disk, err := integrity.OpenDiskReader(s.ctx, s.fs, s.path(g.mark, indexKind), &s.Counters)
	if err == nil {
		defer disk.Close()
		records, err = g.indexFrom(disk, disk.Size())
	}
	s.reclaiming.Lock()
	defer s.reclaiming.Unlock()
	switch {
	case s.segments.get(g.id) == nil, s.ctx.Err() != nil:
		return nil
	case g.unindexed:
		records = slices.Clone(g.records)
	case err != nil:
		records = slices.Clone(s.rebuildIndex(g, err))
	}
	slices.SortFunc(records, byOffset)
	return records
}
