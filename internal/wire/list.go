package wire

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"iter"
	"math"
	"slices"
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
	blocks []*listBlock // in ascending order of places
	listTotals
}

// listTotals sums up the lines of a list or of a block.
type listTotals struct {
	receipts  int
	lineBytes int
	// digest is the exclusive or of the SHA-256 of each place with its line.
	digest Digest
}

// add adds other totals, or with a sign of -1 takes them out.
func (t *listTotals) add(other *listTotals, sign int) {
	t.receipts += sign * other.receipts
	t.lineBytes += sign * other.lineBytes
	subtle.XORBytes(t.digest[:], t.digest[:], other.digest[:])
}

// count is add for a single line.
func (t *listTotals) count(c Change, sign int) {
	if len(c.Line) == 0 {
		return
	}
	const usualBytes = 256 // so that most lines need no allocation
	hashed := le.AppendUint32(make([]byte, 0, usualBytes), c.Place)
	t.add(&listTotals{receipts: 1, lineBytes: len(c.Line), digest: sha256.Sum256(append(hashed, c.Line...))}, sign)
}

// blockPlaces balances the two things that a new list copies: a block for each change, and a pointer to every block.
// It suits a few dozen changes among 20,000 places.
const blockPlaces = 16

// A listBlock holds the lines of some neighbouring places. Two lists that have the same *listBlock agree on those places.
type listBlock struct {
	index     uint32 // its places, divided by blockPlaces
	changedIn uint64 // the latest of its entries' versions
	// entries has the last change of each place, in order. An emptied place keeps its entry, since a reader
	// with an earlier list must be told of it.
	entries []blockEntry
	lines   []byte
	totals  listTotals
}

type blockEntry struct {
	version uint64
	place   uint32
	end     uint32 // of its line in lines, which begins where the line before it ends
}

// start is where the line of entry i begins, or with the number of entries, where the lines end.
func (b *listBlock) start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return b.entries[i-1].end
}

func (b *listBlock) change(i int) Change {
	e := b.entries[i]
	return Change{Place: e.place, Version: e.version, Line: b.lines[b.start(i):e.end]}
}

// addUnchanged adds the entries of another block from first up to last, with one copy for all their lines.
func (b *listBlock) addUnchanged(from *listBlock, first, last int) {
	shift := uint32(len(b.lines)) - from.start(first) // it may wrap, and then wraps back
	b.lines = append(b.lines, from.lines[from.start(first):from.start(last)]...)
	for _, e := range from.entries[first:last] {
		e.end += shift
		b.entries = append(b.entries, e)
		b.changedIn = max(b.changedIn, e.version)
	}
}

func (b *listBlock) add(c Change) {
	b.lines = append(b.lines, c.Line...)
	b.entries = append(b.entries, blockEntry{version: c.Version, place: c.Place, end: uint32(len(b.lines))})
	b.changedIn = max(b.changedIn, c.Version)
}

// linesByPlace has the line of each of the block's places, and an empty one where there is no receipt. The block may be nil.
func (b *listBlock) linesByPlace() (lines [blockPlaces][]byte) {
	for i := 0; b != nil && i < len(b.entries); i++ {
		c := b.change(i)
		lines[c.Place%blockPlaces] = c.Line
	}
	return lines
}

// Number is that of the version whose list this is.
func (l *SharedList) Number() uint64 { return l.number }

// Len is the number of receipts.
func (l *SharedList) Len() int { return l.receipts }

// Bytes is about how much memory the list would take if it shared nothing.
func (l *SharedList) Bytes() int {
	const bytesPerBlock = 120 + 16*blockPlaces
	return l.lineBytes + bytesPerBlock*len(l.blocks)
}

// Receipts yields the whole list in order.
func (l *SharedList) Receipts() iter.Seq[Listed] {
	return func(yield func(Listed) bool) {
		for _, line := range l.DifferencesFrom(new(SharedList)) {
			if !yield(ParseLine(line)) {
				return
			}
		}
	}
}

// DifferencesFrom yields, in order, each place in which the list differs from another, with the line that it has there.
// The line is empty if it has none, and must not be changed. Blocks that the two lists share cost almost nothing.
func (l *SharedList) DifferencesFrom(other *SharedList) iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		ours, theirs := l.blocks, other.blocks
		for len(ours) > 0 || len(theirs) > 0 {
			if len(ours) > 0 && len(theirs) > 0 && ours[0] == theirs[0] {
				ours, theirs = ours[1:], theirs[1:]
				continue
			}
			index := min(firstIndex(ours), firstIndex(theirs))
			ourLines := cutBlock(&ours, index).linesByPlace()
			theirLines := cutBlock(&theirs, index).linesByPlace()
			for i, line := range ourLines {
				if !bytes.Equal(line, theirLines[i]) && !yield(index*blockPlaces+uint32(i), line) {
					return
				}
			}
		}
	}
}

