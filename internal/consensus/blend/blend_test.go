package blend

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// world makes uploads and serves their payloads.
type world struct {
	shape    wire.Shape
	halfLife uint32
	rule     wire.Rule
	rand     *rand.Rand
	truth    []byte
	versions uint64

	mu       sync.Mutex
	payloads map[wire.Digest]wire.Content
	fetched  int
}

func newWorld(seed uint64, shape wire.Shape, halfLife uint32) *world {
	w := &world{shape: shape, halfLife: halfLife, rule: wire.RuleUnaudited, rand: rand.New(rand.NewPCG(seed, 0)), payloads: map[wire.Digest]wire.Content{}}
	w.truth = w.bytes(shape.Values(), 256)
	return w
}

func (w *world) bytes(n, below int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(w.rand.IntN(below))
	}
	return b
}

// upload makes an upload that strays from the truth by a random amount, so that some voices are dropped and some are not.
func (w *world) upload(generation uint32, pool, group uint8) Upload {
	classes := w.shape.Classes
	values := w.bytes(w.shape.Values(), 1<<w.rand.IntN(9))
	for i := range values {
		values[i] += w.truth[i]
	}
	u := w.uploadOf(generation, values)
	u.Pool = pool
	u.Group = group
	u.Positives = w.bytes(classes, wire.MaxPositivesCode+1)
	for c := range classes {
		u.Quality[c] = byte(1 << w.rand.IntN(11)) // three in eleven overflow to 0
	}
	if w.rand.IntN(2) == 0 {
		u.Calibration = &wire.Calibration{}
		for range classes {
			u.Calibration.Scale = append(u.Calibration.Scale, uint8(wire.MinScale+w.rand.IntN(wire.MaxScale-wire.MinScale+1)))
			u.Calibration.Offset = append(u.Calibration.Offset, int8(w.rand.IntN(256))>>w.rand.IntN(8))
		}
	}
	return u
}

// uploadOf makes a hospital's upload of the given values, as in an exchange with no validation set.
func (w *world) uploadOf(generation uint32, values []byte) Upload {
	positives := bytes.Repeat([]byte{1}, w.shape.Classes)
	content := wire.NewContent(generation, positives, values)
	w.payloads[content.Digest()] = content
	w.versions++
	return Upload{
		Version: w.versions, Digest: content.Digest(), Generation: generation,
		Positives: positives, Quality: bytes.Repeat([]byte{maxQuality}, w.shape.Classes),
	}
}

func (w *world) valuesOf(u Upload) []byte { return w.payloads[u.Digest].Values(w.shape.Classes) }

var errGone = errors.New("gone")

func (w *world) fetch(ds []wire.Digest, use func(int, ...wire.Content)) error {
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

func (w *world) blend(t testing.TB, uploads []Upload) []uint16 {
	t.Helper()
	labels, err := Blend(w.shape, w.halfLife, w.rule, uploads, w.fetch)
	if err != nil {
		t.Fatal(err)
	}
	return exactLabels(labels)
}

func exactLabels(l *Labels) []uint16 {
	labels := make([]uint16, len(l.Exact)/2)
	for i := range labels {
		labels[i] = binary.LittleEndian.Uint16(l.Exact[2*i:])
	}
	return labels
}

func signed(values ...int8) []byte {
	b := make([]byte, len(values))
	for i, z := range values {
		b[i] = byte(z)
	}
	return b
}

func requireLabels(t *testing.T, got *Labels, err error, want *Labels) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(got.Present, want.Present) || !bytes.Equal(got.Exact, want.Exact) {
		t.Fatalf("got labels %v %x, want %v %x", got.Present, got.Exact, want.Present, want.Exact)
	}
}

