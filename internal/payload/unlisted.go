package payload

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// An erasure goes by a segment's records, and a start takes those from its index. So an index must list every record of its file,
// the dead ones too. A file with bytes that no record accounts for gets no index, and is compacted.

func (g *segment) noteUnlisted() {
	g.hasUnlisted = true
	g.outdated.Store(true)
}

func byOffset(a, b record) int { return cmp.Compare(a.offset, b.offset) }

func bytesOf(records []record) (total int64) {
	for i := range records {
		total += int64(records[i].bytes())
	}
	return total
}

// withSwept adds to the records that the table points at those that it has forgotten, as far as the file still gives them.
func (s *Store) withSwept(g *segment, records []record) []record {
	if bytesOf(records) == g.recordBytes {
		return records
	}
	file := make([]byte, g.recordsEnd)
	n, _ := integrity.ReadAt(g.reader, file, 0, &s.Counters) // what is not read is missed below
	records = append(records, scanRecords(file[:n], g.mark)...)
	slices.SortStableFunc(records, byOffset)
	records = slices.CompactFunc(records, func(a, b record) bool { return a.offset == b.offset })
	if bytesOf(records) != g.recordBytes {
		g.noteUnlisted()
	}
	return records
}

// skipsRecords says whether more than padding lies between some records. Releases up to 0.4 could write such an index.
func skipsRecords(records []record) bool {
	if !slices.IsSortedFunc(records, byOffset) {
		records = slices.SortedFunc(slices.Values(records), byOffset)
	}
	end := 0
	for i := range records {
		at := int(records[i].offset)
		if at != end && at != end+padding(end) {
			return true
		}
		end = at + records[i].bytes()
	}
	return false
}

// hidesInPadding says whether a file has anything but zeros from a record's end to the next record, or to the end of its page.
func hidesInPadding(file []byte, records []record) bool {
	for i := range records {
		end := int(records[i].offset) + records[i].bytes()
		next := min(end+padding(end), len(file))
		if i+1 < len(records) {
			next = min(next, int(records[i+1].offset))
		}
		if slices.ContainsFunc(file[end:next], func(b byte) bool { return b != 0 }) {
			return true
		}
	}
	return false
}

// padding is what fills the last page of so many bytes.
func padding(bytes int) int { return -bytes & (pageBytes - 1) }
