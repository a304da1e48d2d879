package payload

import (
	"crypto/sha256"
	"io"

	"github.com/lanternway/logitx/internal/wire"
)

// A record's checksum is made as the record is written, so it vouches only for what was in memory at that moment.
// A bit that flipped earlier, here or on the node that pushed the payload, gives a wrong copy with a right checksum.
//
// So each copy is compared with its digest the first time that this process reads it, whoever reads and however the
// copy came to be here. From then on the checksum shows that the bytes are still the same, at a fraction of the cost.
// Nothing is hashed on the way to a receipt, and an upload that is replaced before anyone reads it is never hashed again.

// Matches says whether data is the payload that has this digest. It is the only place that knows how the two are related.
func Matches(d wire.Digest, data []byte) bool { return sha256.Sum256(data) == d }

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