// firstIndex is above that of any block if there are none.
func firstIndex(blocks []*listBlock) uint32 {
	if len(blocks) == 0 {
		return math.MaxUint32
	}
	return blocks[0].index
}

// cutBlock takes off the first of some blocks if it has this index, and otherwise returns nil.
func cutBlock(blocks *[]*listBlock, index uint32) *listBlock {
	if firstIndex(*blocks) != index {
		return nil
	}
	first := (*blocks)[0]
	*blocks = (*blocks)[1:]
	return first
}

// Lists says whether the list has the receipt with this version.
func (l *SharedList) Lists(version uint64) bool {
	for _, b := range l.blocks {
		if b.changedIn < version {
			continue
		}
		for i, e := range b.entries {
			if e.version == version && len(b.change(i).Line) != 0 {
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
// nothing later. The result is right only if both lists are of one shard in one history, so the caller must check its digest.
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
		at, found := next.find(index)
		if !found {
			next.blocks = slices.Insert(next.blocks, at, &listBlock{index: index})
		}
		old := next.blocks[at]
		start := old
		if i, found := other.find(index); found && old.changedIn < other.blocks[i].changedIn && other.blocks[i].changedIn <= number {
			start = other.blocks[i]
		}
		next.blocks[at] = start.with(changes[:count])
		next.add(&old.totals, -1)
		next.add(&next.blocks[at].totals, +1)
		changes = changes[count:]
	}
	return &next
}

// find says where the block with this index is, or would be.
func (l *SharedList) find(index uint32) (at int, found bool) {
	if int(index) < len(l.blocks) && l.blocks[index].index == index { // a long list seldom lacks a whole block
		return int(index), true
	}
	return slices.BinarySearchFunc(l.blocks, index, func(b *listBlock, index uint32) int { return cmp.Compare(b.index, index) })
}

// with returns a copy of the block with changes made to it, or the block itself if it has them all.
func (b *listBlock) with(changes []Change) *listBlock {
	var next *listBlock
	copied := 0 // entries of b that next has, or has replaced
	at := 0
	for i, c := range changes {
		for at < len(b.entries) && b.entries[at].place < c.Place {
			at++
		}
		replaces := at < len(b.entries) && b.entries[at].place == c.Place
		if replaces && b.entries[at].version == c.Version && bytes.Equal(b.change(at).Line, c.Line) {
			continue
		}
		if next == nil {
			next = b.successor(changes[i:])
		}
		next.addUnchanged(b, copied, at)
		if replaces {
			next.totals.count(b.change(at), -1)
			at++
		}
		copied = at
		next.add(c)
		next.totals.count(c, +1)
	}
	if next == nil {
		return b
	}
	next.addUnchanged(b, copied, len(b.entries))
	return next
}

// successor has the block's totals but no entries yet, and room for those that it will have after the changes.
func (b *listBlock) successor(changes []Change) *listBlock {
	room := len(b.lines)
	for _, c := range changes {
		room += len(c.Line)
	}
	return &listBlock{
		index:   b.index,
		totals:  b.totals,
		entries: make([]blockEntry, 0, min(len(b.entries)+len(changes), blockPlaces)),
		lines:   make([]byte, 0, room),
	}
}

// Since gives what turns the list of an earlier version into this one. The base must be 0, or a version that this list
// descends from. The lines point into the list: do not change them.
func (l *SharedList) Since(base uint64) *ListChanges {
	since := &ListChanges{Base: base, Digest: l.digest}
	since.Changes = make([]Change, 0, min(l.number-base, uint64(l.receipts))) // most versions make one change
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
//
// The reader's latest list of the shard only saves work. Reads that overlap start from the same list, and so are sent
// the same changes. If each applied them all, then the slower the reads were, the more each of them would cost.
func (l *SharedList) Rebuild(v *Version, latest *SharedList) (*SharedList, error) {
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

// parseChanges decodes all of b. The binary form does not say when a place was emptied, so those changes get the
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
			change.Version = le.Uint64(change.Line)
		}
		c.Changes[i] = change
	}
	if len(b) != 0 {
		return nil, errVersionLength
	}
	return c, nil
}
