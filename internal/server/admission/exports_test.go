package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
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
			x, refusal := e.Open(Holder{Role: string(wire.RoleAdmin)}, bytesPerS, func() { cut = true })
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
			if _, refusal := e.Open(Holder{Role: string(wire.RoleAdmin)}, bytesPerS, nil); cut != want || refusal == nil || refusal.Final {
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

func TestOneReaderCannotTakeEveryExport(t *testing.T) {
	e := NewExports()
	reader := Holder{Role: string(wire.RoleReader), ID: 1}
	first, _ := e.Open(reader, nil, nil)
	if _, refusal := e.Open(reader, nil, nil); refusal == nil || refusal.Final {
		t.Errorf("the reader's second export got %v", refusal)
	}
	if _, refusal := e.Open(Holder{Role: string(wire.RoleReader), ID: 2}, nil, nil); refusal != nil {
		t.Errorf("another reader got %v", refusal)
	}
	first.Close()
	if _, refusal := e.Open(reader, nil, nil); refusal != nil {
		t.Errorf("after its first had ended, the reader got %v", refusal)
	}
}
