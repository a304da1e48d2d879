package wire

import (
	"bytes"
	"compress/flate"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var testShape = Shape{Classes: 3, Items: 50}

func testFrame(shard uint32, shape Shape) Frame {
	values := make([]byte, shape.Values())
	for i := range values {
		values[i] = byte(rand.IntN(40) - 60)
	}
	return Frame{Shard: shard, Revision: 7, Content: NewContent(2, bytes.Repeat([]byte{3}, shape.Classes), values)}
}

// readAll gives "" for each frame that is accepted, and otherwise the reason.
func readAll(stream []byte) (frames []Frame, reasons []Reason) {
	for fr := NewFrameReader(bytes.NewReader(stream), testShape); fr.Next(); {
		f, refusal := fr.Read(make([]byte, testShape.ContentBytes()))
		if frames, reasons = append(frames, f), append(reasons, ""); refusal != nil {
			reasons[len(reasons)-1] = refusal.Reason
		}
	}
	return frames, reasons
}

// withBody gives a frame with another body, and checksums that are right.
func withBody(encoding Encoding, body []byte) []byte {
	h := AppendFrame(nil, testFrame(0, testShape), testShape.Classes, Plain)[:headerBytes]
	h[1] = byte(encoding)
	le.PutUint32(h[20:], uint32(len(body)))
	le.PutUint32(h[24:], crc32.ChecksumIEEE(h[:24]))
	return le.AppendUint32(append(h, body...), crc32.ChecksumIEEE(body))
}

func deflated(n int) []byte {
	out := bytes.NewBuffer([]byte{1, 1, 1})
	w, _ := flate.NewWriter(out, flate.BestCompression)
	_, _ = w.Write(make([]byte, n))
	_ = w.Close()
	return out.Bytes()
}

func TestEncodingsAreTheSameUpload(t *testing.T) {
	f := testFrame(9, testShape)
	frames, _ := readAll(AppendFrame(AppendFrame(AppendFrame(nil, f, 3, Plain), f, 3, Packed), f, 3, Rows))
	if diff := cmp.Diff([]Frame{f, f, f}, frames); diff != "" {
		t.Fatal(diff)
	}
}

func TestBadFrameSparesItsNeighbours(t *testing.T) {
	good := AppendFrame(nil, testFrame(1, testShape), 3, Plain)
	flipped := func(i int) []byte {
		b := slices.Clone(good)
		b[i] ^= 0x10
		return b
	}
	shaped := func(s Shape, e Encoding) []byte { return AppendFrame(nil, testFrame(1, s), s.Classes, e) }
	later := flipped(0)
	le.PutUint32(later[24:], crc32.ChecksumIEEE(later[:24]))
	unnumbered := testFrame(1, testShape)
	unnumbered.Revision = 0
	for name, c := range map[string]struct {
		frame  []byte
		reason Reason
		goesOn bool
	}{
		"body":       {flipped(40), BadChecksum, true},
		"header":     {flipped(21), BadChecksum, false},
		"first byte": {flipped(0), BadChecksum, false},
		"format":     {later, UnknownFormat, false},
		"items":      {shaped(Shape{3, 49}, Plain), WrongShape, true},
		"classes":    {shaped(Shape{2, 75}, Plain), WrongShape, true},
		"few packed": {shaped(Shape{3, 49}, Packed), WrongShape, true},
		"bomb":       {withBody(Packed, deflated(1<<20)), WrongShape, true},
		"trailer":    {withBody(Packed, append(deflated(153), 0)), Malformed, true},
		"encoding":   {withBody(7, make([]byte, 153)), Malformed, true},
		"positives":  {withBody(Plain, bytes.Repeat([]byte{12}, 153)), Malformed, true},
		"revision":   {AppendFrame(nil, unnumbered, 3, Plain), Malformed, true},
		"oversized":  {withBody(Plain, make([]byte, 1<<20)), TooLarge, false},
	} {
		want := []Reason{"", c.reason}
		if c.goesOn {
			want = append(want, "")
		}
		if _, got := readAll(slices.Concat(good, c.frame, good)); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
	for cut := 1; cut < len(good); cut++ {
		if _, got := readAll(slices.Concat(good, good[:cut])); !slices.Equal(got, []Reason{"", CutStream}) {
			t.Fatalf("cut after %d bytes: got %q", cut, got)
		}
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(AppendFrame(nil, testFrame(1, testShape), 3, Plain), false)
	f.Add(AppendPacked([]byte{1, 1, 1}, testFrame(1, testShape).Content.Values(3), 3), true)
	f.Fuzz(func(t *testing.T, b []byte, asPackedBody bool) {
		if asPackedBody { // past the checksums, which a fuzzer cannot guess
			b = withBody(Packed, b)
		}
		frames, reasons := readAll(b)
		for i, frame := range frames {
			if reasons[i] != "" {
				continue
			}
			if again, _ := readAll(AppendFrame(nil, frame, 3, Packed)); !cmp.Equal(again, []Frame{frame}) {
				t.Fatal("an accepted frame does not survive encoding")
			}
		}
	})
}

func FuzzVersion(f *testing.F) {
	f.Add(AppendVersion(nil, &Version{
		Number: 5, Shape: Shape{1, 2}, Receipts: 1, Present: []byte{1}, Form: ExactLabels, Labels: []byte{1, 2, 3, 4},
		HasList: true, List: []Listed{{Site: "a", Version: 5, Positives: []byte{1}, Quality: []byte{128}}},
	}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if v, err := ParseVersion(b); err == nil && !bytes.Equal(AppendVersion(nil, v), b) {
			t.Fatal("a version does not survive encoding")
		}
	})
}
