package scoring

import (
	"bytes"
	"math"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// The figures are those of docs/reference/consensus.md, which come from a NumPy prototype.
func TestTheWorkedEntries(t *testing.T) {
	for want, values := range map[int32][]int8{94900: {-30, -22, -10, -26}, -1880685: {-30, 127, -128, -26}} {
		entry := Entry{Guess: -25, Claim: Claim(930), Scale: wire.IdentityScale}
		for i, value := range values {
			entry.Add(value, i == 2)
		}
		if got := entry.Total(); got != want {
			t.Errorf("%v gives %d, want %d", values, got, want)
		}
	}
}

func TestTheWorstEntryFits(t *testing.T) {
	entry := Entry{Guess: math.MaxInt8, Claim: Claim(0), Scale: wire.MaxScale, Offset: math.MinInt8}
	for range wire.MaxAuditItemsPerShard {
		entry.Add(math.MinInt8, true)
	}
	if got := entry.Total(); int64(got) != entry.gain || got > -1e9 {
		t.Errorf("got %d for a gain of %d", got, entry.gain)
	}
}

func TestAGuessIsTheLogitOfThePrevalence(t *testing.T) {
	for cases, want := range map[int]int8{0: -60, 1: -60, 84: -25, 1000: 0, 2000: 60} {
		if got := Guess(cases, 2000); got != want {
			t.Errorf("%d cases give %d, want %d", cases, got, want)
		}
	}
	if Claim(NoLoss) != 0 || Claim(1200) != 0 || Claim(100) != 200 {
		t.Error("a claim is not clamped")
	}
}

func TestOnlyAGrossDifferenceInPrevalenceCounts(t *testing.T) {
	for counts, want := range map[[4]int]bool{
		{30, 30, 200, 2000}: true, {0, 400, 400, 2000}: true, {360, 400, 200, 2000}: true, {1 << 21, 1 << 22, 1000, 1 << 20}: true,
		{0, 0, 5, 100}: false, {1, 1, 100, 2000}: false, {30, 16000, 0, 100}: false, {2400, 16000, 200, 2000}: false, {0, 400, 6, 2000}: false, {0, 9, 0, 9}: false,
	} {
		if got := DifferInPrevalence(counts[0], counts[1], counts[2], counts[3]); got != want {
			t.Errorf("%v gives %v", counts, got)
		}
	}
}

func TestAClassWithNoCaseGetsAnOffsetFromLevel1(t *testing.T) {
	for level, want := range []int8{0, -37} {
		score := Fit(wire.Level(level), make([]byte, 100), bytes.Repeat([]byte{0}, 100), []byte{1})
		if got := score.Calibration.Offset[0]; got != want || score.Losses[0] != GuessLoss {
			t.Errorf("level %d gives %+v, want the offset %d", level, score, want)
		}
	}
}
