package payload

import (
	"crypto/sha256"
	"io"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// A record's checksum is made as the record is written, so it vouches only for what was in memory at that moment.
// A bit that flipped earlier, here or on the node that pushed the payload, gives a wrong copy with a right checksum.
//
// So each copy is compared with its digest once in each process. From then on the checksum shows that the bytes are still
// the same, at a fraction of the cost. A copy that a peer has pushed is compared before it is acknowledged, since one bad
// bit on the sender would otherwise spoil every copy. Any other is compared the first time that it is read, by whomever.

// Matches says whether stored is a form of the payload that has this digest. It is the only place that knows how the two are related.
func Matches(d wire.Digest, stored []byte) (matches bool) {
	err := Unpack(stored, func(content []byte) { matches = sha256.Sum256(content) == d })
	return err == nil && matches
}

// readCopy is readRecord for a copy in the segment g, which it also compares with its digest unless that has been done.
func (s *Store) readCopy(file io.ReaderAt, g *segment, d wire.Digest, offset uint32, b []byte) error {
	if err := readRecord(file, d, offset, b); err != nil {
		return err
	}
	if e := s.table.get(&d); e.isAt(g, offset) && e.matchesDigest {
		return nil
	}
	if !Matches(d, b[headerBytes:]) {
		return errMismatch
	}
	p := s.table.lock(&d)
	defer p.mu.Unlock()
	if e := p.entries.find(&d); e != nil && e.isAt(g, offset) {
		e.matchesDigest = true
	}
	return nil
}

// awaitedCheck is a record that must be compared with its digest before its call is told that it is stored.
type awaitedCheck struct {
	// record counts from the first of its chunk.
	record int
	call   *call
}

// checkBeforeWrite compares those of a chunk's records that await it with their digests, and deletes those
// that differ, in place. The checksums have been made already, so a bit that flips later does not go unnoticed either.
func (c *chunk) checkBeforeWrite(records []record) []record {
	var wrong []uint32
	for _, check := range c.awaitedChecks {
		r := &records[check.record]
		b := c.data[r.offset-records[0].offset:][:r.bytes()]
		r.matchesDigest = Matches(r.digest, b[headerBytes:])
		if !r.matchesDigest {
			// Neither the index nor a scan of the file may find this record, since it could displace a good copy.
			b[markBytes] ^= 1
			wrong = append(wrong, r.offset)
			check.call.failure.Store(&ErrWrongContent)
		}
	}
	return slices.DeleteFunc(records, func(r record) bool { return slices.Contains(wrong, r.offset) })
}
