package wire

import (
	"bytes"
	"compress/flate"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

// usualShape is that of an upload in the real network.
var usualShape = Shape{Classes: 14, Items: 500}

// bellValues are spread as predictions are. Real ones have a deviation of about 9.
func bellValues(random *rand.Rand, n int, deviation float64) []byte {
	values := make([]byte, n)
	for i := range values {
		values[i] = byte(int(random.NormFloat64() * deviation))
	}
	return values
}

// deflateInPieces uses another encoder than the clients do. It ends a block after each piece, and writes an empty one.
func deflateInPieces(values []byte, level, pieceBytes int) []byte {
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, level)
	for piece := range slices.Chunk(values, pieceBytes) {
		_, _ = w.Write(piece)
		_ = w.Flush()
	}
	_ = w.Close()
	return out.Bytes()
}

// checkDecodersAgree fails if the quick decoder takes a stream that the general one refuses or reads otherwise.
// The stream is to hold two centres and n values.
func checkDecodersAgree(t *testing.T, packed []byte, n int) (taken bool) {
	t.Helper()
	const classes = 2
	quick := make([]byte, classes+n)
	if !inflateLiterals(quick[:classes], quick[classes:], packed) {
		return false
	}
	general := make([]byte, classes+n)
	if refusal := inflateAnything(general[:classes], general[classes:], packed); refusal != nil {
		t.Fatalf("only the quick decoder takes %x as %d values; the general one says: %v", packed, n, refusal)
	}
	if !bytes.Equal(quick, general) {
		t.Fatalf("the decoders read %x differently", packed)
	}
	return true
}

// pythonPacked was made by the Python client's pack, from values of the usual shape with a deviation of 9.
func pythonPacked(t testing.TB) []byte {
	packed, err := os.ReadFile("testdata/python.packed")
	if err != nil {
		t.Fatal(err)
	}
	return packed
}

func TestWhatClientsSendIsReadTheQuickWay(t *testing.T) {
	if !checkDecodersAgree(t, pythonPacked(t), usualShape.Classes+usualShape.Values()-2) {
		t.Error("the quick decoder gave up on an upload of the Python client")
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, n := range []int{1000, 7000, 28_000, 300_000} {
		for _, deviation := range []float64{1, 3, 9, 20} {
			values := bellValues(random, n, deviation)
			packed := AppendPacked(nil, values, 2)
			if !checkDecodersAgree(t, packed, n) {
				t.Errorf("the quick decoder gave up on %d values with a deviation of %v", n, deviation)
			}
			unpacked := make([]byte, n)
			if refusal := Unpack(unpacked, packed, 2); refusal != nil || !bytes.Equal(unpacked, values) {
				t.Errorf("%d values with a deviation of %v did not come back as they were: %v", n, deviation, refusal)
			}
		}
	}
}

// shortStreams have mostly headers, which is where the decoders could differ. Each holds two centres and n values.
func shortStreams(n int) (streams [][]byte) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, deviation := range []float64{0, 1, 4} {
		values := bellValues(random, n+2, deviation)
		streams = append(streams, AppendPacked(nil, values[2:], 2))
		for _, level := range []int{flate.HuffmanOnly, flate.NoCompression, flate.BestCompression} {
			streams = append(streams, deflateInPieces(values, level, len(values)))
		}
	}
	return streams
}

func TestDecodersAgreeOnDamagedStreams(t *testing.T) {
	const n = 200
	taken := 0
	check := func(packed []byte, n int) {
		if checkDecodersAgree(t, packed, n) {
			taken++
		}
	}
	for _, packed := range shortStreams(n) {
		for _, values := range []int{n - 1, n, n + 1} {
			check(append(slices.Clone(packed), 0), values)
			for length := range len(packed) + 1 {
				check(packed[:length], values)
			}
			for bit := range 8 * len(packed) {
				damaged := slices.Clone(packed)
				damaged[bit/8] ^= 1 << (bit % 8)
				check(damaged, values)
			}
		}
	}
	if taken < 100 {
		t.Errorf("the quick decoder took only %d streams, so little was compared", taken)
	}
}

// bitString builds streams that no encoder would write.
type bitString struct {
	data []byte
	bits int
}

