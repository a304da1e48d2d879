package check

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// There are 20 items, and the positive ones come first. The offset moves until the model expects one case more or
// fewer than there are: 20 / (1 + exp(18/8)) is about 2, for example.
func TestAnOffsetAlone(t *testing.T) {
	const items = 20
	for name, c := range map[string]struct {
		positivesCode byte
		cases         int
		// The model says first of the first two items, and rest of the others.
		first, rest, want int8
	}{
		"one positive case":               {1, 1, 0, 0, -18},
		"four positive cases":             {1, 4, 0, 0, -9},
		"one negative case":               {1, 19, 0, 0, 18},
		"four negative cases":             {1, 16, 0, 0, 9},
		"no positive case":                {1, 0, 0, 0, 0},
		"no negative case":                {1, 20, 0, 0, 0},
		"the model abstains":              {0, 1, 0, 0, 0},
		"the model expects the one case":  {1, 1, -24, -24, 0},
		"the model expects too few":       {1, 4, -64, -64, 50},
		"the lowest offset is not enough": {1, 1, 127, 127, -128},
		// From 95 up L rises by exactly 8192 a step, which is just what a step costs.
		"the offsets from -32 to 0 are equally good": {1, 1, 127, -128, -32},
		"the offsets from 0 to 33 are equally good":  {1, 1, -128, -128, 0},
	} {
		truth := append(slices.Repeat([]byte{1}, c.cases), make([]byte, items-c.cases)...)
		values := append([]byte{byte(c.first), byte(c.first)}, slices.Repeat([]byte{byte(c.rest)}, items-2)...)
		shape := wire.Shape{Classes: 1, Items: items}
		predictions := make(wire.Content, shape.ContentBytes())
		predictions.Positives(1)[0] = c.positivesCode
		copy(predictions.Values(1), values)
		if got := fit(predictions, truth, shape); !slices.Equal(got.atLevel0, []byte{16, byte(c.want)}) || got.losses[0] != guessLoss || got.blind[0] {
			t.Errorf("%s: the score is %+v; want the offset %d", name, got, c.want)
		}
	}
}

func TestAClusterThatFitsNoOffsetAloneIsFound(t *testing.T) {
	t.Parallel()
	const seed = firstScored + 13 // its validation set has two classes with too few cases to be fitted
	if result := Check(newClients(seed, "fits no offset alone").run(2000, false)); result.Broken[ruleCalibration.name] == 0 {
		t.Errorf("the broken rules are %v", result.Broken)
	}
}
