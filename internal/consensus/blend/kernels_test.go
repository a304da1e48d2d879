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
		compare("makeCanonical",
			func(dst []byte) { makeCanonical(dst, values) },
			func(dst []byte) { makeCanonicalPortably(dst, values) })
		labels := w.bytes(2*count, 256)
		compare("compact",
			func(dst []byte) { compact(dst[:count], labels) },
			func(dst []byte) { compactPortably(dst[:count], labels) })
		stride, network := sortLanes*(1+count%2), medianNetworks[1+count%5]
		compare("sortRows",
			func(dst []byte) { sortRows(dst, stride, network) },
			func(dst []byte) { sortRowsPortably(dst, stride, network) })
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
	weights := []uint64{1, 2, 3, 1<<33 - 2, 1<<33 - 1, 1 << 33, 1 << 47, heaviest - 1, heaviest}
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

func TestAddingManyTermsAgreesWithThePortableKernels(t *testing.T) {
	const room = 400
	w := newWorld(1, wire.Shape{}, 0)
	for trial := range 3000 {
		items, at, how := 1+trial%300, trial%9, mixing(w.rand.IntN(3))
		lower, upper, scratch := w.bytes(items, 256), w.bytes(items, 256), make([]byte, items)
		orderPortably(lower, upper)
		heaviest := uint64(1)<<[]int{8, 32, 33, 36, 37, 48}[w.rand.IntN(6)] - 1
		terms := make([]term, 1+w.rand.IntN(5))
		for i := range terms {
			terms[i] = term{values: w.bytes(items, 256), weight: heaviest - uint64(i)*w.rand.Uint64N(heaviest/5), scale: wire.IdentityScale}
			if w.rand.IntN(2) == 0 {
				terms[i].scale = uint16(wire.MinScale + w.rand.IntN(wire.MaxScale-wire.MinScale+1))
			}
			if w.rand.IntN(2) == 0 {
				terms[i].offset = int16(int8(w.rand.Uint32()))
			}
		}
		uploads := make([]uint64, room)
		for i := range uploads {
			uploads[i] = w.rand.Uint64()
		}
		votes, wantUploads, wantVotes := slices.Clone(uploads), slices.Clone(uploads), slices.Clone(uploads)
		clear(wantVotes[at:][:items])
		if how == overwrite {
			clear(wantUploads[at:][:items])
		}
		for _, term := range terms {
			calibratePortably(scratch, term.values, uint8(term.scale), int8(term.offset))
			accumulatePortably(wantUploads[at:], scratch, term.weight*how.sign())
			clampToBandPortably(scratch, term.values, lower, upper)
			accumulatePortably(wantVotes[at:], scratch, term.weight)
		}
		addUploads(uploads[at:][:items], terms, how, scratch)
		addVotes(votes[at:][:items], terms, lower, upper, scratch)
		if !slices.Equal(uploads, wantUploads) {
			t.Fatalf("addUploads differs on %d items, mixing %d, with weights up to %d", items, how, heaviest)
		}
		if !slices.Equal(votes, wantVotes) {
			t.Fatalf("addVotes differs on %d items, with weights up to %d", items, heaviest)
		}
	}
}

func TestTheKernelsForKeysAgreeWithThePortableOnes(t *testing.T) {
	const stride, clinics = 3 * keyLanes, 60
	w := newWorld(1, wire.Shape{}, 0)
	for trial := range 40 {
		ranks := []int{neededRanks, keptRanks}[trial%2]
		got := slices.Repeat([]uint32{1<<32 - 1}, (ranks+2)*stride)
		want := slices.Clone(got)
		inner := func(keys []uint32) []uint32 { return keys[stride:][:ranks*stride] }
		var values [clinics][]byte
		for range 200 {
			clinic := w.rand.IntN(clinics)
			key := uint32(trial/2%2*255)<<keyValueShift | uint32(clinic)
			if values[clinic] == nil {
				values[clinic] = w.bytes(stride, 1<<(trial%9))
				insertKeys(inner(got), values[clinic], key)
				insertKeysPortably(inner(want), values[clinic], key)
			} else {
				removeKeys(inner(got), values[clinic], key)
				removeKeysPortably(inner(want), values[clinic], key)
				values[clinic] = nil
			}
			if !slices.Equal(got, want) {
				t.Fatalf("trial %d: the keys are %x, want %x", trial, got, want)
			}
		}
	}
}
