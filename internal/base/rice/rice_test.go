package rice

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
)

// decodeNaively follows the package's description bit by bit.
func decodeNaively(count int, packed []byte) (row, rest []byte) {
	centre, step, width := packed[0], packed[1], int(packed[2])
	body := packed[headerBytes:]
	if step == 8 {
		return bytes.Repeat([]byte{centre}, count), body
	}
	bitAt := func(position int) int { return int(body[position/8] >> (position % 8) & 1) }
	padded := (count + 7) / 8 * 8
	position := width * padded
	for i := range padded {
		folded := 0
		for ; bitAt(position) == 0; position++ {
			folded += 1 << width
		}
		position++
		for plane := range width {
			folded += bitAt(plane*padded+i) << plane
		}
		distance := folded / 2
		if folded%2 == 1 {
			distance = -(folded + 1) / 2
		}
		row = append(row, centre+byte(distance<<step))
	}
	return row[:count], body[(position+7)/8:]
}

func normalRow(random *rand.Rand, count int, centre, deviation float64, step int) []byte {
	row := make([]byte, count)
	for i := range row {
		steps := math.Round((centre + deviation*random.NormFloat64()) / float64(int(1)<<step))
		row[i] = byte(int(steps) << step)
	}
	return row
}

func requireRoundTrip(t *testing.T, row []byte) {
	t.Helper()
	const before, after = "before", "after"
	packed := append(new(Encoder).Append([]byte(before), row), after...)
	if !bytes.HasPrefix(packed, []byte(before)) {
		t.Fatalf("what came before the row is now %q", packed[:len(before)])
	}
	packed = packed[len(before):]
	got := make([]byte, len(row)+Slack)
	rest, ok := Decode(got, len(row), packed)
	if !ok || !bytes.Equal(got[:len(row)], row) || string(rest) != after {
		t.Fatalf("%x came back as %x, %v, followed by %q", row, got[:len(row)], ok, rest)
	}
	if naive, rest := decodeNaively(len(row), packed); !bytes.Equal(naive, row) || string(rest) != after {
		t.Fatalf("%x is %x by the description, followed by %q", row, naive, rest)
	}
}

func TestRowsOfEveryKindComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 30_000 {
		deviation := []float64{0, 0.2, 1, 3, 9, 30, 1000}[random.IntN(7)]
		row := normalRow(random, 1+random.IntN(1<<random.IntN(11)), float64(random.IntN(256)), deviation, random.IntN(8))
		offset := byte(random.IntN(256))
		for i := range row {
			row[i] += offset
		}
		for range random.IntN(4) {
			row[random.IntN(len(row))] = byte(random.IntN(256))
		}
		requireRoundTrip(t, row)
	}
}

func TestARowIsNearItsEntropy(t *testing.T) {
	const count, deviation = 500, 9
	random := rand.New(rand.NewPCG(2, 2))
	for step, mostBits := range []float64{5.5, 4.5, 3.5, 2.7} {
		const rows = 100
		var packed []byte
		for range rows {
			packed = new(Encoder).Append(packed, normalRow(random, count, -30, deviation, step))
		}
		if got := float64(8*len(packed)) / (rows * count); got > mostBits {
			t.Errorf("%.2f bits a value at a step of %d", got, 1<<step)
		}
	}
}

// The format is on disk, so this may change only together with that of the store.
func TestTheFormatIsPinned(t *testing.T) {
	// The quotients are 0, 1, 2, 1, 0, 0, 0, 0, so the numbers are 0, 3, 4, 3, 0, 1, 0, 0, in steps of 2 from 100.
	packed := []byte{100, 1, 1, 0b0010_1010, 0b1010_0101, 0b0000_1111}
	want := []byte{100, 96, 104, 96, 100, 98, 100}
	got := make([]byte, len(want)+Slack)
	_, ok := Decode(got, len(want), packed)
	if !ok || !bytes.Equal(got[:len(want)], want) {
		t.Errorf("%x, %v", got[:len(want)], ok)
	}
}

func TestARowThatIsCutShortIsRefused(t *testing.T) {
	row := normalRow(rand.New(rand.NewPCG(3, 3)), 100, 0, 9, 0)
	packed := new(Encoder).Append(nil, row)
	for size := range packed {
		if _, ok := Decode(make([]byte, len(row)+Slack), len(row), packed[:size]); ok {
			t.Errorf("%d bytes of %d were enough", size, len(packed))
		}
	}
}

