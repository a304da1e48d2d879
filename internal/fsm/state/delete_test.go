package state

import (
	"bytes"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A save reads expired rows from the state, which the ledger goes on changing meanwhile.
func TestAnExchangeIsWidenedAndThenDeletedDuringSaves(t *testing.T) {
	defer func(was int) { exchange.FewestSlotsToFree = was }(exchange.FewestSlotsToFree)
	exchange.FewestSlotsToFree = 0
	st, batches, files := newBusyState(), open(t, newFS()), open(t, newFS())
	st.uploadsPerSecond = 10
	count := func(kind byte) (rows int) {
		check(scan(batches.db, kind, func(_, _ []byte) error { rows++; return nil }))
		return rows
	}
	widen := exchange.AdminOp{Change: &wire.ExchangeChange{AddClasses: []string{"b"}}}
	for i, a := range []exchange.AdminOp{widen, {Delete: &struct{}{}}, {Note: "nothing"}} {
		exists := len(st.Existing()) > 0
		if exists {
			st.play(20)
		}
		c := st.TakeChanges()
		if exists {
			st.play(1)
		}
		a.By, _ = st.Principal(wire.HashToken("admin"))
		a.Exchange, a.StampMs = "x", st.ClockMs
		if refusal := st.Apply(exchange.Command{AdminOp: &a}).Refusal; refusal != nil {
			t.Fatal(refusal)
		}
		check(batches.Save(c, Position{Index: uint64(i + 1)}))
		check(saveAsFiles(files, c, uint64(i+1)))
		if !bytes.Equal(allRows(batches), allRows(files)) { // which compares each with its checksums too
			t.Fatalf("save %d left other rows as files than as a batch", i)
		}
		for _, kind := range []byte{kindSlot, kindArchived, kindWindow, kindFreed} {
			if rows := count(kind); exists != (rows > 0) {
				t.Errorf("after save %d there are %d rows of kind %c", i, rows, kind)
			}
		}
	}
}
