package logstore

import (
	"bytes"
	"encoding/binary"
)

// End names the log's last whole record.
type End struct {
	// Segment is the salt of its segment. Every process begins a new segment, whatever its release.
	Segment uint64
	// Record is its number.
	Record uint64
}

// End is that of the last Save that succeeded, or before any, that of the log as it was found.
func (s *Store) End() End {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.segments) == 0 {
		return End{}
	}
	return End{Segment: s.segments[len(s.segments)-1].salt, Record: s.number}
}

// endMark follows each record in a reused file, until the next record, which is longer, overwrites it.
// Without it, zeros from the file's earlier use would pass for a broken record.
const endMark = "the log ends.\n\n\n"

// brokenRecords is the least number of records that were begun in what follows a segment's last whole one.
// A crash leaves at most one, since a record is synced before the next is begun.
//
// Other bytes there are no sign of a record: a reused file ends with endMark and what it had before. Zeros are one, since
// they may have taken the place of a salt, or of its last bytes.
func brokenRecords(tail []byte, salt uint64) int {
	const tellingZeros = 64
	mark := binary.LittleEndian.AppendUint64(nil, salt)
	begun := bytes.Count(tail, mark)
	afterMark := tail[min(len(mark), len(tail)):min(len(mark)+tellingZeros, len(tail))]
	if begun == 0 && len(tail) > 0 && bytes.Count(afterMark, []byte{0}) == len(afterMark) {
		return 1
	}
	return begun
}
