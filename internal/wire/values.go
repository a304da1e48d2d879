package wire

import (
	"bytes"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
)

// Shape is the size of one upload.
type Shape struct{ Classes, Items int }

// Values is how many values an upload of this shape has.
func (s Shape) Values() int { return s.Classes * s.Items }

var (
	deflaters = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, flate.HuffmanOnly) // fails only for an unknown level
		return w
	}}
	inflaters      = sync.Pool{New: func() any { return flate.NewReader(nil) }}
	literalReaders = sync.Pool{New: func() any { return new(literalReader) }}
)

// AppendPacked appends the packed encoding of class-major values. Centring each class lets one
// Huffman code fit them all; predictions have no repeats for a longer search to find.
func AppendPacked(dst, values []byte, classes int) []byte {
	return appendPacked(dst, values, classes, 1)
}

// appendPacked is for values that are all multiples of stride. The centres must be multiples too, or each class
// would need symbols of its own.
func appendPacked(dst, values []byte, classes, stride int) []byte {
	items := len(values) / classes
	centred := make([]byte, classes+len(values))
	for c := range classes {
		row, sum := values[c*items:][:items], 0
		for _, v := range row {
			sum += int(int8(v))
		}
		centre := byte(sum / items / stride * stride)
		centred[c] = centre
		centredRow := centred[classes+c*items:][:items]
		copy(centredRow, row)
		addToEach(centredRow, -centre)
	}
	out := bytes.NewBuffer(dst)
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(out)
	_, _ = w.Write(centred) // a bytes.Buffer takes everything
	_ = w.Close()
	return out.Bytes()
}

// Unpack fills values from their packed encoding. It never inflates more than one byte beyond them,
// so a decompression bomb costs nothing.
func Unpack(values, packed []byte, classes int) *Refusal {
	return unpack(values, packed, classes, atOnce)
}

func atOnce(work func()) { work() }

// unpack has the general decoder run by pace, since a stream of empty blocks costs it a hundred times as much as an ordinary one.
func unpack(values, packed []byte, classes int, pace func(work func())) *Refusal {
	centres := make([]byte, classes)
	if !inflateLiterals(centres, values, packed) {
		var refusal *Refusal
		pace(func() { refusal = inflateAnything(centres, values, packed) })
		if refusal != nil {
			return refusal
		}
	}
	items := len(values) / classes
	for c, centre := range centres {
		addToEach(values[c*items:][:items], centre)
	}
	return nil
}

// inflateLiterals is the quick way for what clients send. If it is false, the stream may still be valid.
func inflateLiterals(centres, values, packed []byte) bool {
	r := literalReaders.Get().(*literalReader)
	defer literalReaders.Put(r)
	r.reset(packed)
	defer r.reset(nil) // the pool must not keep the frame alive
	return r.read(centres) && r.read(values) && r.atEnd()
}

// inflateAnything takes any DEFLATE stream of the right length, and is the judge of all others.
func inflateAnything(centres, values, packed []byte) *Refusal {
	r := inflaters.Get().(io.ReadCloser)
	defer inflaters.Put(r)
	in := bytes.NewReader(packed)
	_ = r.(flate.Resetter).Reset(in, nil) // cannot fail
	_, err := io.ReadFull(r, centres)
	if err == nil {
		_, err = io.ReadFull(r, values)
	}
	if err != nil {
		return Refuse(WrongShape, "the packed values are damaged or fewer than %d: %v", len(values), err)
	}
	var beyond [1]byte
	if n, err := r.Read(beyond[:]); n > 0 {
		return Refuse(WrongShape, "the packed values are more than %d", len(values))
	} else if err != io.EOF || in.Len() > 0 {
		return Refuse(Malformed, "the packed values do not end where their frame does")
	}
	return nil
}

// addToEachPortably adds a byte to each value, modulo 256.
func addToEachPortably(values []byte, addend byte) {
	// Eight are added at once. Their top bits are left out of the sum, so that no carry reaches the next value.
	const eachByte, topBits = 0x0101010101010101, 0x8080808080808080
	addends := uint64(addend) * eachByte
	for ; len(values) >= 8; values = values[8:] {
		eight := le.Uint64(values)
		sums := eight&^topBits + addends&^topBits
		le.PutUint64(values, sums^(eight^addends)&topBits)
	}
	for i := range values {
		values[i] += addend
	}
}
