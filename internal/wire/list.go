package wire

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"errors"
	"iter"
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
)

// A Change sets or empties one place of a list. A site's place is its number in the order of enrolment, from 0.
type Change struct {
	Place uint32
	// Version is the number of the version that made the change.
	Version uint64
	// Line is a receipt in its binary form, or empty if the site has left the list.
	Line []byte
}

// ListChanges is what a version carries in place of its list, for a reader that has an earlier one.
type ListChanges struct {
	// Base is the number of the version whose list they apply to. It is 0 for the empty list.
	Base uint64
	// Digest is that of the whole list that results.
	Digest Digest
	// Changes is in ascending order of places, with at most one for each.
	Changes []Change
}

// SharedList is a version's list in a form that never changes, so that any number of readers can use it without a lock.
// The next list is made from it at the cost of what has changed, because the two share every block that has no change.
// The zero value is the empty list.
type SharedList struct {
	number uint64
	blocks []*ListBlock // in ascending order of places
	listTotals
	// served is set for a list that a node keeps. Only that has withheld digests, and checksums.
	served bool
}

// listTotals sum up the lines of a list or of a block.
type listTotals struct {
	receipts  int
	lineBytes int
	// digest is the exclusive or of the SHA-256 of each place with its line.
	digest Digest
	// withheldDigest is the same with every line withheld.
	withheldDigest Digest
}

// add adds other totals, or with a sign of -1 takes them out.
func (t *listTotals) add(other *listTotals, sign int) {
	t.receipts += sign * other.receipts
	t.lineBytes += sign * other.lineBytes
	subtle.XORBytes(t.digest[:], t.digest[:], other.digest[:])
	subtle.XORBytes(t.withheldDigest[:], t.withheldDigest[:], other.withheldDigest[:])
}

// blockPlaces balances the two things that a change copies: one block, and a pointer to every block.
const blockPlaces = 64

// A ListBlock holds the lines of some neighbouring places. Two lists that have the same *ListBlock agree on those places.
type ListBlock struct {
	index     uint32 // its places, divided by blockPlaces
	changedIn uint64 // the latest of its entries' versions
	// entries has the last change of each place, in order. An emptied place keeps its entry, since a reader
	// with an earlier list must be told of it.
	entries        []blockEntry
	lines          []byte
	totals         listTotals
	storedChecksum checksum.Sum
}

type blockEntry struct {
	version uint64
	place   uint32
	end     uint32 // of its line in lines, which begins where the line before it ends
}

// start is where the line of entry i begins, or with the number of entries, where the lines end.
func (b *ListBlock) start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return b.entries[i-1].end
}

func (b *ListBlock) change(i int) Change {
	e := b.entries[i]
	return Change{Place: e.place, Version: e.version, Line: b.lines[b.start(i):e.end]}
}

// addUnchanged adds the entries of another block from first up to last, with one copy for all their lines.
func (b *ListBlock) addUnchanged(from *ListBlock, first, last int) {
	shift := uint32(len(b.lines)) - from.start(first) // it may wrap, and then wraps back
	b.lines = append(b.lines, from.lines[from.start(first):from.start(last)]...)
	for _, e := range from.entries[first:last] {
		e.end += shift
		b.entries = append(b.entries, e)
		b.changedIn = max(b.changedIn, e.version)
	}
}

func (b *ListBlock) add(c Change) {
	b.lines = append(b.lines, c.Line...)
	b.entries = append(b.entries, blockEntry{version: c.Version, place: c.Place, end: uint32(len(b.lines))})
	b.changedIn = max(b.changedIn, c.Version)
}

// Lines yields the place and the binary form of each of the block's receipts, in order. Do not change them.
func (b *ListBlock) Lines() iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		for i := range b.entries {
			if c := b.change(i); len(c.Line) != 0 && !yield(c.Place, c.Line) {
				return
			}
		}
	}
}

// Digest is the same for two blocks that have the same lines in the same places.
func (b *ListBlock) Digest() Digest { return b.totals.digest }

// Number is that of the version whose list this is.
func (l *SharedList) Number() uint64 { return l.number }

// Len is the number of receipts.
func (l *SharedList) Len() int { return l.receipts }

// Blocks gives the list's parts in order. Do not change the slice.
func (l *SharedList) Blocks() []*ListBlock { return l.blocks }

// Bytes is about how much memory the list would take if it shared nothing.
func (l *SharedList) Bytes() int {
	const bytesPerBlock = 80 + 16*blockPlaces
	return l.lineBytes + bytesPerBlock*len(l.blocks)
}

// Checksum is for whoever keeps a served list, to find out that a bit has flipped. Of each block it covers only the
// block's own checksum, and what decides whether a reader needs the block. So a read tests only as much as it uses.
func (l *SharedList) Checksum() uint32 {
	s := l.listTotals.checksum().With(l.number, checksum.Flag(l.served))
	for _, b := range l.blocks {
		s = s.With(uint64(b.index), b.changedIn, uint64(b.storedChecksum))
	}
	return uint32(s)
}

