package payload

import (
	"errors"
	"io/fs"
	"slices"
	"time"
)

// The scrub finds damage in payloads that nobody reads, while the peers' copies are still sound.
// It starts with what was on the disk at Open, and covers 18 GB in about an hour and a quarter.
const (
	scrubInterval    = time.Second
	scrubBytesPerS   = 4 << 20
	firstScrubAfter  = 10 * time.Minute
	scrubAgainAfter  = 6 * time.Hour
	scrubBurstPeriod = 50 * time.Millisecond
)

// scrub checks the segments that are due.
func (s *Store) scrub() {
	for _, g := range s.segments.all() {
		if g.sealed.Load() && s.ctx.Err() == nil && time.Now().After(g.scrubAt) {
			g.scrubAt = time.Now().Add(scrubAgainAfter)
			s.scrubSegment(g)
		}
	}
}

func (s *Store) scrubSegment(g *segment) {
	var buffer []byte
	var burst time.Duration
	for _, r := range s.checkFiles(g) {
		if e := s.table.get(&r.digest); e.segment != g.id || e.offset != r.offset {
			continue
		}
		buffer = slices.Grow(buffer[:0], r.bytes())[:r.bytes()]
		s.read(g, r.digest, r.offset, buffer)
		if burst += time.Duration(r.bytes()) * time.Second / scrubBytesPerS; burst >= scrubBurstPeriod {
			select {
			case <-s.ctx.Done():
				return
			case <-time.After(burst):
				burst = 0
			}
		}
	}
}

// checkFiles returns the segment's records. If its file has been removed, they can still be read until the
// process ends, and are copied.
func (s *Store) checkFiles(g *segment) []record {
	s.reclaiming.Lock()
	defer s.reclaiming.Unlock()
	if s.segments.get(g.id) == nil {
		return nil
	}
	if _, err := s.fs.Stat(s.path(g.mark, segmentKind)); errors.Is(err, fs.ErrNotExist) {
		s.options.Log.Warn("a file of payloads has been removed; writing them again", "error", err)
		if !s.compact(g) {
			g.scrubAt = time.Now().Add(time.Minute)
		}
		return nil
	}
	return s.recordsOf(g)
}
