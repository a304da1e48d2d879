package replicate

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

func TestALargeRepairFetchesEachPeersShareInTheOrderOfItsDisk(t *testing.T) {
	t.Parallel()
	nodes, items := startNodes(t, 3, ""), newItems(fewestOrdered+2, 8)
	backwards := slices.Clone(items)
	slices.Reverse(backwards)
	must(t, nodes[1].store.Put(backwards[:len(items)-1], 1)) // it lacks the first, which then comes last as well
	must(t, nodes[2].store.Put(items, 1))
	want := [][]wire.Digest{nil, digestsOf(backwards[len(items)/2:]), digestsOf(items[len(items)/2:])}
	eventually(t, "both peers have answered in time", func() bool {
		return slices.EqualFunc(nodes[0].planRepair(items), want, func(s share, want []wire.Digest) bool {
			return slices.Equal(digestsOf(s.items), want)
		})
	})

	nodes[2].outages.Add(1)
	nodes[0].hold(items[1:])
	eventually(t, "the node is whole without the peer that has fallen silent", func() bool { return nodes[0].store.Stats().Missing == 0 })
}

func TestNoAnswerOnTheOrderLosesOrRepeatsAnItem(t *testing.T) {
	items := newItems(4, 8)
	for _, c := range []struct{ order, want []uint32 }{{nil, []uint32{0, 1, 2, 3}}, {[]uint32{2, 2, 4, 1<<32 - 1, 0}, []uint32{2, 0, 1, 3}}} {
		got := slices.Clone(items)
		reorder(got, c.order)
		if !slices.EqualFunc(got, c.want, func(item payload.Item, i uint32) bool { return item.Digest == items[i].Digest }) {
			t.Errorf("%v has given another order than %v", c.order, c.want)
		}
	}
	if _, err := readCounted(bytes.NewReader(le.AppendUint32(nil, 5)), 4, 4); !errors.Is(err, errProtocol) {
		t.Errorf("too long an answer gave %v", err)
	}
}

func TestSharesTakeTurnsAndKeepTheirGroupsTogether(t *testing.T) {
	long, short := make([]payload.Item, 2*repairBatchItems+10), make([]payload.Item, 5)
	for i := range long {
		long[i].Group = uint32(i / 100)
	}
	for sorted, want := range map[bool][]int{false: {256, 5, 256, 10}, true: {300, 5, 222}} {
		var got []int
		for _, batch := range inTurns([]share{{}, {items: long}, {items: short}}, sorted) {
			got = append(got, len(batch))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the batches have %v items, want %v", got, want)
		}
	}
}
