package rice

import (
	"bytes"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"testing"
)

// relatedValues has rows with a deviation of about 9, of which so much is common to all.
func relatedValues(random *rand.Rand, rows, count, step int, correlation float64) []byte {
	values := make([]byte, rows*count)
	for i := range count {
		common := random.NormFloat64() * math.Sqrt(correlation)
		for r := range rows {
			value := -30 + 9*(float64(1-r%3)*common+random.NormFloat64()*math.Sqrt(1-correlation))
			values[r*count+i] = byte(int(math.Round(value/float64(int(1)<<step))) << step)
		}
	}
	return values
}

func TestRelatedRowsOfEveryKindComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 1500 {
		rows, count := 1+random.IntN(9), 1+random.IntN(200)
		values := relatedValues(random, rows, count, random.IntN(4), []float64{0, 0.5, 0.95, 1}[random.IntN(4)])
		for range random.IntN(4) {
			values[random.IntN(len(values))] = byte(random.Int())
		}
		packed, _ := new(Encoder).AppendRelatedRows(nil, values, count)
		got := make([]byte, len(values)+Slack)
		if !DecodeCanonicalRows(got, rows, count, packed) || !bytes.Equal(got[:len(values)], values) {
			t.Fatalf("%d rows of %x came back as %x", rows, values, got[:len(values)])
		}
		packed[random.IntN(len(packed))] = byte(random.Int())
		DecodeRows(got, rows, count, packed) // must not panic
	}
}

func TestTermsSaveBytesOnlyWhereRowsAreRelated(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for correlation, most := range map[float64]float64{0: 1, 0.8: 0.92} {
		values := relatedValues(random, 14, 500, 0, correlation)
		apart, _ := new(Encoder).AppendRows(nil, values, 500)
		related, _ := new(Encoder).AppendRelatedRows(nil, values, 500)
		if float64(len(related)) > most*float64(len(apart)) {
			t.Errorf("with a correlation of %v, %d bytes have become %d", correlation, len(apart), len(related))
		}
	}
}

func TestTermsArePinnedAndNameOnlyEarlierRows(t *testing.T) {
	// The first row is all -3. The second has a step of 2 and holds 10 throughout, so -3 * 48 / 32 adds -6.
	for second, want := range map[string]string{
		"0a0110" + "0130" + "ff":             "fdfd0404",
		"0a0120" + "0130" + "01e0" + "ff":    "fdfd0808",
		"0a0110" + "0030" + "ff":             "",
		"0a0110" + "0230" + "ff":             "",
		"0a0140" + "0101010101010101" + "ff": "",
	} {
		packed, _ := hex.DecodeString("fd0800" + second)
		got := make([]byte, 4+Slack)
		if ok := DecodeCanonicalRows(got, 2, 2, packed); ok != (want != "") || ok && hex.EncodeToString(got[:4]) != want {
			t.Errorf("%s gives %x, %v", second, got[:4], ok)
		}
	}
}

func TestAddingAPredictionAgreesWithItsPortableTwinOnAnyBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for count := 1; count < 200; count++ {
		got := make([]byte, 4*count+Slack)
		for i := range got {
			got[i] = byte(random.Int())
		}
		want := bytes.Clone(got)
		p, _ := predictionOf([]byte{1, got[0], 3, got[1], 2, got[2]}[:2*(1+count%3)], 3, count)
		step := uint8(random.IntN(valueBits))
		p.add(got, 3*count, count, step)
		p.addPortably(want[3*count:][:count], want, step)
		if !bytes.Equal(got[:4*count], want[:4*count]) {
			t.Fatalf("%d values differ", count)
		}
	}
}
