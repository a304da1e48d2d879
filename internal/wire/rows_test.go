package wire

import (
	"slices"
	"testing"
)

func TestRowsMustBeWhole(t *testing.T) {
	body := appendRows([]byte{1, 1, 1}, testFrame(1, testShape).Content.Values(3), 3)
	bad := [][]byte{append(slices.Clone(body), 0)}
	for cut := 3; cut < len(body); cut++ {
		bad = append(bad, body[:cut])
	}
	for _, b := range bad {
		if _, got := readAll(slices.Concat(withBody(Rows, b), withBody(Rows, body))); !slices.Equal(got, []Reason{Malformed, ""}) {
			t.Fatalf("%d of %d bytes: got %q", len(b), len(body), got)
		}
	}
}