// randomList has any number of voices from none to the most, with hospitals both alone and in groups.
func (w *world) randomList() []Upload {
	first := 1 + w.rand.Uint32N(1000)
	generation := func() uint32 { return first + w.rand.Uint32N(8*max(w.halfLife, 1)+1) }
	var uploads []Upload
	for range []int{0, 1, 2, 3, 4, 8, 15, 16, 17, 60}[w.rand.IntN(10)] {
		uploads = append(uploads, w.upload(generation(), wire.HospitalPool, uint8(w.rand.IntN(wire.HospitalGroups))))
	}
	pools := []int{1, 2, 5, wire.MaxPools}[w.rand.IntN(4)]
	for range w.rand.IntN(5 * pools) {
		uploads = append(uploads, w.upload(generation(), uint8(1+w.rand.IntN(pools)), 0))
	}
	w.rand.Shuffle(len(uploads), func(i, j int) { uploads[i], uploads[j] = uploads[j], uploads[i] })
	return uploads
}

func TestBlendAgreesWithNaiveTwin(t *testing.T) {
	for seed := range uint64(3 * 330) {
		w := newWorld(seed, wire.Shape{Classes: 1 + int(seed%3), Items: 1 + int(seed%330)}, uint32(seed%7))
		w.rule = wire.Rule(seed / 330)
		uploads := w.randomList()
		want := w.naive(uploads)
		got, err := Blend(w.shape, w.halfLife, w.rule, uploads, w.fetch)
		requireLabels(t, got, err, want.Labels)

		var values [][]byte
		for _, u := range uploads {
			values = append(values, w.valuesOf(u))
		}
		explained, err := Explain(w.shape, w.halfLife, w.rule, uploads, values)
		if err != nil {
			t.Fatal(err)
		}
		requireLabels(t, explained.Labels, nil, want.Labels)
		if !bytes.Equal(explained.Lower, want.Lower) || !bytes.Equal(explained.Upper, want.Upper) {
			t.Fatalf("seed %d: the medians differ", seed)
		}
		counted := CountVoices(w.shape.Classes, w.rule, uploads)
		if !slices.Equal(explained.Voices, want.Voices) || !slices.Equal(counted, want.Voices) {
			t.Fatalf("seed %d: explained %v voices and counted %v, want %v", seed, explained.Voices, counted, want.Voices)
		}
	}
}

func TestTheWorkedExample(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 2}, 0)
	receipt := func(pool, positivesCode, quality byte, values ...int8) Upload {
		u := w.uploadOf(1, signed(values...))
		u.Pool = pool
		u.Positives[0] = positivesCode
		u.Quality[0] = quality
		return u
	}
	uploads := []Upload{
		receipt(0, 5, 32, -16, 8),
		receipt(0, 7, 64, 0, 63),
		receipt(0, 7, 8, 40, -40),
		receipt(1, 4, 16, -8, 0),
		receipt(2, 3, 0, -24, 16),
	}
	uploads[1].Calibration = &wire.Calibration{Scale: []uint8{8}, Offset: []int8{-20}}
	if got, want := w.blend(t, uploads), []uint16{6496, 50673}; !slices.Equal(got, want) {
		t.Errorf("got %v, but docs/reference/consensus.md says %v", got, want)
	}
}

func TestOneOrTwoSitesGetTheirExactWeightedMean(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 1000}, 0)
	light := w.uploadOf(1, w.bytes(1000, 256))
	heavy := w.uploadOf(1, w.bytes(1000, 256))
	heavy.Positives[0] = 7 // 64 times the weight, which a vote would cap
	for _, pools := range [][2]uint8{{0, 0}, {0, 1}, {1, 1}, {1, 2}} {
		light.Pool, heavy.Pool = pools[0], pools[1]
		alone := w.blend(t, []Upload{light})
		both := w.blend(t, []Upload{light, heavy})
		for i := range both {
			a := naiveSigmoid(int(int8(w.valuesOf(light)[i])))
			b := naiveSigmoid(int(int8(w.valuesOf(heavy)[i])))
			if int(alone[i]) != a || int(both[i]) != (2*(a+64*b)+65)/130 {
				t.Fatalf("pools %v: probabilities %d and %d gave %d alone and %d together", pools, a, b, alone[i], both[i])
			}
		}
	}
}

