package logbackup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"path/filepath"
	"regexp"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// A segment is a file of records, and a record has one batch. An age stream cannot be synced before its end, so each batch is
// encrypted by itself. A record's head is in the clear, because the follower has no secret key, and must find its place after a kill.

const (
	recordMagic = "LXL1"
	// segmentBytes is the size from which the next record begins another segment.
	segmentBytes = 64 << 20
)

var (
	segmentName = regexp.MustCompile(`^\d{20}\.log$`)
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	headBytes   = binary.Size(recordHead{})
)

// recordHead is stored field by field, little-endian, and followed by its own checksum and the body.
type recordHead struct {
	Magic [len(recordMagic)]byte
	// Confirms says that the folder could be replayed up to here, so that acts may have been confirmed on the strength of this record.
	Confirms    bool
	Incarnation uint32
	AfterIndex  uint64
	End         wire.LogPosition
	BodyBytes   uint32
	BodySum     uint32
}

type record struct {
	recordHead
	body []byte
	// segment is the path of its file.
	segment string
}

func encodeRecord(b *wire.LogBatch, confirms bool, recipients []age.Recipient) ([]byte, error) {
	var body bytes.Buffer
	w, err := backup.Encrypt(&body, recipients)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(b.Encode())
	if err := errors.Join(err, w.Close()); err != nil {
		return nil, err
	}
	out, err := binary.Append(nil, binary.LittleEndian, recordHead{
		Magic: [len(recordMagic)]byte([]byte(recordMagic)), Confirms: confirms, Incarnation: b.Incarnation, AfterIndex: b.After.Index, End: b.End,
		BodyBytes: uint32(body.Len()), BodySum: crc32.Checksum(body.Bytes(), castagnoli),
	})
	out = binary.LittleEndian.AppendUint32(out, crc32.Checksum(out, castagnoli))
	return append(out, body.Bytes()...), err
}

// cutRecord takes a whole record off the front of b.
func cutRecord(b []byte) (r record, rest []byte, whole bool) {
	if len(b) < headBytes+crc32.Size || binary.LittleEndian.Uint32(b[headBytes:]) != crc32.Checksum(b[:headBytes], castagnoli) {
		return r, nil, false
	}
	_, _ = binary.Decode(b, binary.LittleEndian, &r.recordHead) // b is long enough
	rest = b[headBytes+crc32.Size:]
	if uint64(len(rest)) < uint64(r.BodyBytes) {
		return r, nil, false
	}
	r.body, rest = rest[:r.BodyBytes], rest[r.BodyBytes:]
	return r, rest, r.BodySum == crc32.Checksum(r.body, castagnoli)
}

func (r *record) batch(identities []age.Identity) (wire.LogBatch, error) {
	plain, err := backup.Decrypt(r.segment, bytes.NewReader(r.body), identities)
	if err != nil {
		return wire.LogBatch{}, err
	}
	data, err := io.ReadAll(plain)
	if err != nil {
		return wire.LogBatch{}, err
	}
	return wire.ParseLogBatch(data)
}

func runOf(b *wire.LogBatch) ledger.Run {
	return ledger.Run{After: ledger.Position(b.After), End: ledger.Position(b.End), Entries: b.Entries}
}

// segments gives their paths, in the order of their first indexes.
func (c *chain) segments() (paths []string, _ error) {
	entries, err := os.ReadDir(c.dir)
	for _, entry := range entries {
		if segmentName.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(c.dir, entry.Name()))
		}
	}
	return paths, err
}

// records yields the whole records of a chain, and passes over all other bytes. Those are a torn end unless they leave a hole
// between two records, which the caller sees by the indexes. Records overlap if one was written again after a failed sync.
func (c *chain) records() iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		paths, err := c.segments()
		if err != nil && !yield(record{}, err) {
			return
		}
		for _, path := range paths {
			b, err := os.ReadFile(path)
			if err != nil && !yield(record{}, err) {
				return
			}
			records, _ := parseSegment(b)
			for _, r := range records {
				r.segment = path
				if !yield(r, nil) {
					return
				}
			}
		}
	}
}

// parseSegment gives the whole records, and the number of bytes after the last.
func parseSegment(b []byte) (records []record, tornBytes int) {
	tornBytes = len(b)
	for at := bytes.Index(b, []byte(recordMagic)); at >= 0; at = bytes.Index(b, []byte(recordMagic)) {
		if r, rest, whole := cutRecord(b[at:]); whole {
			records = append(records, r)
			b, tornBytes = rest, len(rest)
		} else {
			b = b[at+1:]
		}
	}
	return records, tornBytes
}

// describeTornEnd is empty unless the chain's last segment ends in something other than a whole record.
func (c *chain) describeTornEnd() string {
	paths, _ := c.segments() // records has reported any failure
	if len(paths) == 0 {
		return ""
	}
	last := paths[len(paths)-1]
	b, _ := os.ReadFile(last)
	if _, tornBytes := parseSegment(b); tornBytes > 0 {
		return fmt.Sprintf("the last %d bytes of %s are no whole record. That is harmless if the follower was writing them; if the file has been damaged, acts may be missing", tornBytes, last)
	}
	return ""
}

// A segmentWriter appends records to a chain. It never appends to a segment that another process has written, or that a write has
// failed on, so nothing follows a torn end.
type segmentWriter struct {
	file   *os.File
	stored backup.Stored
}

// append returns once the record is synced. firstIndex is that of its first entry, which no whole and synced record of the chain has.
func (w *segmentWriter) append(c *chain, firstIndex uint64, record []byte) (err error) {
	isNew := w.file == nil || w.stored.Bytes >= segmentBytes
	if isNew {
		w.close()
		path := filepath.Join(c.dir, fmt.Sprintf("%020d.log", firstIndex))
		if w.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
			return err
		}
	}
	_, err = w.file.Write(record)
	if err == nil {
		err = w.file.Sync()
	}
	if err == nil && isNew {
		err = dirs.Sync(vfs.Default, c.dir)
	}
	if err != nil {
		_ = w.file.Truncate(w.stored.Bytes) // or the next process might find the record in the cache, and take it for synced
		w.close()
		return err
	}
	_, err = w.stored.Write(record)
	return err
}

func (w *segmentWriter) close() {
	if w.file != nil {
		_ = w.file.Close() // it has been synced, or given up
	}
	*w = segmentWriter{}
}
