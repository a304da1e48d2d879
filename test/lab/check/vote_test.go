package check

import (
	"slices"
	"testing"
)

// These are the voices of the worked example in docs/reference/consensus.md.
func TestTheWorkedVote(t *testing.T) {
	voiceSaying := func(weight uint64, first, second int) voter {
		says := append([]byte{byte(first + 128), byte(second + 128)}, make([]byte, wordBytes)...)
		return voter{weight: weight, says: says}
	}
	b := ballot{voters: []voter{voiceSaying(512, -16, 8), voiceSaying(4096, -20, 12), voiceSaying(512, 40, -40), voiceSaying(132, -8, 0)}}
	labels := make([]uint16, 2)
	b.count(labels)
	var agreements []int64
	for _, v := range b.voters {
		agreements = append(agreements, v.agreement)
	}
	if !slices.Equal(agreements, []int64{-2560, 256, 768, 1024}) || !slices.Equal(labels, []uint16{6496, 50673}) {
		t.Errorf("the agreements are %v, and the labels %v", agreements, labels)
	}
}
