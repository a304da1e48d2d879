package blend

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// world makes voices and serves their payloads.
type world struct {
	shape    wire.Shape
	halfLife uint32
	rand     *rand.Rand
	versions uint64

	mu       sync.Mutex
	payloads map[wire.Digest]wire.Content
	fetched  int
}

func newWorld(seed uint64, shape wire.Shape, halfLife uint32) *world {
	return &world{shape: shape, halfLife: halfLife, rand: rand.New(rand.NewPCG(seed, 0)), payloads: map[wire.Digest]wire.Content{}}
}

func (w *world) bytes(n, below int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(w.rand.IntN(below))
	}
	return b
}

func (w *world) voice(generation uint32) Voice {
	positives := w.bytes(w.shape.Classes, wire.MaxPositivesCode+1)
	content := wire.NewContent(generation, positives, w.bytes(w.shape.Values(), 256))
	w.payloads[content.Digest()] = content
	w.versions++
	return Voice{w.versions, content.Digest(), generation, positives, w.bytes(w.shape.Classes, maxQuality+1)}
}

var errGone = errors.New("gone")

func (w *world) fetch(ds []wire.Digest, use func(int, wire.Content)) error {
	for i := len(ds) - 1; i >= 0; i-- {
		w.mu.Lock()
		content, ok := w.payloads[ds[i]]
		w.fetched++
		w.mu.Unlock()
		if !ok {
			return errGone
		}
		use(i, content)
	}
	return nil
}

// naive follows docs/consensus.md word for word, in big integers and with tables from their formulas.
func (w *world) naive(voices []Voice) *Labels {
	l := &Labels{}
	for c := range w.shape.Classes {
		total, weights := new(big.Int), make([]*big.Int, len(voices))
		for k, v := range voices {
			weights[k] = big.NewInt(int64(wire.Positives(v.Positives[c])) * int64(v.Quality[c]))
			if w.halfLife != 0 {
				step := 16 * uint64(v.Generation) / uint64(w.halfLife)
				d := big.NewInt(int64(math.Round(64 * math.Exp2(float64(step%16)/16))))
				weights[k].Mul(weights[k], d.Lsh(d, uint(step/16)))
			}
			total.Add(total, weights[k])
		}
		l.Present = append(l.Present, byte(total.Sign()))
		for i := range w.shape.Items {
			n := new(big.Int)
			for k, v := range voices {
				z := int8(w.payloads[v.Digest].Values(w.shape.Classes)[c*w.shape.Items+i])
				n.Add(n, new(big.Int).Mul(weights[k], big.NewInt(int64(naiveSigmoid(int(z))))))
			}
			if total.Sign() > 0 {
				n.Div(n.Add(n.Lsh(n, 1), total), new(big.Int).Lsh(total, 1))
			}
			l.Exact = binary.LittleEndian.AppendUint16(l.Exact, uint16(n.Uint64()))
		}
	}
	return l
}

func naiveSigmoid(z int) int { return int(math.Floor(65535/(1+math.Exp(-float64(z)/8)) + 0.5)) }

func requireLabels(t *testing.T, got *Labels, err error, want *Labels) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(got.Present, want.Present) || !bytes.Equal(got.Exact, want.Exact) {
		t.Fatalf("got labels %v %x, want %v %x", got.Present, got.Exact, want.Present, want.Exact)
	}
}

func TestBlendAgreesWithNaiveTwin(t *testing.T) {
	for seed := range uint64(300) {
		w := newWorld(seed, wire.Shape{Classes: 1 + int(seed%4), Items: 1 + int(seed%150)}, uint32(seed%7))
		first := 1 + w.rand.Uint32N(1000)
		voices := make([]Voice, w.rand.IntN(8))
		for i := range voices {
			voices[i] = w.voice(first + w.rand.Uint32N(8*max(w.halfLife, 1)+1))
		}
		got, err := Blend(w.shape, w.halfLife, voices, w.fetch)
		requireLabels(t, got, err, w.naive(voices))
	}
}

func TestHeaviestVersionDoesNotOverflow(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 3}, 16)
	content := wire.NewContent(1, []byte{11}, []byte{127, 128, 3})
	w.payloads[content.Digest()] = content
	voices := make([]Voice, maxVoices)
	for i := range voices {
		voices[i] = Voice{uint64(i), content.Digest(), 15 + 8*16, []byte{wire.MaxPositivesCode}, []byte{maxQuality}}
	}
	voices[0].Generation = 15
	got, err := Blend(w.shape, w.halfLife, voices, w.fetch)
	requireLabels(t, got, err, w.naive(voices))
}

func TestWhatCouldGiveWrongLabelsIsRefused(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 3}, 2)
	for name, spoil := range map[string]func(*Voice){
		"too many half-lives": func(v *Voice) { v.Generation = 20 },
		"positives":           func(v *Voice) { v.Positives[0] = 12 },
		"quality":             func(v *Voice) { v.Quality[1] = 129 },
		"too few weights":     func(v *Voice) { v.Quality = nil },
		"another shape":       func(v *Voice) { w.payloads[v.Digest] = w.payloads[v.Digest][1:] },
		"no payload":          func(v *Voice) { delete(w.payloads, v.Digest) },
	} {
		voices := []Voice{w.voice(2), w.voice(2)}
		spoil(&voices[1])
		if _, err := Blend(w.shape, w.halfLife, voices, w.fetch); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
	if _, err := Blend(w.shape, 2, []Voice{w.voice(1)}, func([]wire.Digest, func(int, wire.Content)) error { return nil }); err == nil {
		t.Error("a fetch that skips a payload: no error")
	}
}

func TestCompactIsTheNearestValue(t *testing.T) {
	l := &Labels{Present: []byte{1}}
	for label := range 1 << 16 {
		l.Exact = binary.LittleEndian.AppendUint16(l.Exact, uint16(label))
	}
	got := make([]byte, 1<<16)
	if refusal := wire.Unpack(got, l.Compact(), 1); refusal != nil {
		t.Fatal(refusal)
	}
	for label := range got {
		want := -128
		for z := -127; z <= 127; z++ {
			if d, best := distance(z, label), distance(want, label); d < best || d == best && z*z < want*want {
				want = z
			}
		}
		if int(int8(got[label])) != want {
			t.Fatalf("label %d: got %d, want %d", label, int8(got[label]), want)
		}
	}
}
