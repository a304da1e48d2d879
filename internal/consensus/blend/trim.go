package blend

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// clinicsForTrimming is the fewest skilled clinics among which the highest and the lowest can be held to the others.
	clinicsForTrimming = 3
	// A blend from nothing needs only the two lowest keys. With keptRanks, about half of the clinics can be replaced
	// before some item of a usual shard has run out of keys, and the clinics have to be added up again.
	neededRanks = 2
	keptRanks   = 16
	// A key has a biased value in its top byte, and in the rest the index of its part. So no two of one item are equal.
	keyValueShift = 24
	// keyLanes is how many items the kernels for keys take at once.
	keyLanes = 8
)

// A trimming holds each clinic's values between the second lowest and the second highest of all clinics', in the classes
// that have too few skilled voices for a vote to do that.
//
// For each item that changes only the lowest value and the highest. So the uploads are added to their voices as they are,
// and the two are corrected only while a class's labels are made. It lasts for as long as all the clinics' voices do.
type trimming struct {
	// tails has the low and the high tail of each class, or nothing if the class is not trimmed.
	tails [][]tail
}

// A tail has, for each item, the lowest of the clinics' keys in rising order: a row of keys for each rank.
//
// The last row is a bound. The rows before it have exactly the keys that are below the bound, and then repeat it.
type tail struct {
	keys   []uint32
	stride int // from one row to the next; a multiple of keyLanes
	// flip is 0, or 255 for the highest values, which are kept as the lowest of their complements.
	flip byte
}

func trims(rule wire.Rule, b ballot) bool {
	return rule != wire.RuleAudited && rule != wire.RuleBeforeLevels && b.trimmed()
}

// prepareTrimming keeps the trimming if it is for the right classes. A new one has to see every clinic's upload.
func (b *blending) prepareTrimming() {
	fits, needed := true, false
	for c, ballot := range b.ballots {
		trimmed := trims(b.rule, ballot)
		fits = fits && trimmed == b.trimming.has(c)
		needed = needed || trimmed
	}
	if fits {
		return
	}
	b.trimming = nil
	if !needed {
		return
	}
	b.dropClinics()
	ranks := neededRanks
	if b.kept {
		ranks = keptRanks
	}
	stride := roundUp(b.shape.Items, keyLanes)
	b.trimming = &trimming{tails: make([][]tail, len(b.ballots))}
	for c, ballot := range b.ballots {
		if trims(b.rule, ballot) {
			keys := slices.Repeat([]uint32{math.MaxUint32}, 2*ranks*stride)
			b.trimming.tails[c] = []tail{{keys[:ranks*stride], stride, 0}, {keys[ranks*stride:], stride, math.MaxUint8}}
		}
	}
}

// has says whether a class is trimmed. Like bytes and isExhausted, it allows a nil trimming.
func (t *trimming) has(class int) bool { return t != nil && len(t.tails[class]) != 0 }

func (t *trimming) bytes() (bytes int64) {
	for c := 0; t != nil && c < len(t.tails); c++ {
		for _, tail := range t.tails[c] {
			bytes += 4 * int64(len(tail.keys))
		}
	}
	return bytes
}

// isExhausted says whether so many clinics have been subtracted that some item's second key is not known.
func (t *trimming) isExhausted() bool {
	for c := 0; t != nil && c < len(t.tails); c++ {
		for _, tail := range t.tails[c] {
			seconds := tail.keys[tail.stride:][:tail.stride]
			for i, bound := range tail.keys[len(tail.keys)-tail.stride:] {
				if seconds[i] == bound && bound != math.MaxUint32 {
					return true
				}
			}
		}
	}
	return false
}

// note must be given each clinic's upload once as it is added, and once as it is subtracted. It ignores hospitals.
func (t *trimming) note(parts []part, shape wire.Shape, s *scratch) {
	for c, tails := range t.tails {
		for i := 0; len(tails) != 0 && i < len(parts); i++ {
			p := &parts[i]
			if p.record.weight(c, shape.Classes, 1) == 0 || p.record[poolAt] == wire.HospitalPool {
				continue
			}
			values := s.values[:tails[0].stride]
			scale, offset := p.record.calibration(c, shape.Classes)
			calibrate(values, p.values[c*shape.Items:][:shape.Items], uint8(scale), int8(offset))
			for spare := shape.Items; spare < len(values); spare++ {
				values[spare] = values[0] // so that the spare lanes run out of keys no sooner than a real one
			}
			for _, tail := range tails {
				key := uint32(tail.flip)<<keyValueShift | uint32(p.index)
				if p.leaves {
					removeKeys(tail.keys, values, key)
				} else {
					insertKeys(tail.keys, values, key)
				}
			}
		}
	}
}

// A correction has been added to a total.
type correction struct {
	total *uint64
	by    uint64
}

// A trimmedClinic is what is needed to weigh one upload. Its record is nil until it is first needed.
type trimmedClinic struct {
	record record
	decay  uint64
}

// trim puts the second values of a class in place of those that lie beyond them. Only a flipped bit can make it fail.
func (b *blending) trim(class int) (ok bool) {
	var rows [wire.MaxPools + 1][]uint64 // the totals to which each pool's uploads were added
	for pool := 1; pool < len(rows); pool++ {
		for _, v := range voicesOf(new(seating).next(uint8(pool), 0), &b.voices) {
			if v != nil && v.classes[class] {
				rows[pool] = v.totals.rows[class]
			}
		}
	}
	made, clinics := b.scratch.corrections[:0], b.scratch.clinics
	for _, tail := range b.trimming.tails[class] {
		seconds := tail.keys[tail.stride:]
		for i, key := range tail.keys[:b.shape.Items] {
			value, bound := byte(key>>keyValueShift)^tail.flip, byte(seconds[i]>>keyValueShift)^tail.flip
			// The difference wraps if it is negative, as the totals do.
			difference := uint64(sigmoid[bound]) - uint64(sigmoid[value])
			if difference == 0 {
				continue
			}
			index := int(key % (1 << keyValueShift))
			if index < len(clinics) && clinics[index].record == nil {
				if r := b.recordAt(index); r != nil {
					clinics[index] = trimmedClinic{r, r.decay(b.halfLife, b.base)}
				}
			}
			if index >= len(clinics) || clinics[index].record == nil || rows[clinics[index].record[poolAt]] == nil {
				return false
			}
			r := clinics[index].record
			c := correction{&rows[r[poolAt]][i], difference * r.weight(class, b.shape.Classes, clinics[index].decay)}
			*c.total += c.by
			made = append(made, c)
		}
	}
	b.scratch.corrections = made
	return true
}

// untrim makes the totals of the class that was trimmed last those of their uploads again.
func (b *blending) untrim(class int) {
	for _, c := range b.scratch.corrections {
		*c.total -= c.by
	}
	for _, v := range b.voices[wire.HospitalGroups:] {
		if v != nil {
			v.valuesAreTrue[class] = false
		}
	}
}
