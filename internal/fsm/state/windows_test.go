package state

import (
	"reflect"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
)

func TestAWindowsRowsDoNotDependOnItsParts(t *testing.T) {
	payloads := make([]exchange.Payload, 2*payloadsPerRow+5)
	for i := range payloads {
		payloads[i].Site = uint32(i)
	}
	rowsWithParts := func(size int) map[string][]byte {
		var c exchange.Changes
		for _, w := range []exchange.Window{{UntilMs: 1000, First: 7}, {UntilMs: 2000}, {Exchange: 1, UntilMs: 2000, First: uint32(len(payloads))}} {
			for w.Payloads = range slices.Chunk(payloads, size) {
				c.Windows = append(c.Windows, w)
				w.First += uint32(size)
			}
		}
		rows := &edits{values: map[string][]byte{}}
		if err := saveWindows(rows, &c); err != nil {
			t.Fatal(err)
		}
		return rows.values
	}
	want := rowsWithParts(len(payloads))
	if len(want) != 9 || len(want[string(windowKey(0, 1000, 7+2*payloadsPerRow))]) != 5*payloadBytes {
		t.Fatalf("three windows have %d rows", len(want))
	}
	for _, size := range []int{1, 1000, payloadsPerRow, payloadsPerRow + 1} {
		if !reflect.DeepEqual(rowsWithParts(size), want) {
			t.Errorf("parts of %d give other rows", size)
		}
	}
}
