package manifest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAnOrderIsRefusedOnlyIfItPredictsAClass(t *testing.T) {
	random := rand.New(rand.NewPCG(0, 0))
	drawn := func(items int, share float64) (labels []byte) {
		for range items {
			labels = append(labels, map[bool]byte{true: 1}[random.Float64() < share])
		}
		return labels
	}
	block := func(label byte, items int) []byte { return bytes.Repeat([]byte{label}, items) }
	var patients []byte
	for _, label := range drawn(600, 0.1) {
		patients = append(patients, block(label, 1+random.IntN(5))...)
	}
	for name, c := range map[string]struct {
		labels []byte
		tells  bool
	}{
		"cases first":                {slices.Concat(block(1, 30), block(0, 70)), true},
		"cases last":                 {slices.Concat(block(0, 12), block(1, 12)), true},
		"a folder in the middle":     {slices.Concat(block(0, 200), block(1, 40), block(0, 200)), true},
		"sorted in each hospital":    {slices.Repeat(slices.Concat(block(1, 20), block(0, 80)), 6), true},
		"ten cases together":         {slices.Concat(block(0, 300), block(1, 10), block(0, 190)), true},
		"a rare class's one patient": {slices.Concat(block(0, 700), block(1, 3), block(0, 1297)), false},
		"between blanks":             {slices.Concat(slices.Repeat([]byte{1, wire.NotLabelled}, 20), block(0, 100)), true},
		"the ill after the well":     {slices.Concat(block(0, 700), drawn(300, 0.2)), true},
		"a patient's few images":     {patients, false},
		"a sicker hospital":          {slices.Concat(drawn(1000, 0.05), drawn(1000, 0.15)), false},
		"too few to tell":            {[]byte{1, 1, 1, 0, 0, 0}, false},
		"one case":                   {slices.Concat(block(1, 1), block(0, 2000)), false},
		"no case":                    {block(0, 100), false},
	} {
		if err := CheckOrder([]string{"shuffled", "nodule"}, slices.Concat(drawn(len(c.labels), 0.3), c.labels)); (err != nil) != c.tells {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for range 5000 {
		labels := drawn(1+random.IntN(300), random.Float64())
		if CheckOrder([]string{"nodule"}, labels) != nil {
			t.Fatalf("a random order is refused: %v", labels)
		}
	}
}
