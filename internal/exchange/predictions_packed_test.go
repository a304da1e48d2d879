package exchange

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

func spreadPredictions(classes, items int, deviation float64) *prediction.Predictions {
	random := rand.New(rand.NewPCG(1, 2))
	p := &prediction.Predictions{Revision: 128, Positives: bytes.Repeat([]byte{3}, classes), AUROCs: make([]AUROC, classes)}
	for range classes * items {
		p.Values = append(p.Values, byte(int(-30+deviation*random.NormFloat64())))
	}
	return p
}

func TestPredictionsArePackedOnlyFromLevel1AndComeBackWhole(t *testing.T) {
	for _, c := range []struct {
		classes, items int
		deviation      float64
		mostPercent    int
	}{{14, 2000, 9, 70}, {3, 333, 0, 10}, {200, 1, 9, 100}, {2, 500, 1000, 100}} {
		p := spreadPredictions(c.classes, c.items, c.deviation)
		sample := prediction.EarlierPredictions{Revision: 7, Positives: p.Positives, Values: p.Values, Bounds: prediction.BoundsOf(p.Values, c.classes)}
		if !bytes.Equal(p.AppendAt(wire.Level0, nil), p.Append(nil)) || !bytes.Equal(sample.AppendAt(wire.Level0, nil), sample.Append(nil)) {
			t.Errorf("%+v: level 0 has another form", c)
		}
		packed := p.AppendAt(wire.Level1, nil)
		if percent := 100 * len(packed) / len(p.Append(nil)); percent > c.mostPercent {
			t.Errorf("%+v: packed to %d%%", c, percent)
		}
		got, err := prediction.Parse(packed)
		if err != nil || !reflect.DeepEqual(got, p) {
			t.Fatalf("%+v: the predictions came back otherwise: %v", c, err)
		}
		if err := got.LoadEarlier(sample.AppendAt(wire.Level1, nil), KeptEarlier); err != nil || !reflect.DeepEqual(got.Earlier[0], sample) {
			t.Errorf("%+v: the sample came back otherwise: %v", c, err)
		}
	}
}

func TestDamageToPackedPredictionsCostsAScoreOnlyThose(t *testing.T) {
	p := spreadPredictions(2, 100, 9)
	encoded := Command{RecordScore: &RecordScore{Declined: 5, Predictions: p, Level: wire.Level1}}.Encode()
	for bit := 8 * (bytes.Index(encoded, []byte(prediction.PackedMark)) + len(prediction.PackedMark)); bit < 8*len(encoded); bit++ {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		c, err := Decode(damaged)
		if err != nil || c.RecordScore.Declined != 5 {
			t.Fatalf("bit %d: %v", bit, err)
		}
		if got := c.RecordScore.Predictions; got != nil && !reflect.DeepEqual(got, p) {
			t.Fatalf("bit %d gave other predictions", bit)
		}
	}
}
