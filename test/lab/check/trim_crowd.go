package check

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// crowdMembers is the length from which a list is too long to be trimmed from its uploads for each version.
const crowdMembers = 128

// A tally has, for one item, the clinics that gave each calibrated value. The values are 128 above those of the document.
type tally [256]struct {
	clinics int32
	// entries is the sum of their entries' indexes, and so names the clinic if there is only one.
	entries uint32
}

// trimCrowd gives the same as trim. Trimming changes only a value that is the lowest or the highest by itself,
// so it corrects the running sums for at most two clinics in each item.
func (s *shard) trimCrowd(b *blender, class int, voters []*voice) {
	items, split := s.shape.Items, b.isSplit(class)
	var byPool [256][]uint64 // the sums of the voter that hears each pool, if any does
	for key, voice := range b.voices {
		at := slices.Index(voters, voice)
		if at < 0 || key.kind == ofHospitals {
			continue
		}
		standIn := b.trimmer.standInFor(voice, s.shape)
		clear(standIn.weights)
		standIn.weights[class] = voice.weights[class]
		standIn.changed = true
		byPool[key.number] = standIn.sums[class*items:][:items]
		copy(byPool[key.number], voice.sums[class*items:])
		voters[at] = standIn
	}
	tallies := s.talliesOf(b, class)
	for i := range tallies {
		for _, end := range [...]struct{ from, step int }{{0, +1}, {255, -1}} {
			outermost := tallies[i].first(end.from, end.step)
			if tallies[i][outermost].clinics > 1 {
				continue
			}
			bound, entry := tallies[i].first(outermost+end.step, end.step), tallies[i][outermost].entries
			sums := byPool[0]
			if split {
				sums = byPool[s.Entries[entry].Pool]
			}
			if sums != nil {
				positives, quality := s.WeightsOf(entry, s.shape.Classes)
				weight := s.weigh(b, s.entries[entry], positives[class], quality[class])
				sums[i] += weight * (sigmoid[byte(bound-128)] - sigmoid[byte(outermost-128)])
			}
		}
	}
}

// first gives the first value, going one way, that any clinic has.
func (t *tally) first(value, step int) int {
	for t[value].clinics == 0 {
		value += step
	}
	return value
}

// talliesOf gives a class's tallies. They are made when it is first trimmed, and from then on follow the running sums.
func (s *shard) talliesOf(b *blender, class int) []tally {
	t := &b.trimmer
	if t.tallies == nil {
		t.tallies = make([][]tally, s.shape.Classes)
	}
	if t.tallies[class] == nil {
		t.tallies[class] = make([]tally, s.shape.Items)
		for _, u := range b.members {
			s.content = s.contentOf(s.content, u.Upload)
			s.addToTallies(t.tallies[class], class, u, +1)
		}
	}
	return t.tallies[class]
}

// addToTallies takes the upload's values from s.content.
func (s *shard) addToTallies(tallies []tally, class int, u *upload, sign int) {
	line, classes := s.lineOf(u), s.shape.Classes
	positives, _ := s.WeightsOf(u.entry-1, classes)
	if line.Pool == hospitalPool || positives[class] == 0 {
		return
	}
	calibration := s.scores.mapOf(line.Calibration)
	scale, offset := int(calibration[class]), int(int8(calibration[classes+class]))
	values := wire.Content(s.content).Values(classes)[class*s.shape.Items:]
	for i := range tallies {
		count := &tallies[i][int(calibrate(int8(values[i]), scale, offset))+128]
		count.clinics += int32(sign)
		count.entries += uint32(sign) * (u.entry - 1)
	}
}
