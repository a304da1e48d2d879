package node_test

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// The limit L-24. site0 uploads nothing, and reads the labels before and after each upload of site2.
func TestTwoVersionsGiveASitesUploadAway(t *testing.T) {
	c := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], 3, 1, oneValue)
	label := func() float64 {
		return float64(binary.LittleEndian.Uint16(c.mustRead(node.Query{Labels: wire.ExactLabels}).Labels)) / math.MaxUint16
	}
	c.upload(c.sites[1:2], 1, 7)
	before := label()
	sent := []int8{-20, 3, 17}
	var guessed []int8
	for i, value := range sent {
		c.upload(c.sites[2:], uint64(1+i), byte(value))
		p := 2*label() - before
		guessed = append(guessed, int8(math.Round(8*math.Log(p/(1-p)))))
	}
	if !slices.Equal(guessed, sent) {
		t.Errorf("another site takes %v for %v", sent, guessed)
	}
}
