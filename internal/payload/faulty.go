package payload

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/wire"
)

// A faulty copy of a payload is one that could not be read, or that the scrub found wrong on the disk while the page
// cache may still have it right.
//
// The node does not count as holding a faulty copy: the payload is listed as missing, so that the repair fetches another
// copy. But the node does not lack it either, since the error may pass. So the table still points at the faulty copy,
// which keeps its file from being reclaimed, and every reader tries it again.
//
// A copy stops being faulty when it reads well from the disk, when another copy has been synced, when a read shows
// it to be damaged, or when nothing needs it any more.

const (
	retryInterval = time.Second
	// maxFailedRetries bounds one round of retries, because a disk can take seconds to give up on a sector.
	maxFailedRetries = 8
)

// markFaulty marks the copy of d at offset. It is false if the table no longer pointed at that copy.
func (s *Store) markFaulty(d wire.Digest, g *segment, offset uint32) bool {
	p := s.table.lock(&d)
	defer p.mu.Unlock()
	e := p.entries.find(&d)
	if e == nil || !e.isAt(g, offset) {
		return false
	}
	if p.faulty[d] {
		return true
	}
	if p.faulty == nil {
		p.faulty = map[wire.Digest]bool{}
	}
	p.faulty[d] = true
	g.faulty.Add(1)
	if e.references > 0 {
		p.openGap(&d, gap{since: time.Since(s.table.began)})
	}
	return true
}

// clearFaulty takes the mark off the copy of d in g, and says whether there was one.
func (p *part) clearFaulty(d wire.Digest, g *segment) bool {
	if !p.faulty[d] {
		return false
	}
	delete(p.faulty, d)
	g.faulty.Add(-1)
	p.closeGap(&d)
	return true
}

// UnreadableFiles names the files that have faulty copies, in order. It does not touch the disk.
func (s *Store) UnreadableFiles() (paths []string) {
	for _, g := range s.segments.all() {
		if g.faulty.Load() > 0 {
			paths = append(paths, s.path(g.mark, segmentKind))
		}
	}
	for _, mark := range s.unscanned.all() {
		paths = append(paths, s.path(mark, segmentKind))
	}
	slices.Sort(paths)
	return paths
}

// retryFaulty is how a node recovers from a passing error when no peer has the payload, or there is no peer.
func (s *Store) retryFaulty() {
	var faulty []wire.Digest
	s.table.each(func(p *part) { faulty = slices.AppendSeq(faulty, maps.Keys(p.faulty)) })
	// Those that never read again must not always come first.
	rand.Shuffle(len(faulty), func(i, j int) { faulty[i], faulty[j] = faulty[j], faulty[i] })
	failures := 0
	for _, d := range faulty {
		if failures == maxFailedRetries || s.ctx.Err() != nil {
			return
		}
		if s.retry(d) != nil {
			failures++
		}
	}
}

// retry clears a faulty copy that the disk now returns intact. If only the page cache has it, it is written again.
func (s *Store) retry(d wire.Digest) error {
	e := s.table.get(&d)
	g := s.segments.get(e.segment)
	// A segment that is mostly live is not swept, and no other copy is fetched of a payload that nothing needs.
	if g == nil || s.forgetIfDead(g, &d) {
		return nil
	}
	b := make([]byte, e.bytes())
	if s.readFromDisk(g, d, e.offset, b) == nil {
		p := s.table.lock(&d)
		defer p.mu.Unlock()
		if now := p.entries.find(&d); now != nil && now.isAt(g, e.offset) {
			p.clearFaulty(d, g)
		}
		return nil
	}
	err := s.read(g, d, e.offset, b)
	if errors.Is(err, errMoved) {
		return nil
	}
	if err != nil {
		return err
	}
	items := []Item{{Digest: d, Group: e.group, Data: b[headerBytes:]}}
	// The later stamp makes the next start prefer the new copy.
	stamp := func(int) uint64 { return e.stamp + 1 }
	return wait(func(done func(error)) error { return s.enqueue(items, stamp, forRepair, done, s.waitForRoom(s.ctx)) })
}

func (s *Store) readFromDisk(g *segment, d wire.Digest, offset uint32, b []byte) error {
	disk, err := integrity.OpenDiskReader(s.ctx, s.fs, s.path(g.mark, segmentKind), &s.Counters)
	if err != nil {
		return err
	}
	defer disk.Close()
	return s.readCopy(disk, g, d, offset, b)
}
