package history

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/logitx/internal/wire"
)

// WeightsOf returns the positives codes and quality weights of an entry.
func (s *Shard) WeightsOf(index uint32, classes int) (positives, quality []byte) {
	w := s.Weights[2*classes*int(index):]
	return w[:classes], w[classes:][:classes]
}

// entryIndex finds a shard's entries by the version of their receipt. Nearly every version has a receipt, so it holds
// pages of them. Each number is 1 more than an index, or 0.
type entryIndex map[uint64]*[versionsInPage]uint32

const versionsInPage = 64

// intern returns the index of an entry, adding it if it is new. Lines that disagree
// about one receipt become separate entries, for the checker to find.
func (x entryIndex) intern(s *Shard, e Listed, positives, quality []byte) uint32 {
	page := x[e.Version/versionsInPage]
	if page == nil {
		page = new([versionsInPage]uint32)
		x[e.Version/versionsInPage] = page
	}
	known := &page[e.Version%versionsInPage]
	if *known != 0 && s.Entries[*known-1] == e {
		if p, q := s.WeightsOf(*known-1, len(positives)); bytes.Equal(p, positives) && bytes.Equal(q, quality) {
			return *known - 1
		}
	}
	s.Entries = append(s.Entries, e)
	s.Weights = append(append(s.Weights, positives...), quality...)
	*known = uint32(len(s.Entries))
	return *known - 1
}

// entryOf gives the index of a line among the shard's entries, unless the line makes no sense. It needs the shard's lock.
func (r *Recorder) entryOf(c Call, v *wire.Version, line *wire.Listed) (index uint32, ok bool) {
	l, s := &r.locks[v.Shard], &r.record.Shards[v.Shard]
	site, ok := r.sites[line.Site]
	if !ok {
		r.Garbled(c, "version %d of shard %d lists the unknown site %q", v.Number, v.Shard, line.Site)
		return 0, false
	}
	e := Entry{Site: site, Generation: line.Generation, Version: line.Version, Revision: line.Revision}
	known, classes := len(s.Entries), len(r.record.Exchange.Classes)
	index = l.index.intern(s, Listed{e, line.Calibration, line.Pool, line.Group}, withZeros(line.Positives, classes), withZeros(line.Quality, classes))
	if len(s.Entries) > known && line.Calibration != wire.Identity {
		r.noteNamed(line.Calibration)
	}
	return index, true
}

// wholeList records a list that came whole. It needs the shard's lock.
func (r *Recorder) wholeList(c Call, v *wire.Version) List {
	space := borrowSpace()
	defer spaces.Put(space)
	for i := range v.List {
		if index, ok := r.entryOf(c, v, &v.List[i]); ok {
			space.indexes = append(space.indexes, index)
		}
	}
	return r.locks[v.Shard].lists.add(space.indexes)
}

// seenList is the last list of a shard that any reader has rebuilt from changes.
type seenList struct {
	blocks []seenBlock
	// entries has been toggled once for each of the blocks' lines, of which there are count.
	entries bitSet
	count   int
	spare   []seenLine
}

type seenBlock struct {
	digest wire.Digest
	lines  []seenLine
}

// A seenLine is the hash of a receipt's binary form, with its index among the shard's entries.
type seenLine struct {
	hash         uint64
	place, entry uint32
}

// rebuiltList records the whole of a list that a reader has rebuilt from changes. It looks up only the lines that
// differ from those of the last such list. It needs the shard's lock.
func (r *Recorder) rebuiltList(c Call, v *wire.Version) List {
	l, blocks := &r.locks[v.Shard], v.Shared.Blocks()
	seen := &l.seen
	for len(seen.blocks) < len(blocks) {
		seen.blocks = append(seen.blocks, seenBlock{})
	}
	for i := range seen.blocks {
		block := &emptyBlock
		if i < len(blocks) {
			block = blocks[i]
		}
		if block.Digest() != seen.blocks[i].digest {
			r.replaceBlock(c, v, &seen.blocks[i], block)
		}
	}
	if seen.entries.count() == seen.count {
		return l.lists.addSet(seen.entries, seen.count)
	}
	var indexes []uint32 // the checker must see that a line was listed twice
	for _, block := range seen.blocks {
		for _, line := range block.lines {
			indexes = append(indexes, line.entry)
		}
	}
	return NewList(indexes)
}

var emptyBlock wire.ListBlock

func (r *Recorder) replaceBlock(c Call, v *wire.Version, old *seenBlock, block *wire.ListBlock) {
	seen := &r.locks[v.Shard].seen
	lines, before := seen.spare[:0], old.lines
	for place, line := range block.Lines() {
		for len(before) > 0 && before[0].place < place {
			before = before[1:]
		}
		hash := xxhash.Sum64(line)
		if len(before) > 0 && before[0].place == place && before[0].hash == hash {
			lines = append(lines, before[0])
		} else if entry, ok := r.entryOf(c, v, new(wire.ParseLine(line))); ok {
			lines = append(lines, seenLine{hash: hash, place: place, entry: entry})
		}
	}
	for _, line := range old.lines {
		seen.entries.toggle(line.entry)
	}
	for _, line := range lines {
		seen.entries.toggle(line.entry)
	}
	seen.count += len(lines) - len(old.lines)
	seen.spare = lines
	*old = seenBlock{digest: block.Digest(), lines: append(old.lines[:0], lines...)}
}