// Whatever they declare and upload, one liar, or liars who are outnumbered by two, keep each label within the band of the honest range.
func TestAMinorityCannotMoveALabelFar(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(seed, wire.Shape{Classes: 1, Items: 120}, 0)
		voices := 3 + w.rand.IntN(14)
		liars := max((voices-2)/2, 1)
		const honestSpread = 12
		var uploads []Upload
		for k := range voices {
			values := w.bytes(w.shape.Items, honestSpread+1)
			if k < liars {
				for range 1 + w.rand.IntN(w.shape.Items) {
					values[w.rand.IntN(len(values))] = 127 + byte(seed%2)
				}
			}
			uploads = append(uploads, w.uploadOf(1, values))
			if k < liars {
				uploads[k].Positives[0] = wire.MaxPositivesCode
			}
		}
		for i, label := range w.blend(t, uploads) {
			if int(label) < naiveSigmoid(-band) || int(label) > naiveSigmoid(honestSpread+band) {
				t.Fatalf("seed %d: %d liars of %d voices moved item %d to %d", seed, liars, voices, i, label)
			}
		}
	}
}

// nearTruth makes an upload whose values are those of a signal, times a factor, with some noise.
func (w *world) nearTruth(factor int) Upload {
	values := w.bytes(w.shape.Values(), 8)
	for i := range values {
		values[i] += byte(factor * (int(w.truth[i]%24) - 12))
	}
	return w.uploadOf(1, values)
}

func TestACrudeLiarMightAsWellBeAbsent(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 250}, 0)
	liar := w.nearTruth(-9)
	var honest []Upload
	for range wire.HospitalGroups - 1 {
		honest = append(honest, w.nearTruth(1))
		if len(honest) >= VoicesForAVote && !slices.Equal(w.blend(t, append([]Upload{liar}, honest...)), w.blend(t, honest)) {
			t.Errorf("the liar changed the labels of %d honest voices", len(honest))
		}
	}
}

func TestAVoiceThatMovesFurtherThanTheMedianIsKept(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 2}, 0)
	usual := w.uploadOf(1, signed(-1, 1))
	labels := w.blend(t, []Upload{usual, usual, usual, w.uploadOf(1, signed(-100, 100))})
	if want := (3*naiveSigmoid(1) + naiveSigmoid(1+band) + 2) / 4; int(labels[1]) != want {
		t.Errorf("got %d, want %d, which has the confident voice at the edge of the band", labels[1], want)
	}
}

func TestClinicsAreSplitOnlyInClassesThatFewerThanTwoHospitalsKnow(t *testing.T) {
	hospital := func(codes ...byte) Upload { return Upload{Positives: codes, Quality: []byte{8, 8, 8}} }
	clinic := func(pool uint8) Upload {
		return Upload{Pool: pool, Positives: []byte{4, 4, 4}, Quality: []byte{8, 8, 8}}
	}
	uploads := []Upload{hospital(2, 7, 0), hospital(2, 1, 0), clinic(1), clinic(1), clinic(2), clinic(16)}
	if got, want := CountVoices(3, wire.RuleUnaudited, uploads), []int{2 + 1, 2 + 3, 3}; !slices.Equal(got, want) {
		t.Errorf("got %v voices, want %v", got, want)
	}
}

func TestTheOrderOfTheListDoesNotMatter(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 2}, 0)
	var uploads []Upload
	for _, values := range [][]int8{{-50, -60}, {-30, 30}, {-20, 20}, {-10, 10}, {60, 50}} { // the first and last agree equally little
		uploads = append(uploads, w.uploadOf(1, signed(values...)))
	}
	forwards := w.blend(t, uploads)
	slices.Reverse(uploads)
	if backwards := w.blend(t, uploads); !slices.Equal(forwards, backwards) {
		t.Errorf("got %v forwards and %v backwards", forwards, backwards)
	}
}

func TestAgreementOnTheLargestShardDoesNotOverflow(t *testing.T) {
	const items = 1 << 20
	rising := slices.Concat(make([]byte, items/2), bytes.Repeat([]byte{255}, items/2))
	falling := slices.Concat(rising[items/2:], rising[:items/2])
	const greatest = items * items / 4 * 255 * 510
	if got := appendAgreements(nil, [][]byte{rising, falling}, rising, rising); !slices.Equal(got, []int64{greatest, -greatest}) {
		t.Errorf("got %v, want %d and its negative", got, greatest)
	}
}

