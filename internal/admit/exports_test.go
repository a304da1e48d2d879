package admit

import (
	"testing"
	"testing/synctest"
	"time"
)

// paced is a reader that takes so many bytes a second.
type paced int

func (p paced) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Second / time.Duration(p))
	return len(b), nil
}

func TestOnlyTheLastPlaceIsBarredToSlowReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, piece := NewExports(), make([]byte, 256<<10)
		// serve leaves the export open, and says whether it was cut.
		serve := func(bytesPerS paced) (x *Export, cut bool) {
			x, refusal := e.Open(bytesPerS, func() { cut = true })
			if refusal != nil {
				t.Fatal(refusal)
			}
			for range 1000 {
				time.Sleep(2 * slowAfter) // the node's own work
				if _, err := x.Write(piece); (err != nil) != cut {
					t.Fatalf("cut: %v, and the write gave %v", cut, err)
				} else if cut {
					break
				}
			}
			return x, cut
		}

		first, firstCut := serve(32_000)
		if _, cut := serve(32_000); cut || firstCut {
			t.Error("a slow reader was cut while there was room")
		}
		for bytesPerS, want := range map[paced]bool{promptBytesPerS: false, promptBytesPerS * 9 / 10: true, 1: true} {
			x, cut := serve(bytesPerS)
			if _, refusal := e.Open(bytesPerS, nil); cut != want || refusal == nil || refusal.Final {
				t.Errorf("at %d bytes a second, cut: %v; one more export got %v", bytesPerS, cut, refusal)
			}
			x.Close()
		}
		first.Close()
		if _, cut := serve(32_000); cut {
			t.Error("a slow reader's place was not given back")
		}
	})
}
