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
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// AppendPacked appends the packed encoding of class-major values. Centring each class lets one
// Huffman code fit them all; predictions have no repeats for a longer search to find.
func AppendPacked(dst, values []byte, classes int) []byte {
	items := len(values) / classes
	centred := make([]byte, classes+len(values))
	for c := range classes {
		row, sum := values[c*items:][:items], 0
		for _, v := range row {
			sum += int(int8(v))
		}
		centre := byte(sum / items)
		centred[c] = centre
		for i, v := range row {
			centred[classes+c*items+i] = v - centre
		}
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
	r := inflaters.Get().(io.ReadCloser)
	defer inflaters.Put(r)
	in := bytes.NewReader(packed)
	_ = r.(flate.Resetter).Reset(in, nil) // cannot fail
	centres := make([]byte, classes+1)
	_, err := io.ReadFull(r, centres[:classes])
	if err == nil {
		_, err = io.ReadFull(r, values)
	}
	if err != nil {
		return Refuse(WrongShape, "the packed values are damaged or fewer than %d: %v", len(values), err)
	}
	if n, err := r.Read(centres[classes:]); n > 0 {
		return Refuse(WrongShape, "the packed values are more than %d", len(values))
	} else if err != io.EOF || in.Len() > 0 {
		return Refuse(Malformed, "the packed values do not end where their frame does")
	}
	items := len(values) / classes
	for c, centre := range centres[:classes] {
		row := values[c*items:][:items]
		for i := range row {
			row[i] += centre
		}
	}
	return nil
}
