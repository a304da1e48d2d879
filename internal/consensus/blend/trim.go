package blend

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// clinicsForTrimming is the fewest skilled clinics among which the highest and the lowest can be held to the others.
const clinicsForTrimming = 3

// A trimming holds each clinic's values between the second lowest and the second highest of all clinics', in the classes
// that have too few skilled voices for a vote to do that.
//
// For each item that changes only the lowest value and the highest. So the uploads are added to their voices as they are,
// and the two are corrected afterwards. The voices' totals are then of no use to another version.
type trimming struct {
	// extremes has an element for each item in a class that is trimmed, and none in the others.
	extremes [][]extremes
	// clinics are those that have been noted so far.
	clinics []part
}

// extremes are the two lowest and the two highest of the clinics' biased values for one item.
type extremes struct {
	lowest, secondLowest, highest, secondHighest byte
	// These are indices in trimming.clinics. They matter only where a value is alone at its end.
	lowestFrom, highestFrom uint16
}

// newTrimming returns nil if no class is trimmed.
func newTrimming(rule wire.Rule, ballots []ballot, items int) *trimming {
	if rule == wire.RuleAudited || rule == wire.RuleBeforeLevels || !slices.ContainsFunc(ballots, ballot.trimmed) {
		return nil
	}
	t := &trimming{extremes: make([][]extremes, len(ballots))}
	for c, b := range ballots {
		if b.trimmed() {
			t.extremes[c] = slices.Repeat([]extremes{{lowest: math.MaxUint8, secondLowest: math.MaxUint8}}, items)
		}
	}
	return t
}

// note must be given each clinic's upload once. Scratch has room for the items of one class.
func (t *trimming) note(p part, values, scratch []byte) {
	from := uint16(len(t.clinics))
	t.clinics = append(t.clinics, p)
	for c, row := range t.extremes {
		if row == nil || p.record.positives()[c] == 0 {
			continue
		}
		calibrate(scratch, values[c*len(row):][:len(row)], p.record.scales()[c], int8(p.record.offsets()[c]))
		for i, y := range scratch[:len(row)] {
			e := &row[i]
			if y < e.lowest {
				e.lowest, e.secondLowest, e.lowestFrom = y, e.lowest, from
			} else if y < e.secondLowest {
				e.secondLowest = y
			}
			if y > e.highest {
				e.highest, e.secondHighest, e.highestFrom = y, e.highest, from
			} else if y > e.secondHighest {
				e.secondHighest = y
			}
		}
	}
}

// correct puts the bounds in place of the values that lie beyond them.
func (t *trimming) correct(halfLife uint32) {
	for c, row := range t.extremes {
		for i, e := range row {
			replace := func(from uint16, value, bound byte) {
				p := &t.clinics[from]
				for _, v := range p.voices {
					if value != bound && v != nil && v.classes[c] {
						// The difference wraps if it is negative, as the totals do.
						v.totals[c*len(row)+i] += v.weightOf(p.record, c, halfLife) * (uint64(sigmoid[bound]) - uint64(sigmoid[value]))
					}
				}
			}
			replace(e.lowestFrom, e.lowest, e.secondLowest)
			replace(e.highestFrom, e.highest, e.secondHighest)
		}
	}
}