// IntactSince tests the blocks of a served list that have changed after a version, which for 0 is all of them.
func (l *SharedList) IntactSince(base uint64) bool {
	return !slices.ContainsFunc(l.blocks, func(b *ListBlock) bool { return b.changedIn > base && b.storedChecksum != b.checksum() })
}

func (t *listTotals) checksum() checksum.Sum {
	return checksum.Of(checksum.Of(0, t.digest[:]), t.withheldDigest[:]).With(uint64(t.receipts), uint64(t.lineBytes))
}

func (b *ListBlock) checksum() checksum.Sum {
	return checksum.Of(checksum.Of(b.totals.checksum(), b.entries), b.lines).With(uint64(b.index), b.changedIn)
}

// Receipts yields the whole list in order.
func (l *SharedList) Receipts() iter.Seq[Listed] {
	return func(yield func(Listed) bool) {
		for _, b := range l.blocks {
			for _, line := range b.Lines() {
				if !yield(ParseLine(line)) {
					return
				}
			}
		}
	}
}

// Lists says whether the list has the receipt with this version.
func (l *SharedList) Lists(version uint64) bool {
	for _, b := range l.blocks {
		if b.changedIn < version {
			continue
		}
		for _, line := range b.Lines() {
			if le.Uint64(line) == version { // a mute changes a line in a later version than its receipt's
				return true
			}
		}
	}
	return false
}

// Apply returns the list of a later version. The changes must be in ascending order of places, with at most one for each.
// It copies their lines.
func (l *SharedList) Apply(number uint64, changes []Change) *SharedList {
	return l.applyBeside(new(SharedList), number, changes)
}

// applyBeside is Apply, but starts from the block of another list wherever that has some of the changes already and
// nothing later. The result is right only if both lists are of one shard in one incarnation, so the caller must check its digest.
func (l *SharedList) applyBeside(other *SharedList, number uint64, changes []Change) *SharedList {
	next := *l
	next.number = number
	if len(changes) == 0 {
		return &next
	}
	next.blocks = slices.Clone(l.blocks)
	for len(changes) > 0 {
		index := changes[0].Place / blockPlaces
		count := 1
		for count < len(changes) && changes[count].Place/blockPlaces == index {
			count++
		}
		at, found := next.findBlock(index)
		if !found {
			next.blocks = slices.Insert(next.blocks, at, &ListBlock{index: index})
		}
		old := next.blocks[at]
		start, needed := old, changes[:count]
		if i, found := other.findBlock(index); found && old.changedIn < other.blocks[i].changedIn && other.blocks[i].changedIn <= number {
			start = other.blocks[i]
			needed = start.lacking(needed)
		}
		next.blocks[at] = start
		if len(needed) > 0 {
			next.blocks[at] = mergeBlock(start, needed, l.served)
		}
		next.add(&old.totals, -1)
		next.add(&next.blocks[at].totals, +1)
		if l.served && found {
			next.blocks[at].storedChecksum ^= old.storedChecksum ^ old.checksum() // a copy of a block that was not intact is not intact either
		}
		changes = changes[count:]
	}
	return &next
}

func (l *SharedList) findBlock(index uint32) (at int, found bool) {
	return slices.BinarySearchFunc(l.blocks, index, func(b *ListBlock, index uint32) int { return cmp.Compare(b.index, index) })
}

// lacking leaves out the changes whose lines the block has already.
func (b *ListBlock) lacking(changes []Change) (lacking []Change) {
	at := 0
	for _, c := range changes {
		for at < len(b.entries) && b.entries[at].place < c.Place {
			at++
		}
		if at == len(b.entries) || b.entries[at].place != c.Place || !bytes.Equal(b.change(at).Line, c.Line) {
			lacking = append(lacking, c)
		}
	}
	return lacking
}

// mergeBlock returns a copy of a block with changes made to it.
func mergeBlock(old *ListBlock, changes []Change, served bool) *ListBlock {
	room := len(old.lines)
	for _, c := range changes {
		room += len(c.Line)
	}
	b := &ListBlock{
		index:   old.index,
		totals:  old.totals,
		entries: make([]blockEntry, 0, min(len(old.entries)+len(changes), blockPlaces)),
		lines:   make([]byte, 0, room),
	}
	hashes := lineHashes.Get().(*lineHasher)
	defer lineHashes.Put(hashes)
	count := func(c Change, sign int) {
		if len(c.Line) != 0 {
			b.totals.receipts += sign
			b.totals.lineBytes += sign * len(c.Line)
			hashes.add(c.Place, c.Line)
		}
	}
	kept := 0
	for _, c := range changes {
		first := kept
		for kept < len(old.entries) && old.entries[kept].place < c.Place {
			kept++
		}
		b.addUnchanged(old, first, kept)
		if kept < len(old.entries) && old.entries[kept].place == c.Place {
			count(old.change(kept), -1)
			kept++
		}
		b.add(c)
		count(c, +1)
	}
	b.addUnchanged(old, kept, len(old.entries))
	hashes.toggleIn(&b.totals.digest)
	if served {
		hashes.withhold()
		hashes.toggleIn(&b.totals.withheldDigest)
		b.storedChecksum = b.checksum()
	}
	hashes.reset()
	return b
}

