package blend

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// Each kernel works on part of a larger buffer, all of which is compared, so a write beyond the end shows too.
func TestKernelsAgreeWithTheirPortableTwins(t *testing.T) {
	const room = 700
	w := newWorld(1, wire.Shape{}, 0)
	for count := range 300 {
		at := count % 9
		values := w.bytes(count, 256)
		lower := w.bytes(count, 256)
		upper := w.bytes(count, 256)
		orderPortably(lower, upper)
		compare := func(name string, fastest, portable func(dst []byte)) {
			t.Helper()
			got := w.bytes(room, 256)
			want := bytes.Clone(got)
			fastest(got[at:])
			portable(want[at:])
			if !bytes.Equal(got, want) {
				t.Fatalf("%s differs on %d values", name, count)
			}
		}

		scale := uint8(wire.MinScale + count%31)
		offset := int8(w.rand.Uint32())
		compare("calibrate",
			func(dst []byte) { calibrate(dst, values, scale, offset) },
			func(dst []byte) { calibratePortably(dst, values, scale, offset) })
		compare("translate",
			func(dst []byte) { translate(dst, values, canonical()) },
			func(dst []byte) { translatePortably(dst, values, canonical()) })
		labels := w.bytes(2*count, 256)
		compare("compact",
			func(dst []byte) { compact(dst[:count], labels) },
			func(dst []byte) { compactPortably(dst[:count], labels) })
		compare("order",
			func(dst []byte) { order(dst[:count], dst[count+1:]) },
			func(dst []byte) { orderPortably(dst[:count], dst[count+1:]) })
		compare("clampToBand",
			func(dst []byte) { clampToBand(dst, values, lower, upper) },
			func(dst []byte) { clampToBandPortably(dst, values, lower, upper) })
		sum, products := moments(values, lower, upper)
		if wantSum, wantProducts := momentsPortably(values, lower, upper); sum != wantSum || products != wantProducts {
			t.Fatalf("moments differs on %d values", count)
		}

		got := make([]uint64, room)
		want := make([]uint64, room)
		for range 2 {
			weight := w.rand.Uint64()
			accumulate(got[at:], values, weight)
			accumulatePortably(want[at:], values, weight)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("accumulate differs on %d values", count)
		}
	}
}

// The division multiplies by a rounded reciprocal, so it is tried on both sides of the points where a label changes.
func TestDivisionIsExactAtEveryBoundary(t *testing.T) {
	w := newWorld(1, wire.Shape{}, 0)
	const heaviest = 1<<48 - 1
	weights := []uint64{1, 2, 3, 1 << 47, heaviest - 1, heaviest}
	for range 1000 {
		weights = append(weights, 1+w.rand.Uint64N(heaviest)>>w.rand.IntN(48))
	}
	for _, weight := range weights {
		totals := []uint64{0, 65535 * weight}
		for range w.rand.IntN(100) {
			below := w.rand.Uint64N(65535) * weight
			totals = append(totals, below, below+(weight-1)/2, below+(weight+1)/2, below+w.rand.Uint64N(weight))
		}
		got := make([]byte, 2*len(totals)+16)
		want := make([]byte, len(got))
		divide(got, totals, weight)
		for i, total := range totals {
			binary.LittleEndian.PutUint16(want[2*i:], uint16((total+weight/2)/weight))
		}
		if !bytes.Equal(got, want) {
			t.Fatalf("dividing %v by %d gave %x, want %x", totals, weight, got, want)
		}
	}
}
