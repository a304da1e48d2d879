package quality

import (
	"bytes"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
)

// The limit L-25. A clinic gives one item at a time the lowest value, within its three scores a generation. If its weight falls, the item is a case.
func TestASiteCanReadAValidationLabelFromEachScore(t *testing.T) {
	const lowestValue, scoresPerGeneration = 0x80, 3
	n := newNetwork(t, &qualitytest.Task{Classes: 1, Shards: 1, Items: 1, ValidationItems: 150, Spread: 3})
	honest := n.Honest(0, 0.5)
	beginGeneration := func() {
		n.nextGeneration()
		for _, judge := range []string{"h0", "h1", "h2"} {
			n.score(judge, honest)
		}
	}
	weightOf := func(m qualitytest.Model) byte {
		n.publish("clinic", m)
		var v exchange.Version
		n.exchange().Newest(0, &v)
		return v.List[0].Quality[0]
	}
	beginGeneration()
	usual := weightOf(honest)
	guessed := make([]byte, n.ValidationItems)
	for item := range guessed {
		if item%scoresPerGeneration == 0 {
			beginGeneration()
		}
		probe := honest(qualitytest.Validation)
		probe[item] = lowestValue
		if weightOf(qualitytest.OnShards(func(int) []byte { return probe }, honest)) < usual {
			guessed[item] = 1
		}
	}
	if !bytes.Equal(guessed, n.Labels()) {
		t.Errorf("the clinic has not worked out all %d labels, so the fault model is out of date", len(guessed))
	}
}