// Since gives what turns the list of an earlier version into this one. The base must be 0, or a version that this list
// descends from. The lines point into the list: do not change them.
func (l *SharedList) Since(base uint64) *ListChanges {
	since := &ListChanges{Base: base, Digest: l.digest}
	if base == 0 {
		since.Changes = make([]Change, 0, l.receipts)
	}
	for _, b := range l.blocks {
		if b.changedIn <= base {
			continue
		}
		for i, e := range b.entries {
			if e.version <= base {
				continue
			}
			if c := b.change(i); base != 0 || len(c.Line) != 0 {
				since.Changes = append(since.Changes, c)
			}
		}
	}
	return since
}

// ErrWrongBase says that a version's changes do not lead from the reader's list to the list that the node has.
var ErrWrongBase = errors.New("the list that was rebuilt from the changes does not match the version's digest")

// Rebuild gives the whole list of a version that carries changes, if l is the list that the reader named when it asked.
func (l *SharedList) Rebuild(v *Version) (*SharedList, error) { return l.RebuildBeside(l, v) }

// RebuildBeside is Rebuild for a reader that may have got a later list meanwhile. Reads that overlap start from the same
// list, and so are sent the same changes. If each applied them all, then the slower the reads were, the more each would cost.
func (l *SharedList) RebuildBeside(latest *SharedList, v *Version) (*SharedList, error) {
	base := l
	if v.Changes.Base == 0 {
		base = new(SharedList)
	}
	if base.number != v.Changes.Base {
		return nil, ErrWrongBase
	}
	for _, other := range [...]*SharedList{latest, new(SharedList)} {
		rebuilt := base.applyBeside(other, v.Number, v.Changes.Changes)
		if rebuilt.digest == v.Changes.Digest && rebuilt.receipts == v.Receipts {
			return rebuilt, nil
		}
	}
	return nil, ErrWrongBase
}

const (
	changesHeaderBytes = 8 + len(Digest{}) + 4
	changeHeaderBytes  = 4 + 1
	// One of these follows a change's place.
	placeEmptied = 0
	lineFollows  = 1
)

func (c *ListChanges) encodedBytes() int {
	size := changesHeaderBytes
	for i := range c.Changes {
		size += changeHeaderBytes + len(c.Changes[i].Line)
	}
	return size
}

func (c *ListChanges) append(dst []byte) []byte {
	dst = le.AppendUint64(dst, c.Base)
	dst = append(dst, c.Digest[:]...)
	dst = le.AppendUint32(dst, uint32(len(c.Changes)))
	for _, change := range c.Changes {
		dst = le.AppendUint32(dst, change.Place)
		if len(change.Line) == 0 {
			dst = append(dst, placeEmptied)
			continue
		}
		dst = append(dst, lineFollows)
		dst = append(dst, change.Line...)
	}
	return dst
}

var errChanges = errors.New("a version's changes are out of order, or of an unknown kind")

// parseChanges decodes all of b. The binary form does not say when a place was emptied or muted, so all changes get the
// version's own number, which is the latest that it can have been.
func parseChanges(b []byte, number uint64, classes int) (*ListChanges, error) {
	if len(b) < changesHeaderBytes {
		return nil, errVersionLength
	}
	c := &ListChanges{Base: le.Uint64(b), Digest: Digest(b[8:])}
	count := int(le.Uint32(b[changesHeaderBytes-4:]))
	b = b[changesHeaderBytes:]
	if count > len(b)/changeHeaderBytes {
		return nil, errVersionLength
	}
	c.Changes = make([]Change, count)
	for i := range c.Changes {
		if len(b) < changeHeaderBytes {
			return nil, errVersionLength
		}
		change := Change{Place: le.Uint32(b), Version: number}
		kind := b[changeHeaderBytes-1]
		b = b[changeHeaderBytes:]
		if kind > lineFollows || i > 0 && change.Place <= c.Changes[i-1].Place {
			return nil, errChanges
		}
		if kind == lineFollows {
			change.Line, b = cutLine(b, classes)
			if change.Line == nil {
				return nil, errVersionLength
			}
		}
		c.Changes[i] = change
	}
	if len(b) != 0 {
		return nil, errVersionLength
	}
	return c, nil
}
