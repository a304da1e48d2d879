package api

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
)

// changes encodes one change to a list with no classes, which ends with a receipt at place 0 alone.
func changes(base uint64, receipt, digested []byte) reader {
	place := make([]byte, 4)
	digest := sha256.Sum256(slices.Concat(place, digested))
	const oneChange, receiptFollows = 1, 1
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, base), digest[:],
		binary.LittleEndian.AppendUint32(nil, oneChange), place, []byte{receiptFollows}, receipt)
}

func receiptOfVersion(version byte) []byte {
	const fixedBytes = 31
	receipt := make([]byte, fixedBytes)
	receipt[0] = version
	return receipt
}

func TestChangesMustFitTheHeldList(t *testing.T) {
	first, second := receiptOfVersion(1), receiptOfVersion(2)
	for name, test := range map[string]struct {
		changes reader
		want    error
	}{
		"right":          {changes(1, second, second), nil},
		"another base":   {changes(7, second, second), ErrGarbled},
		"another digest": {changes(1, second, first), ErrGarbled},
	} {
		var held HeldList
		whole := changes(0, first, first)
		if err := held.apply(&whole, &Version{Number: 1, Count: 1}, 0); err != nil {
			t.Fatal(err)
		}
		next := Version{Number: 2, Count: 1}
		err := held.apply(&test.changes, &next, 0)
		if !errors.Is(err, test.want) || err == nil && next.List[0].Version != 2 {
			t.Errorf("%s: got %+v and %v, want %v", name, next.List, err, test.want)
		}
	}
}