func TestHeaviestVersionDoesNotOverflow(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 1, Items: 3}, 16)
	heaviest := w.uploadOf(15+8*16, signed(127, -128, 3))
	heaviest.Positives[0] = wire.MaxPositivesCode
	for _, pools := range []int{1, 2, 3} {
		uploads := slices.Repeat([]Upload{heaviest}, maxUploads)
		for i := range uploads {
			uploads[i].Pool = uint8(1 + i%pools)
		}
		uploads[0].Generation = 15
		if got, want := w.blend(t, uploads), []uint16{65535, 0, 38840}; !slices.Equal(got, want) {
			t.Errorf("%d pools: got %v, want %v", pools, got, want)
		}
	}
}

func TestWhatCouldGiveWrongLabelsIsRefused(t *testing.T) {
	w := newWorld(1, wire.Shape{Classes: 2, Items: 3}, 2)
	for name, corrupt := range map[string]func(*Upload){
		"too many half-lives": func(u *Upload) { u.Generation = 20 },
		"positives":           func(u *Upload) { u.Positives[0] = 12 },
		"quality":             func(u *Upload) { u.Quality[1] = 129 },
		"too few weights":     func(u *Upload) { u.Quality = nil },
		"pool":                func(u *Upload) { u.Pool = wire.MaxPools + 1 },
		"group":               func(u *Upload) { u.Group = wire.HospitalGroups },
		"scale":               func(u *Upload) { u.Calibration = &wire.Calibration{Scale: []uint8{16, 33}, Offset: []int8{0, 0}} },
		"too few offsets":     func(u *Upload) { u.Calibration = &wire.Calibration{Scale: []uint8{16, 16}, Offset: []int8{0}} },
		"another shape":       func(u *Upload) { w.payloads[u.Digest] = w.payloads[u.Digest][1:] },
		"no payload":          func(u *Upload) { delete(w.payloads, u.Digest) },
	} {
		uploads := []Upload{w.upload(2, 0, 0), w.upload(2, 0, 1)}
		corrupt(&uploads[1])
		if _, err := Blend(w.shape, w.halfLife, w.rule, uploads, w.fetch); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
	skip := func([]wire.Digest, func(int, ...wire.Content)) error { return nil }
	if _, err := Blend(w.shape, 2, w.rule, []Upload{w.upload(1, 0, 0)}, skip); err == nil {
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
		if want := naiveCompact(label); int(int8(got[label])) != want {
			t.Fatalf("label %d: got %d, want %d", label, int8(got[label]), want)
		}
	}
}

func TestCalibrateFollowsItsFormula(t *testing.T) {
	values := make([]byte, 256)
	for i := range values {
		values[i] = byte(i)
	}
	got := make([]byte, len(values))
	for scale := wire.MinScale; scale <= wire.MaxScale; scale++ {
		for offset := -128; offset <= 127; offset++ {
			Calibrate(got, values, 1, &wire.Calibration{Scale: []uint8{uint8(scale)}, Offset: []int8{int8(offset)}})
			for i, z := range values {
				if want := naiveCalibrate(int(int8(z)), scale, offset); int(int8(got[i])) != want {
					t.Fatalf("scale %d and offset %d took %d to %d, want %d", scale, offset, int8(z), int8(got[i]), want)
				}
			}
		}
	}
}

// A comparator network that finds the medians of every input of zeros and ones finds those of any input.
// That is tried in full for up to 16 voices, and at random for more.
func TestNetworksFindTheMedians(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for n := 1; n <= maxVoices; n++ {
		for trial := range uint32(1) << min(n, 16) {
			input := trial
			if n > 16 {
				input = random.Uint32() >> (32 - n)
			}
			output := input
			for _, c := range medianNetworks[n] {
				if output>>c.low&1 > output>>c.high&1 {
					output ^= 1<<c.low | 1<<c.high
				}
			}
			zeros := n - seatSet(input).count()
			for _, middle := range []int{(n - 1) / 2, n / 2} {
				if isOne := output>>middle&1 == 1; isOne != (middle >= zeros) {
					t.Fatalf("%d voices: %b became %b", n, input, output)
				}
			}
		}
	}
}
