package payload

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// The shapes cross the size at which rows no longer leave room for the stored form's head.
func TestRowsAreAdoptedWheneverTheyFit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	adopted := 0
	const classes, mostItems = 3, 100
	for items := 1; items <= mostItems; items++ {
		values := make([]byte, classes*items)
		for i := range values {
			values[i] = byte(random.IntN(12) - 30)
		}
		content := wire.NewContent(3, []byte{1, 2, 3}, values)
		frame := wire.AppendFrame(nil, wire.Frame{Revision: 1, Content: content}, classes, wire.Rows)
		frames := wire.NewFrameReader(bytes.NewReader(frame), wire.Shape{Classes: classes, Items: items})
		frames.KeepsRows = true
		frames.Next()
		f, refusal := frames.Read(make([]byte, len(content)))
		if refusal != nil {
			t.Fatalf("%d items: %v", items, refusal)
		}
		got, ok := []byte(f.Content), true
		if f.KeptBytes != 0 {
			adopted++
			stored := Adopt(f, classes)
			if !bytes.Equal(stored, Pack(slices.Clone(content), classes)) {
				t.Errorf("%d items: the stored form is not the one that Pack makes", items)
			}
			got, ok = new(Unpacker).Vet(stored)
		}
		if !ok || !bytes.Equal(got, content) || !bytes.Equal(f.Content.Positives(classes), []byte{1, 2, 3}) {
			t.Errorf("%d items, of which %d bytes were kept: the content or the positives differ", items, f.KeptBytes)
		}
	}
	if adopted < mostItems/2 || adopted == mostItems {
		t.Errorf("%d of %d were adopted", adopted, mostItems)
	}
}

// A kept body is vetted by nothing else. The frame's reader tests only the rows that it decodes itself.
func TestAdoptedRowsMustBeCanonical(t *testing.T) {
	const classes, items = 1, 100
	stored := Pack(wire.NewContent(3, []byte{1}, bytes.Repeat([]byte{5}, items)), classes)
	if _, ok := new(Unpacker).Vet(stored); !ok {
		t.Fatal("canonical rows are refused")
	}
	stored[len(stored)-1] = 1 // a row of equal values has no planes
	if _, ok := new(Unpacker).unpack(stored); !ok {
		t.Fatal("the rows cannot even be decoded")
	}
	if _, ok := new(Unpacker).Vet(stored); ok {
		t.Error("rows that are not canonical are taken")
	}
}