func TestReadingQuotientsAgreesWithItsPortableTwinOnAnyBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for range 20_000 {
		count := groupValues * (1 + random.IntN(40))
		packed := make([]byte, random.IntN(400))
		for range random.IntN(1<<random.IntN(13)) * min(len(packed), 1) {
			packed[random.IntN(len(packed))] |= 1 << random.IntN(8)
		}
		got := make([]byte, count+Slack-groupValues)
		want := bytes.Clone(got)
		rest, ok := readQuotients(got, count, packed)
		wantRest, wantOK := readQuotientsPortably(want, count, packed, 0)
		if ok != wantOK || len(rest) != len(wantRest) || ok && !bytes.Equal(got[:count], want[:count]) {
			t.Fatalf("%d quotients of %x: %x, %v, and not %x, %v", count, packed, got, ok, want, wantOK)
		}
	}
}

func TestMergingAgreesWithItsPortableTwinOnAnyBytes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for groups := 1; groups < 28; groups++ {
		for step := range uint8(valueBits) {
			for width := range valueBits - step {
				h := header{centre: uint8(random.Uint64()), step: step, width: width}
				planes := make([]byte, int(width)*groups)
				got := make([]byte, groups*groupValues+Slack)
				_, _ = random.Read(planes)
				_, _ = random.Read(got)
				want := bytes.Clone(got)
				merge(got[:groups*groupValues], planes, h)
				mergePortably(want[:groups*groupValues], planes, h, 0)
				if !bytes.Equal(got, want) {
					t.Fatalf("%d groups with %+v: %x, not %x", groups, h, got, want)
				}
			}
		}
	}
}

func TestDecodingABodyAgreesWithDoingItInStepsOnAnyBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 6))
	taken := 0
	for range 30_000 {
		groups, step := 1+random.IntN(40), uint8(random.IntN(valueBits))
		h := header{centre: uint8(random.Uint32()), step: step, width: uint8(random.IntN(int(valueBits - step)))}
		body := make([]byte, int(h.width)*groups+random.IntN(400))
		for range random.IntN(1<<random.IntN(14)) * min(len(body), 1) {
			body[random.IntN(len(body))] |= 1 << random.IntN(8)
		}
		count, canonical := groups*groupValues, random.IntN(2) == 0
		room := count - (groupValues - 1) + Slack
		got, want := make([]byte, room+Slack), make([]byte, room)
		rest, ok := decodeBody(got[:room:room], groups, body, h, canonical)
		wantRest, wantOK := decodeBodyInSteps(want, groups, body, h, canonical)
		if ok != wantOK || len(rest) != len(wantRest) || ok && !bytes.Equal(got[:count], want[:count]) {
			t.Fatalf("%d groups with %+v in %x: %x, %v, and not %x, %v", groups, h, body, got, ok, want, wantOK)
		}
		if bytes.Count(got[room:], []byte{0}) != len(got[room:]) {
			t.Fatalf("%d groups with %+v in %x were written beyond their slack", groups, h, body)
		}
		if ok {
			taken++
		}
	}
	if taken < 3000 {
		t.Errorf("only %d bodies were whole", taken)
	}
}

func FuzzRows(f *testing.F) {
	f.Add([]byte{0, 0, 3, 1, 2, 3, 0xff}, uint16(8))
	f.Add(append(make([]byte, 300), 0x80), uint16(1))
	f.Fuzz(func(t *testing.T, data []byte, count uint16) {
		Decode(make([]byte, int(count)+Slack), int(count), data)
		if len(data) > 0 {
			requireRoundTrip(t, data)
		}
	})
}

// There are enough payloads that the processor cannot learn their branches.
func BenchmarkDecodeRows(b *testing.B) {
	const rows, count = 14, 500
	random := rand.New(rand.NewPCG(5, 5))
	payloads := make([][]byte, 128)
	for i := range payloads {
		for range rows {
			payloads[i] = new(Encoder).Append(payloads[i], normalRow(random, count, -30, 8+3*random.Float64(), 0))
		}
	}
	dst := make([]byte, rows*count+Slack)
	for name, decode := range map[string]func([]byte, int, int, []byte) bool{"trusted": DecodeRows, "canonical": DecodeCanonicalRows} {
		b.Run(name, func(b *testing.B) {
			for n := 0; b.Loop(); n++ {
				if !decode(dst, rows, count, payloads[n%len(payloads)]) {
					b.Fatal("the rows were refused")
				}
			}
		})
	}
}
