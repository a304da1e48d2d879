package history

import (
	"bytes"
	"math"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func realisticHeader(seed uint64) *Header {
	return &Header{
		Seed: seed, Realistic: true, ValidationItems: 2000, Sites: make([]Site, 6),
		Exchange: wire.Settings{Classes: make([]string, 14), ItemsPerShard: 500},
	}
}

func valuesOf(h *Header, u Upload) []byte { return h.Content(nil, u).Values(len(h.Exchange.Classes)) }

// correlation is that of the first class.
func correlation(a, b []byte, items int) float64 {
	var sumA, sumB, squaresA, squaresB, products float64
	for i := range items {
		x, y := float64(int8(a[i])), float64(int8(b[i]))
		sumA += x
		sumB += y
		squaresA += x * x
		squaresB += y * y
		products += x * y
	}
	n := float64(items)
	return (n*products - sumA*sumB) / math.Sqrt((n*squaresA-sumA*sumA)*(n*squaresB-sumB*sumB))
}

func TestRealisticValuesCompressAndAgreeAsRealOnesDo(t *testing.T) {
	for seed := range uint64(60) {
		h := realisticHeader(seed)
		u := Upload{Site: uint32(seed % 5), Shard: uint32(seed), Revision: 1}
		values := valuesOf(h, u)
		if bits := 8 * float64(len(wire.AppendPacked(nil, values, 14))) / float64(len(values)); bits < 5.2 || bits > 5.5 {
			t.Errorf("seed %d: the values pack into %.2f bits each", seed, bits)
		}
		otherSite, otherShard, otherRevision := u, u, u
		otherSite.Site++
		otherShard.Shard++
		otherRevision.Revision++
		if r := correlation(values, valuesOf(h, otherSite), 500); r < 0.6 || r > 0.85 {
			t.Errorf("seed %d: two sites have a correlation of %.2f", seed, r)
		}
		if r := correlation(values, valuesOf(h, otherShard), 500); math.Abs(r) > 0.2 {
			t.Errorf("seed %d: two shards have a correlation of %.2f", seed, r)
		}
		if bytes.Equal(values, valuesOf(h, otherRevision)) {
			t.Errorf("seed %d: a new revision has the old values", seed)
		}
	}
}

func TestPredictionsHaveSkillOnTheValidationSet(t *testing.T) {
	h := realisticHeader(1)
	values := h.Predictions(nil, Model{Site: 1, Revision: 1}).Values(14)
	labels := h.ValidationLabels()
	var mean float64
	for c := range 14 {
		mean += correlation(values[c*2000:], labels[c*2000:], 2000) / 14
	}
	if mean < 0.1 || mean > 0.3 {
		t.Errorf("the values and the labels have a correlation of %.2f", mean)
	}
}

func BenchmarkRealisticFrame(b *testing.B) {
	h := realisticHeader(1)
	var content, frame []byte
	u := Upload{}
	for b.Loop() {
		u.Revision++
		content = h.Content(content, u)
		frame = wire.AppendFrame(frame[:0], wire.Frame{Content: content}, 14, wire.Packed)
	}
}
