package exchange

import "testing"

func TestRowsKeepTheirOrderAcrossChunksAndReuse(t *testing.T) {
	var rows Rows[int]
	for _, n := range []int{5 * rowsPerChunk, 1, 0, 2*rowsPerChunk + 1} {
		rows = rows.emptied()
		for i := range n {
			rows.Add(n + i)
		}
		for i := range n {
			if rows.Len() != n || *rows.At(i) != n+i {
				t.Fatalf("row %d of %d is %d, of %d", i, n, *rows.At(i), rows.Len())
			}
		}
	}
}
