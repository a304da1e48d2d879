package checksum

import (
	"strings"
	"testing"

	"github.com/lanternway/logitx/test/bitflip"
)

type record struct {
	flag   bool
	wide   uint64
	name   string
	digest [3]byte
	limit  *uint32
	absent *uint32
	plain  []uint16
	rows   []row
}

type row struct {
	small  uint8
	name   string
	losses []uint32
}

func newRecord() *record {
	return &record{
		flag: true, wide: 1 << 40, digest: [3]byte{1, 2, 3},
		name: strings.Clone("site"), limit: new(uint32(0)), plain: []uint16{1, 2},
		rows: []row{{small: 1, losses: []uint32{3}}, {name: strings.Clone("b"), losses: []uint32{4, 5}}},
	}
}

func TestARecordsChecksumDependsOnAllItsValuesAndOnNothingElse(t *testing.T) {
	layout := LayoutOf[record]()
	want := layout.Of(0, newRecord())
	if got := layout.Of(0, newRecord()); got != want {
		t.Fatalf("two equal records have the checksums %x and %x", got, want)
	}
	for i := range bitflip.Places(newRecord()) {
		r := newRecord()
		place := bitflip.Places(r)[i]
		place.Flip()
		if layout.Of(0, r) == want {
			t.Errorf("a flip in %s is not noticed", place.Path)
		}
	}
	r := newRecord()
	r.limit, r.absent = nil, r.limit
	if layout.Of(0, r) == want {
		t.Error("a pointer to zero is taken for none")
	}
}
