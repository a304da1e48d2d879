package crc32c

import (
	"hash/crc32"
	"testing"
)

func TestAnInputStaysOnTheStackWithAndWithoutAVX512(t *testing.T) {
	defer func(could bool) { canFold = could }(canFold)
	for _, canFold = range []bool{canFold, false} {
		for _, length := range []int{0, 47, 5000} {
			var got uint32
			allocations := testing.AllocsPerRun(3, func() {
				var b [5000]byte
				got = Update(1, b[:length])
			})
			if want := crc32.Update(1, table, make([]byte, length)); got != want || allocations != 0 {
				t.Errorf("%d bytes give %x for %x, with %v allocations", length, got, want, allocations)
			}
		}
	}
}
