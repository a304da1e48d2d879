package exchange

import (
	"errors"
	"reflect"
	"testing"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/bitflip"
)

func scoreWithEveryField() *RecordScore {
	return &RecordScore{
		ScoreRequest: ScoreRequest{
			By:               Principal{Role: wire.RoleSite, Name: "clinic-7", Exchange: 1, ID: 70_000, Serial: 3},
			ValidationSerial: 4, Revision: 1 << 52, Generation: 6, Digest: wire.Digest{7, 31: 8},
			For: wire.MadeFor{Identity: 1 << 47, Reference: 10, Fixed: true}, Renews: true,
		},
		Declined: 11, Scale: []uint8{2, 200}, Offset: []int8{-128, 127}, Losses: []uint32{0, 1<<32 - 1}, Blind: []uint16{1}, Doubted: []uint16{0, 300},
		Predictions: &prediction.Predictions{Revision: 5, Positives: []byte{1, 2}, Values: []byte{3, 4}, AUROCs: []prediction.AUROC{5, 6}},
	}
}

func encodeAt(level wire.Level, score *RecordScore) []byte {
	score.Level = level
	return Command{RecordScore: score}.Encode()
}

// Each field is changed in turn, so one that is added later cannot be left out of the binary form.
func TestAScoreMeansTheSameInBothItsForms(t *testing.T) {
	for i := range bitflip.Places(scoreWithEveryField(), "Predictions", "Level") {
		score := scoreWithEveryField()
		place := bitflip.Places(score, "Predictions", "Level")[i]
		place.Flip()
		before, after := encodeAt(wire.Level2, score), encodeAt(wire.Level3, score)
		if before[0] != formatScore || after[0] != formatBinaryScore {
			t.Fatalf("levels 2 and 3 write the formats %d and %d", before[0], after[0])
		}
		want, wantErr := Decode(before)
		got, err := Decode(after)
		if err != nil || wantErr != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("with another %s: %+v, %v, and not %+v, %v", place.Path, got.RecordScore, err, want.RecordScore, wantErr)
		}
	}
}

func TestABinaryScoreThatIsCutShortIsNotUnderstood(t *testing.T) {
	score := scoreWithEveryField()
	whole := encodeAt(wire.Level3, score)
	for size := range len(whole) - len(score.Predictions.Values) {
		if _, err := Decode(whole[:size]); !errors.Is(err, strictjson.ErrNotUnderstood) {
			t.Errorf("%d bytes of %d gave %v", size, len(whole), err)
		}
	}
}

func BenchmarkDecodeScore(b *testing.B) {
	score := scoreWithEveryField()
	score.Scale, score.Offset, score.Losses = make([]uint8, 14), make([]int8, 14), make([]uint32, 14)
	for name, level := range map[string]wire.Level{"json": wire.Level2, "binary": wire.Level3} {
		encoded := encodeAt(level, score)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Decode(encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