func (s *bitString) number(value, bits int) {
	for i := range bits {
		if s.bits%8 == 0 {
			s.data = append(s.data, 0)
		}
		s.data[s.bits/8] |= byte(value >> i & 1 << (s.bits % 8))
		s.bits++
	}
}

// lastBlockOfZeros writes a block that says it is the last. Its code has one bit for the value 0, and one for the end.
func (s *bitString) lastBlockOfZeros(zeros, literalCodes int, offsetLengths []int) {
	s.number(1, 1)
	s.number(dynamicBlock, 2)
	s.number(literalCodes-endOfBlock-1, 5)
	s.number(len(offsetLengths)-1, 5)
	s.number(len(lengthCodeOrder)-4, 4)
	for _, symbol := range lengthCodeOrder {
		if symbol <= 1 {
			s.number(1, 3) // so each length below takes one bit, which is the length itself
		} else {
			s.number(0, 3)
		}
	}
	lengths := make([]int, literalCodes)
	lengths[0] = 1
	lengths[endOfBlock] = 1
	for _, length := range append(lengths, offsetLengths...) {
		s.number(length, 1)
	}
	s.number(0, zeros)
	s.number(1, 1)
}

// Damage to a real stream seldom leaves it whole but for one rule, so these are built by hand.
func TestDecodersAgreeOnStreamsThatBreakOneRule(t *testing.T) {
	const zeros = 10
	for name, c := range map[string]struct {
		blocks, literalCodes int
		offsetLengths        []int
		valid                bool
	}{
		"no code for offsets":        {1, maxLiteralCodes, []int{0}, true},
		"one code for offsets":       {1, maxLiteralCodes, []int{1}, true},
		"the most offsets":           {1, maxLiteralCodes, make([]int, maxOffsetCodes), true},
		"too many offsets":           {1, endOfBlock + 1, make([]int, maxOffsetCodes+1), false},
		"too many literals":          {1, maxLiteralCodes + 1, []int{1}, false},
		"three codes of one bit":     {1, maxLiteralCodes, []int{1, 1, 1}, false},
		"a block after the last one": {2, maxLiteralCodes, []int{1}, false},
	} {
		var stream bitString
		for range c.blocks {
			stream.lastBlockOfZeros(zeros, c.literalCodes, c.offsetLengths)
		}
		if taken := checkDecodersAgree(t, stream.data, c.blocks*zeros-2); taken != c.valid {
			t.Errorf("%s: the quick decoder took the stream: %v", name, taken)
		}
	}
}

// FuzzDecodersAgree tries each stream with the number of values that it really holds, which a fuzzer would seldom guess.
func FuzzDecodersAgree(f *testing.F) {
	for _, packed := range shortStreams(200) {
		f.Add(packed)
	}
	f.Add(pythonPacked(f))
	f.Fuzz(func(t *testing.T, packed []byte) {
		var r literalReader
		r.reset(packed)
		held := 0
		// Every value takes a bit at least, but the reader finds zeros without end behind the input.
		for held <= 8*len(packed) && r.read(make([]byte, 1)) {
			held++
		}
		checkDecodersAgree(t, packed, max(held-2, 0))
		checkDecodersAgree(t, packed, 200)
	})
}

func TestAddToEachWrapsEveryValueAlone(t *testing.T) {
	for addend := range 256 {
		values := make([]byte, 256+7)
		for i := range values {
			values[i] = byte(i)
		}
		addToEach(values, byte(addend))
		for i, got := range values {
			if got != byte(i+addend) {
				t.Fatalf("%d + %d gave %d", byte(i), addend, got)
			}
		}
	}
}

func BenchmarkUnpack(b *testing.B) {
	classes := usualShape.Classes
	for _, items := range []int{500, 2000} {
		values := bellValues(rand.New(rand.NewPCG(3, 3)), classes*items, 9)
		packed := AppendPacked(nil, values, classes)
		b.Run(fmt.Sprintf("%d items", items), func(b *testing.B) {
			for b.Loop() {
				_ = Unpack(values, packed, classes)
			}
		})
		b.Run(fmt.Sprintf("%d items, the general decoder alone", items), func(b *testing.B) {
			centres := make([]byte, classes)
			for b.Loop() {
				_ = inflateAnything(centres, values, packed)
			}
		})
	}
}
