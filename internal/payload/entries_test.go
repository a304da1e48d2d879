package payload

import (
	"maps"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/lanternway/logitx/internal/wire"
)

func TestEntriesAgreeWithAMap(t *testing.T) {
	for _, keys := range []int{3, 12, 200, 5000} {
		random := rand.New(rand.NewPCG(uint64(keys), 0))
		var got entries
		want := map[wire.Digest]entry{}
		for step := range uint64(60_000) {
			k := random.IntN(keys)
			d := wire.Digest{5: byte(k), 31: byte(k >> 8)}
			old, there := want[d]
			if e := got.find(&d); (e != nil) != there || there && *e != old {
				t.Fatalf("%d keys, step %d: found %v, want %v", keys, step, e, old)
			}
			if filling := step/10_000%2 == 0; filling == (random.IntN(8) > 0) {
				e, known := got.obtain(&d)
				if known != there || *e != old {
					t.Fatalf("%d keys, step %d: obtained %v, want %v", keys, step, *e, old)
				}
				e.stamp = step
				want[d] = *e
			} else if there {
				got.remove(&d)
				delete(want, d)
			}
			if step%7001 != 0 {
				continue
			}
			seen := map[wire.Digest]entry{}
			for d, e := range got.all() {
				if seen[d] = *e; e.stamp%3 == 0 {
					got.remove(&d)
				}
			}
			if !maps.Equal(seen, want) {
				t.Fatalf("%d keys, step %d: saw %d entries of %d", keys, step, len(seen), len(want))
			}
			maps.DeleteFunc(want, func(_ wire.Digest, e entry) bool { return e.stamp%3 == 0 })
		}
		if got.count != len(want) || len(got.pages) > got.count/pageRows+2 {
			t.Errorf("%d keys: %d entries in %d pages, want %d", keys, got.count, len(got.pages), len(want))
		}
	}
}

// This is the bound of CORE-63 on the memory of a node that can free no payloads.
func TestAnEntryTakesAboutAHundredBytes(t *testing.T) {
	var table entries
	for i := range 20_000 {
		var d wire.Digest
		le.PutUint32(d[:], uint32(i))
		table.obtain(&d)
		bytes := len(table.slots)*8 + len(table.pages)*(8+int(unsafe.Sizeof([pageRows]row{})))
		if i >= 2000 && bytes > 105*table.count {
			t.Fatalf("%d entries take %d bytes", table.count, bytes)
		}
	}
}
