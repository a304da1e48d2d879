package logstore

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// Most of the log on a disk is not needed: spare segments, and entries that the machine has. A bad sector there must not
// keep the node from starting, because after a power cut the other nodes may be waiting for it. So a start reads around
// sectors that fail, and goes on if what it has read proves that nothing in them is needed, or the rollback
// marker that nothing in them was acknowledged. Otherwise it fails, and changes nothing:
// a node that guessed could tell the others that it has promised less than it has. Only a rescue
// goes on, and the node then tells them that its disk is lost.

const (
	pageBytes = 4096
	// A segment with more than maxHoles pages that fail may be on a disk that is failing as a whole, and that can take
	// seconds over each. No more of it is read.
	maxHoles = 8
)

// contents is what could be read of a segment.
type contents struct {
	data []byte
	// holes has the offset of each page that could not be read, and is zero in data. cause is the error.
	holes []int64
	cause error
}

// readAround fills data a page at a time. With too many holes it fails, or with anyHoles takes all the rest for holes.
func readAround(f io.ReaderAt, data []byte, anyHoles bool, counters *integrity.Counters) (contents, error) {
	c := contents{data: data}
	for at := 0; at < len(data); at += pageBytes {
		page := data[at:min(at+pageBytes, len(data))]
		if len(c.holes) <= maxHoles {
			n, err := integrity.ReadAt(f, page, int64(at), counters)
			if n == len(page) {
				continue
			}
			c.cause = integrity.Unreadable(err)
			if len(c.holes) == maxHoles && !anyHoles || !integrity.BlamesDisk(err) {
				return contents{}, c.cause
			}
		}
		clear(page)
		c.holes = append(c.holes, int64(at))
	}
	return c, nil
}

// mayHideRecord says whether a hole may hold part of a record that follows the segment's last whole one.
func (c contents) mayHideRecord(seg segment) bool {
	salt := binary.LittleEndian.AppendUint64(nil, seg.salt)
	recordBegins := bytes.Contains(c.data[seg.end:], salt)
	for _, hole := range c.holes {
		coversNextSalt := hole < seg.end+int64(len(salt))
		if hole+pageBytes > seg.end && (coversNextSalt || recordBegins) {
			return true
		}
	}
	return false
}
