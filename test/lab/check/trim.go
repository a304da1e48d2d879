package check

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// fewestToTrim is how many clinics must be skilled for "Trim the clinics if few voices are skilled" in docs/reference/consensus.md.
const fewestToTrim = 3

// A trimmer works out the clinics' voices of a trimmed class. Running sums cannot give those, since every clinic
// that comes or goes can move the bounds of the others, so it starts again from the uploads.
type trimmer struct {
	// clinics has the clinics of the version in hand, once one of its classes has needed them.
	clinics []clinic
	// standIns has, for each voice of clinics, one that holds only the class that was last trimmed.
	standIns map[*voice]*voice
	extremes []extremes
	// tallies has, by class, those of each item. Only a crowd has any.
	tallies [][]tally
}

type clinic struct {
	*upload
	content wire.Content
}

// extremes has the two lowest and the two highest values of an item, the outermost first.
type extremes struct{ low, high [2]int8 }

func (e *extremes) add(y int8) {
	e.low = [2]int8{min(e.low[0], y), min(e.low[1], max(e.low[0], y))}
	e.high = [2]int8{max(e.high[0], y), max(e.high[1], min(e.high[0], y))}
}

func (b *blender) skilledClinics(class int) int {
	if all := b.voices[voiceKey{kind: ofAllClinics}]; all != nil {
		return all.skilled[class]
	}
	return 0
}

// trim replaces each voice of clinics among a class's voters by one that is made of the trimmed values.
func (s *shard) trim(b *blender, class int, voters []*voice) {
	t, items := &b.trimmer, s.shape.Items
	if len(t.clinics) == 0 {
		s.gatherClinics(b)
	}
	t.extremes = t.extremes[:0]
	for range items {
		t.extremes = append(t.extremes, extremes{low: [2]int8{math.MaxInt8, math.MaxInt8}, high: [2]int8{math.MinInt8, math.MinInt8}})
	}
	s.eachClinic(b, class, func(_ uint8, _ uint64, values []byte, scale, offset int) {
		for i, z := range values {
			t.extremes[i].add(calibrate(int8(z), scale, offset))
		}
	})
	split := b.isSplit(class)
	s.eachClinic(b, class, func(pool uint8, weight uint64, values []byte, scale, offset int) {
		key := voiceKey{kind: ofAllClinics}
		if split {
			key = voiceKey{ofOnePool, uint32(pool)}
		}
		standIn := t.standInFor(b.voices[key], s.shape)
		sums := standIn.sums[class*items:][:items]
		if i := slices.Index(voters, b.voices[key]); i >= 0 { // this is the voice's first clinic
			voters[i] = standIn
			clear(standIn.weights)
			clear(sums)
			standIn.changed = true
		}
		standIn.weights[class] += weight
		for i, z := range values {
			y := min(max(calibrate(int8(z), scale, offset), t.extremes[i].low[1]), t.extremes[i].high[1])
			sums[i] += weight * sigmoid[byte(y)]
		}
	})
}

// gatherClinics derives the contents of the list's clinics, into the buffers of earlier versions where it can.
func (s *shard) gatherClinics(b *blender) {
	t := &b.trimmer
	for _, u := range b.members {
		if s.lineOf(u).Pool == hospitalPool {
			continue
		}
		n := len(t.clinics)
		t.clinics = slices.Grow(t.clinics, 1)[:n+1]
		t.clinics[n] = clinic{u, s.contentOf(t.clinics[n].content, u.Upload)}
	}
}

// eachClinic visits the clinics that answer a class, with their values as they were uploaded.
func (s *shard) eachClinic(b *blender, class int, visit func(pool uint8, weight uint64, values []byte, scale, offset int)) {
	classes, items := s.shape.Classes, s.shape.Items
	for _, c := range b.trimmer.clinics {
		positives, quality := s.WeightsOf(c.entry-1, classes)
		if positives[class] == 0 {
			continue
		}
		line := s.lineOf(c.upload)
		calibration := s.scores.mapOf(line.Calibration)
		visit(line.Pool, s.weigh(b, c.upload, positives[class], quality[class]), c.content.Values(classes)[class*items:][:items],
			int(calibration[class]), int(int8(calibration[classes+class])))
	}
}

func (t *trimmer) standInFor(v *voice, shape wire.Shape) *voice {
	if t.standIns == nil {
		t.standIns = map[*voice]*voice{}
	}
	if t.standIns[v] == nil {
		t.standIns[v] = newVoice(shape)
	}
	return t.standIns[v]
}
