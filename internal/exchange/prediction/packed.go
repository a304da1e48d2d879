package prediction

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/lanternway/logitx/internal/base/rice"
	"github.com/lanternway/logitx/internal/wire"
)

// From level 1, the log and the saved state keep predictions and their samples in this form, if it is shorter:
//
//	PackedMark | as varints: the length of the head, the classes, the items, the checksum | head | a row of package rice for each class
//
// The head is the plain form without its values, and the checksum is the CRC-32 of the whole plain form.
const (
	// PackedMark is a varint with a needless byte, so no plain form begins with it.
	PackedMark = "\x80\x00"
	// maxPackedValues bounds the memory that a damaged form can ask for.
	maxPackedValues = 1 << 26
)

// AppendAt is Append, in the shortest form that the level has.
func (p *Predictions) AppendAt(level wire.Level, b []byte) []byte {
	return packTail(level, p.Append(b), len(b), len(p.Positives), len(p.Values))
}

// AppendAt is Append, in the shortest form that the level has.
func (p *EarlierPredictions) AppendAt(level wire.Level, b []byte) []byte {
	return packTail(level, p.Append(b), len(b), len(p.Positives), len(p.Values))
}

// packTail packs in place the plain form that is b[start:], and ends in so many values.
func packTail(level wire.Level, b []byte, start, classes, values int) []byte {
	if level < wire.Level1 || classes == 0 || values == 0 || values%classes != 0 || values > maxPackedValues {
		return b
	}
	plain := b[start:]
	headBytes, items := len(plain)-values, values/classes
	// The packed form is made behind the plain one, so that a caller who reuses b needs no more memory.
	both := append(b, PackedMark...)
	for _, number := range []uint64{uint64(headBytes), uint64(classes), uint64(items), uint64(crc32.ChecksumIEEE(plain))} {
		both = binary.AppendUvarint(both, number)
	}
	both, shorter := new(rice.Encoder).AppendRows(append(both, plain[:headBytes]...), plain[headBytes:], items)
	packed := both[len(b):]
	if !shorter || len(packed) >= len(plain) {
		return b
	}
	return append(both[:start], packed...)
}

// plainForm undoes packTail. The result shares no memory with b. It is nil if b is damaged, whichever processor decodes it.
func plainForm(b []byte) []byte {
	b, packed := bytes.CutPrefix(b, []byte(PackedMark))
	if !packed {
		return bytes.Clone(b)
	}
	var numbers [4]uint64
	b = readUvarints(b, numbers[:])
	headBytes, classes, items, checksum := numbers[0], numbers[1], numbers[2], numbers[3]
	if headBytes >= uint64(len(b)) || classes == 0 || items == 0 || items > maxPackedValues/classes {
		return nil
	}
	size := headBytes + classes*items
	plain := make([]byte, size+rice.Slack)
	copy(plain, b[:headBytes])
	if !rice.DecodeRows(plain[headBytes:], int(classes), int(items), b[headBytes:]) || uint64(crc32.ChecksumIEEE(plain[:size])) != checksum {
		return nil
	}
	return plain[:size:size]
}
