package payload

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

var usualShape = wire.Shape{Classes: 14, Items: 500}

// predictions have a centre for each class, and this standard deviation around it. Real ones have about 9.
func predictions(shape wire.Shape, deviation float64) wire.Content {
	positives := make([]byte, shape.Classes)
	values := make([]byte, 0, shape.Values())
	for class := range shape.Classes {
		positives[class] = byte(rand.IntN(wire.MaxPositivesCode))
		centre := -rand.IntN(50)
		for range shape.Items {
			values = append(values, byte(centre+int(deviation*rand.NormFloat64())))
		}
	}
	return wire.NewContent(1+rand.Uint32N(1000), positives, values)
}

func packedItem(content wire.Content, classes int) Item {
	return Item{Digest: content.Digest(), Data: Pack(bytes.Clone(content), classes)}
}

func TestContentOfAnyShapeComesBackAndNeverGrows(t *testing.T) {
	for range 3000 {
		shape := wire.Shape{Classes: 1 + rand.IntN(20), Items: 1 + rand.IntN(1<<rand.IntN(11))}
		content := predictions(shape, []float64{0, 2, 9, 40, 1e6}[rand.IntN(5)])
		packedInPlace := wire.Content(bytes.Clone(content))
		stored := Pack(packedInPlace, shape.Classes)
		if len(stored) > len(content) || !Matches(content.Digest(), stored) {
			t.Fatalf("%x of shape %v is stored as %x", content, shape, stored)
		}
		if !bytes.Equal(packedInPlace.Positives(shape.Classes), content.Positives(shape.Classes)) {
			t.Fatal("the positives, which the upload's record points at, have been overwritten")
		}
	}
}

func TestPredictionsShrinkAndNoiseStaysAsItIs(t *testing.T) {
	content := predictions(usualShape, 9)
	if size := len(packedItem(content, usualShape.Classes).Data); 14*size > 10*len(content) {
		t.Errorf("%d bytes are packed into %d", len(content), size)
	}
	noise := predictions(usualShape, 1e6)
	if !bytes.Equal(packedItem(noise, usualShape.Classes).Data, noise) {
		t.Error("incompressible content is not stored as it is")
	}
}

func TestAPackedPayloadStaysPackedAndIsReadAsItsContent(t *testing.T) {
	content := predictions(usualShape, 9)
	item := packedItem(content, usualShape.Classes)
	disk, _, _ := sealedDisk(t, []Item{item})
	s := openStill(t, disk)
	recount(s, 0, item)
	if !s.compact(s.segments.all()[0]) {
		t.Fatal("the segment was not compacted")
	}
	requireHas(t, s, true, Item{Digest: item.Digest, Data: content})
	must(t, s.ViewStored(item.Digest, func(stored []byte) {
		if !bytes.Equal(stored, item.Data) {
			t.Error("the stored form has changed")
		}
	}))
}

func TestACopyInAnotherFormReplacesTheFirst(t *testing.T) {
	s := openStill(t, vfs.NewMem())
	content := predictions(usualShape, 9)
	plain := Item{Digest: content.Digest(), Data: content}
	packed := packedItem(content, usualShape.Classes)
	recount(s, 0, plain)
	for stamp, item := range []Item{plain, packed, plain} {
		must(t, s.Put([]Item{item}, uint64(stamp)))
		requireHas(t, s, true, plain)
		if live := s.Stats().LiveBytes; live != int64(headerBytes+len(item.Data)) {
			t.Errorf("%d bytes are live in a copy of %d", live, len(item.Data))
		}
	}
}

func TestAMalformedStoredFormIsRefusedFromAPeerAndIsDamageOnDisk(t *testing.T) {
	s := openStill(t, vfs.NewMem())
	item := packedItem(predictions(usualShape, 9), usualShape.Classes)
	item.Data = item.Data[:len(item.Data)/2]
	err := wait(func(done func(error)) error { return s.AppendChecked(t.Context(), []Item{item}, 1, done) })
	if !errors.Is(err, ErrWrongContent) {
		t.Errorf("the outcome of a push is %v", err)
	}
	must(t, s.Put([]Item{item}, 1))
	requireHas(t, s, false, item)
	if s.Stats().Damaged != 1 {
		t.Errorf("the copy has not been found damaged: %+v", s.Stats())
	}
}

func TestNoDamageToAStoredFormGivesAnotherContentForItsDigest(t *testing.T) {
	shape := wire.Shape{Classes: 3, Items: 70}
	content := predictions(shape, 9)
	item := packedItem(content, shape.Classes)
	for size := range item.Data {
		if Matches(item.Digest, item.Data[:size]) {
			t.Fatalf("%d bytes of %d match", size, len(item.Data))
		}
	}
	for bit := range 8 * len(item.Data) {
		damaged := bytes.Clone(item.Data)
		damaged[bit/8] ^= 1 << (bit % 8)
		matches := Matches(item.Digest, damaged) // a bit of padding may change, since it is no part of the content
		_ = Unpack(damaged, func(got []byte) {
			if matches != bytes.Equal(got, content) {
				t.Fatalf("with bit %d flipped, matches is %v", bit, matches)
			}
		})
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(packedItem(predictions(wire.Shape{Classes: 2, Items: 100}, 9), 2).Data)
	f.Add([]byte{0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, stored []byte) {
		_ = Unpack(stored, func(content []byte) {
			if len(content) > max(len(stored), 2*MaxItemBytes) {
				t.Fatalf("%d bytes have become %d", len(stored), len(content))
			}
		})
	})
}

func BenchmarkPacking(b *testing.B) {
	for name, deviation := range map[string]float64{"predictions": 9, "noise": 1e6} {
		// There are too many for the processor to learn their branches.
		var contents, stored [512][]byte
		for i := range contents {
			contents[i] = predictions(usualShape, deviation)
			stored[i] = packedItem(contents[i], usualShape.Classes).Data
		}
		b.Run("pack/"+name, func(b *testing.B) {
			buffer := make([]byte, usualShape.ContentBytes())
			for i := 0; b.Loop(); i++ {
				copy(buffer, contents[i%len(contents)])
				Pack(buffer, usualShape.Classes)
			}
		})
		b.Run("pack tightly/"+name, func(b *testing.B) {
			buffer := make([]byte, usualShape.ContentBytes())
			for i := 0; b.Loop(); i++ {
				copy(buffer, contents[i%len(contents)])
				PackTightly(buffer, usualShape.Classes)
			}
		})
		b.Run("unpack/"+name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				must(b, Unpack(stored[i%len(stored)], func([]byte) {}))
			}
			b.ReportMetric(float64(len(stored[0])), "bytes")
		})
	}
}
