package api

import (
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
)

var le = binary.LittleEndian

// A Frame is one upload.
type Frame struct {
	Shard, Revision, Generation int
	Positives, Values           []byte
}

// Content is what the digest covers.
func (f Frame) Content() []byte {
	return slices.Concat(le.AppendUint32(nil, uint32(f.Generation)), f.Positives, f.Values)
}

// Plain encodes the frame with plain values.
func (f Frame) Plain() []byte { return f.Encode(1, 0, f.Values) }

var deflaters = sync.Pool{New: func() any { w, _ := flate.NewWriter(nil, flate.HuffmanOnly); return w }}

// Packed encodes the frame with packed values.
func (f Frame) Packed() []byte { return f.Encode(1, 1, f.Pack()) }

// Pack gives the packed values. Any centres will do, so each class's first value serves.
func (f Frame) Pack() []byte {
	classes := len(f.Positives)
	items := len(f.Values) / classes
	raw := make([]byte, classes+len(f.Values))
	for i, z := range f.Values {
		class := min(i/items, classes-1)
		raw[class] = f.Values[class*items]
		raw[classes+i] = z - raw[class]
	}
	var out bytes.Buffer
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&out)
	w.Write(raw)
	w.Close()
	return out.Bytes()
}

// Encode frames values that are already encoded, with right checksums.
func (f Frame) Encode(format, encoding byte, values []byte) []byte {
	b := le.AppendUint16([]byte{format, encoding}, uint16(len(f.Positives)))
	b = le.AppendUint32(b, uint32(f.Shard))
	b = le.AppendUint64(b, uint64(f.Revision))
	b = le.AppendUint32(b, uint32(f.Generation))
	b = le.AppendUint32(b, uint32(len(f.Positives)+len(values)))
	b = le.AppendUint32(b, crc32.ChecksumIEEE(b))
	b = append(append(b, f.Positives...), values...)
	return le.AppendUint32(b, crc32.ChecksumIEEE(b[28:]))
}

// A Receipt says that an upload is saved.
type Receipt struct {
	ID      string
	Version int
	Digest  string
}

// An Answer has a receipt or a refusal.
type Answer struct {
	Index, Shard, Revision int
	Receipt                *Receipt
	Refusal                *Refusal
}

// Upload sends frames, and hands over each answer as it arrives.
func (c *Client) Upload(node int, exchange string, frames io.Reader, each func(Answer)) error {
	response, err := c.Do(node, "POST", Path(exchange, "/uploads"), frames, "Content-Type", "application/vnd.logitx.uploads")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewReader(response.Body)
	for index := 0; ; index++ {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("the answer broke off: %w", err)
		}
		var a Answer
		if json.Unmarshal(line, &a) != nil || a.Index != index || (a.Receipt == nil) == (a.Refusal == nil) {
			return fmt.Errorf("%w: line %d is %.200s", ErrGarbled, index, line)
		}
		each(a)
	}
}

// LookUp asks what became of uploads.
func (c *Client) LookUp(node int, exchange string, frames ...Frame) ([]Answer, error) {
	var uploads []Object
	for _, f := range frames {
		uploads = append(uploads, Object{"shard": f.Shard, "revision": f.Revision, "generation": f.Generation, "digest": Digest(f.Content())})
	}
	var out struct{ Answers []Answer }
	err := c.JSON(node, "POST", Path(exchange, "/lookups"), Object{"uploads": uploads}, &out)
	if err == nil && len(out.Answers) != len(frames) {
		return nil, fmt.Errorf("%w: %d answers to %d lookups", ErrGarbled, len(out.Answers), len(frames))
	}
	return out.Answers, err
}

// A ReceiptStatus is what became of a receipt.
type ReceiptStatus struct {
	Receipt
	Status     string `json:"Fate"`
	EndVersion int    `json:"end_version"`
}
