package payload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"

	"github.com/lanternway/logitx/internal/base/crc32c"
	"github.com/lanternway/logitx/internal/wire"
)

// The files of format 2. All integers are little-endian, and checksums are CRC-32C.
//
// MARK.seg2 is a segment: records, with padding after each group so that no synced page is written again.
//
//	mark u64 | checksum u32, of the rest | size u32 | group u32 | stamp u64 | digest [32] | data [size]
//
// The data is the payload's stored form, which packed.go describes.
//
// MARK.idx2 is the index of a sealed segment. It can be rebuilt from the segment.
//
//	for each record: offset u32 | size u32 | group u32 | stamp u64 | digest [32]
//	then:            mark u64 | checksum u32, of the whole file before it
//
// MARK.spare2 is a dead segment that waits to be written over.
//
// The mark is random and never leaves the node. So the next record can be found after any damage, and neither
// a payload's data nor what a file held in an earlier life can pass for a record. The format's number is in
// the names, where no flipped bit in a file can change it.
const (
	format = "2"

	segmentKind = "seg"
	indexKind   = "idx"
	spareKind   = "spare"

	markBytes        = 8
	checksumBytes    = 4
	descriptionBytes = 4 + 4 + 8 + 32
	headerBytes      = markBytes + checksumBytes + descriptionBytes
	indexEntryBytes  = 4 + descriptionBytes
	pageBytes        = 4096
)

var (
	le       = binary.LittleEndian
	fileName = regexp.MustCompile(`^([0-9a-f]{16})\.([a-z]+)([0-9]+)$`)
)

func nameOf(mark uint64, kind string) string { return fmt.Sprintf("%016x.%s%s", mark, kind, format) }

// parseName returns no kind for a file that holds no payloads and lists none.
func parseName(name string) (mark uint64, kind string, err error) {
	m := fileName.FindStringSubmatch(name)
	if m == nil {
		return 0, "", nil
	}
	if m[2] == levelKind {
		if err := checkLevel(m[3]); err != nil {
			return 0, "", fmt.Errorf("%s: %w", name, err)
		}
		return 0, "", nil
	}
	if m[3] != format {
		return 0, "", fmt.Errorf("%s has format %s, and this program reads format %s: run the version of logitx that wrote it", name, m[3], format)
	}
	mark, err = strconv.ParseUint(m[1], 16, 64)
	return mark, m[2], err
}

// record describes a payload in a segment.
type record struct {
	digest              wire.Digest
	stamp               uint64
	offset, size, group uint32
	// matchesDigest is set if the record was hashed as it was written. It is not saved.
	matchesDigest bool
	// content is not saved either.
	content contentSum
	// moved is set if it only takes the place of another record, and resident while its resident copy waits for the sync. Neither is saved.
	moved    bool
	resident slot
}

func (r *record) bytes() int { return headerBytes + int(r.size) }

func (r *record) appendDescription(dst []byte) []byte {
	dst = le.AppendUint32(le.AppendUint32(dst, r.size), r.group)
	return append(le.AppendUint64(dst, r.stamp), r.digest[:]...)
}

func parseDescription(b []byte, offset uint32) record {
	return record{offset: offset, size: le.Uint32(b), group: le.Uint32(b[4:]), stamp: le.Uint64(b[8:]), digest: wire.Digest(b[16:descriptionBytes])}
}

// described is the record of an item that is yet to be written. It has no offset.
type described struct {
	record
	checksum uint32
	item     *Item
}

func describeItem(item *Item, stamp uint64) described {
	r := record{digest: item.Digest, stamp: stamp, size: uint32(len(item.Data)), group: item.Group, content: contentSum(item.Checksum)}
	var description [descriptionBytes]byte
	checksum := crc32c.Update(0, r.appendDescription(description[:0]))
	return described{record: r, checksum: crc32c.Update(checksum, item.Data), item: item}
}

// appendRecord leaves room for the mark, which is known only once the record has a segment.
func (d *described) appendRecord(dst []byte) []byte {
	dst = append(dst, make([]byte, markBytes)...)
	dst = le.AppendUint32(dst, d.checksum)
	return append(d.appendDescription(dst), d.item.Data...)
}

// parseRecord checks the record that b starts with, but for its mark.
func parseRecord(b []byte, offset uint32) (r record, ok bool) {
	if len(b) < headerBytes {
		return r, false
	}
	r = parseDescription(b[markBytes+checksumBytes:], offset)
	return r, r.size <= MaxItemBytes && r.bytes() <= len(b) &&
		le.Uint32(b[markBytes:]) == crc32c.Update(0, b[markBytes+checksumBytes:r.bytes()])
}

func isIntact(record []byte) bool {
	_, ok := parseRecord(record, 0)
	return ok
}

// scanRecords returns every intact record in a segment, whatever lies between them.
func scanRecords(b []byte, mark uint64) (records []record) {
	needle := le.AppendUint64(nil, mark)
	for at := 0; ; {
		skipped := bytes.Index(b[at:], needle)
		if skipped < 0 {
			return records
		}
		at += skipped
		if r, ok := parseRecord(b[at:], uint32(at)); ok {
			records, at = append(records, r), at+r.bytes()
		} else {
			at++
		}
	}
}

func encodeIndex(records []record, mark uint64) []byte {
	b := make([]byte, 0, len(records)*indexEntryBytes+markBytes+checksumBytes)
	for i := range records {
		b = records[i].appendDescription(le.AppendUint32(b, records[i].offset))
	}
	b = le.AppendUint64(b, mark)
	return le.AppendUint32(b, crc32c.Update(0, b))
}

func parseIndex(b []byte, mark uint64) (records []record, ok bool) {
	end := len(b) - markBytes - checksumBytes
	if end < 0 || end%indexEntryBytes != 0 || le.Uint64(b[end:]) != mark ||
		le.Uint32(b[end+markBytes:]) != crc32c.Update(0, b[:end+markBytes]) {
		return nil, false
	}
	records = make([]record, end/indexEntryBytes)
	for i := range records {
		e := b[i*indexEntryBytes:]
		records[i] = parseDescription(e[4:], le.Uint32(e))
	}
	return records, true
}
