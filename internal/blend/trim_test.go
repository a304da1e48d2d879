package blend

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestTheWorkedExampleOfTrimming(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 2}, 0)
	clinic := func(pool, positivesCode, quality uint8, values ...int8) Upload {
		u := w.uploadOf(1, signed(values...))
		u.Pool, u.Positives[0], u.Quality[0] = pool, positivesCode, quality
		return u
	}
	uploads := []Upload{clinic(1, 4, 32, -24, 8), clinic(1, 4, 0, -16, 16), clinic(2, 4, 32, 127, -128), clinic(2, 3, 16, -20, 4)}
	if got, want := w.blend(t, uploads), []uint16{6255, 44010}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOneClinicCannotTakeOneOrTwoRegionsOutsideTheRangeOfTheOthers(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(seed, wire.Shape{Classes: 1, Items: 50}, 0)
		var uploads []Upload
		for i := range 3 + w.rand.IntN(10) {
			u := w.uploadOf(1, w.bytes(w.shape.Items, 20))
			u.Pool = uint8(1 + i%int(1+seed%2))
			uploads = append(uploads, u)
		}
		liar := w.uploadOf(1, w.bytes(w.shape.Items, 256))
		liar.Pool, liar.Positives[0] = 1, wire.MaxPositivesCode
		uploads[0] = liar
		for i, label := range w.blend(t, uploads) {
			var honest []int
			for _, u := range uploads[1:] {
				honest = append(honest, naiveSigmoid(int(w.valuesOf(u)[i])))
			}
			if int(label) < slices.Min(honest) || int(label) > slices.Max(honest) {
				t.Fatalf("seed %d, item %d: the label is %d, and the honest clinics say %v", seed, i, label, honest)
			}
		}
	}
}

// Totals that have been trimmed must not be kept for a version that is not, nor the other way round.
func TestSumsFollowAClassIntoTrimmingAndOutOfIt(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 40}, 4)
	running := NewRunning(w.shape, w.halfLife)
	var uploads []Upload
	for site := range uint32(3 * fewestKeptMembers) {
		u := w.unskilled(20+site%3, uint8(1+site%2))
		u.Site, u.Positives = site, []byte{4, 4}
		uploads = append(uploads, u)
	}
	for step := range 200 {
		uploads[w.rand.IntN(4)].Quality[w.rand.IntN(2)] ^= 32
		at := 4 + w.rand.IntN(len(uploads)-4)
		uploads[at] = w.unskilled(20+uint32(step%9), uploads[at].Pool)
		uploads[at].Site = uint32(at)
		got, err := running.Become(uploads, w.fetch)
		requireLabels(t, got, err, w.naive(uploads).Labels)
	}
}
