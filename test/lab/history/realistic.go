package history

import (
	"math"
	"sync"

	"github.com/lanternway/logitx/internal/base/memory"
	"github.com/lanternway/logitx/internal/wire"
)

// A realistic value is the sum of its class's centre, a small shift of its site, a signal that every site sees in the
// item, and noise of its model's own. The sizes are those of eight real chest X-ray models: within a class their values
// have a standard deviation of 8.8 to 10.1, and any two have a correlation of about 0.72.
//
// Drawing each number would be too slow, so the signal and the noise are runs of fixed tables, at places that the seed
// chooses. The tables hold no negative numbers, so that eight values can be added at once without a carry.
const (
	// A run has at most runItems values, and begins at one of runPlaces places.
	runItems  = 512
	runPlaces = 1 << 16
	// These are added to every number of the tables. They are 3.5 times the largest standard deviations.
	signalBias = 28
	noiseBias  = 14
	// Centres are from highestCentre downwards, for prevalences from 22% to 0.6%.
	highestCentre = -12
	centres       = 34
	maxShift      = 3

	// validationShard stands for the validation set among the keys of a stream.
	validationShard = math.MaxUint32
	// These keep apart the streams that have no site or no revision among their keys.
	centreKey, shiftKey, signalKey, truthKey = 1 << 32, 2 << 32, 3 << 32, 4 << 32
)

type normalTables struct {
	signal []byte
	// noise has a table for each grade of site. A value has two draws from it.
	noise [3][]byte
}

var normals = sync.OnceValue(func() *normalTables {
	return &normalTables{
		signal: normalTable(16, signalBias),
		noise:  [3][]byte{normalTable(6, noiseBias), normalTable(7, noiseBias), normalTable(8, noiseBias)},
	}
})

// normalTable has nearly normal numbers with the mean bias, whose standard deviation is given in halves.
func normalTable(halves, bias int) []byte {
	// The sum of four random bytes has this mean, and this is twice its standard deviation.
	const mean, twoDeviations = 510, 296
	s := newStream(uint64(halves))
	table := make([]byte, runPlaces+runItems)
	for i := range table {
		n := s.next()
		sum := int(n&0xff + n>>8&0xff + n>>16&0xff + n>>24&0xff)
		table[i] = byte(((sum-mean)*halves + bias*twoDeviations + twoDeviations/2) / twoDeviations)
	}
	return table
}

func (h *Header) centreStream() stream { return newStream(h.Seed, centreKey) }

func (h *Header) signalStream(shard uint32) stream {
	return newStream(h.Seed, signalKey, uint64(shard))
}

func nextCentre(s *stream) int { return highestCentre - int(s.next()%centres) }

func nextRun(s *stream, table []byte) *[runItems]byte {
	return (*[runItems]byte)(table[s.next()%runPlaces:])
}

// predict fills class-major values with what a model says of a shard.
func (h *Header) predict(values []byte, shape wire.Shape, u Upload) {
	tables := normals()
	noise := tables.noise[int(u.Site)%len(tables.noise)]
	centreOf := h.centreStream()
	shiftOf := newStream(h.Seed, shiftKey, uint64(u.Site))
	signalOf := h.signalStream(u.Shard)
	noiseOf := h.streamOf(u)
	items := shape.Items
	// The runs are seldom in the processor's own cache, so it is asked for the next three beforehand.
	signalAhead, noiseAhead := signalOf, noiseOf
	prefetchRuns := func() {
		memory.Prefetch(nextRun(&signalAhead, tables.signal)[:])
		memory.Prefetch(nextRun(&noiseAhead, noise)[:])
		memory.Prefetch(nextRun(&noiseAhead, noise)[:])
	}
	prefetchRuns()
	for c := range shape.Classes {
		shift := int(shiftOf.next()%(2*maxShift+1)) - maxShift
		lowest := nextCentre(&centreOf) + shift - signalBias - 2*noiseBias
		for row := values[c*items:][:items]; len(row) > 0; row = row[min(len(row), runItems):] {
			prefetchRuns()
			addRuns(row[:min(len(row), runItems)], lowest, nextRun(&signalOf, tables.signal), nextRun(&noiseOf, noise), nextRun(&noiseOf, noise))
		}
	}
}

// addRuns sets each value to lowest plus the numbers of three runs.
func addRuns(values []byte, lowest int, a, b, c *[runItems]byte) {
	// The sums are made 128 too high, which keeps them unsigned. Flipping each top bit takes that off again.
	const eachByte, topBits = 0x0101010101010101, 0x8080808080808080
	base := uint64(lowest+128) * eachByte
	var sums [runItems]byte
	for i := 0; i <= runItems-8 && i < len(values); i += 8 {
		le.PutUint64(sums[i:], (base+le.Uint64(a[i:])+le.Uint64(b[i:])+le.Uint64(c[i:]))^topBits)
	}
	copy(values, sums[:])
}

// ValidationShape is that of a model's predictions for the validation set.
func (h *Header) ValidationShape() wire.Shape {
	return wire.Shape{Classes: h.FirstClasses(), Items: h.ValidationItems}
}

// Predictions derives what a model says of the validation set. They are realistic even if its uploads are not,
// so that there is something to calibrate.
func (h *Header) Predictions(buf []byte, m Model) wire.Content {
	shape := h.ValidationShape()
	u := Upload{Site: m.Site, Shard: validationShard, Revision: m.Revision, Generation: m.Generation}
	c := h.newContent(buf, shape, u)
	h.predict(c.Values(shape.Classes), shape, u)
	return c
}

// ValidationLabels derives the truth about the validation set, class-major. An item is positive with the probability
// that its centre and signal stand for.
func (h *Header) ValidationLabels() []byte {
	centreOf := h.centreStream()
	signalOf := h.signalStream(validationShard)
	luck := newStream(h.Seed, truthKey)
	var labels, signal []byte
	for range h.FirstClasses() {
		centre := nextCentre(&centreOf)
		for i := range h.ValidationItems {
			if i%runItems == 0 {
				signal = nextRun(&signalOf, normals().signal)[:]
			}
			logit := float64(centre+int(signal[i%runItems])-signalBias) / 8
			var label byte
			if float64(luck.next()>>32) < (1<<32)/(1+math.Exp(-logit)) {
				label = 1
			}
			labels = append(labels, label)
		}
	}
	return labels
}
