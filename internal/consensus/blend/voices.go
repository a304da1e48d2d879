package blend

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// VoicesForAVote is the fewest voices among which one can be outvoted. Fewer give the weighted mean of their uploads.
const VoicesForAVote = 3

// hospitalsForOnePool is how many hospitals must know a class for all clinics to share one voice in it.
// Beside fewer, that would make too few voices for a vote, so the class is split: each pool is a voice.
const hospitalsForOnePool = 2

// A seat is the number of a voice. The hospitals have the first seats, the pools of clinics have the next, and the last is
// that of all clinics together. A pool or a group has the same seat in every version, which is how its sums are found again.
//
// A clinic's upload thus belongs to two seats. Its pool's has the classes that are split, and allClinics has the others.
type seat uint8

const (
	maxVoices       = wire.HospitalGroups + wire.MaxPools
	allClinics seat = maxVoices
	seatCount       = maxVoices + 1

	hospitalSeats seatSet = 1<<wire.HospitalGroups - 1
)

func (s seat) isHospital() bool { return s < wire.HospitalGroups }

// seating gives each upload of a list its own seat: that of its hospital, group or pool.
type seating struct {
	// grouped says that the list has too many hospitals for each to be a voice.
	grouped   bool
	hospitals seat // how many have been seated alone so far
}

func (s *seating) next(pool, group uint8) seat {
	switch {
	case pool != wire.HospitalPool:
		return seat(wire.HospitalGroups + pool - 1)
	case s.grouped:
		return seat(group)
	default:
		s.hospitals++
		return s.hospitals - 1
	}
}

// A seatSet has a bit for each seat.
type seatSet uint64

func (s seatSet) count() int { return bits.OnesCount64(uint64(s)) }

func (s seatSet) all() iter.Seq[seat] {
	return func(yield func(seat) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(seat(bits.TrailingZeros64(rest))) {
				return
			}
		}
	}
}

// withPoolsMerged has allClinics in place of any pools.
func (s seatSet) withPoolsMerged() seatSet {
	if s&^hospitalSeats == 0 {
		return s
	}
	return s&hospitalSeats | 1<<allClinics
}

// A ballot says which seats have something to say about one class. It has each clinic in the seat of its pool.
type ballot struct {
	answering seatSet // those with an upload that does not abstain
	skilled   seatSet // those with such an upload whose quality weight is not 0
	knowing   seatSet // those with an upload of more than one positive case
	scored    seatSet // those with an upload that does not abstain, and whose calibration is not the identity

	skilledClinics int // the clinics' uploads that make their seats skilled
}

// enter notes one upload in the ballot of each class.
func enter(ballots []ballot, s seat, scored bool, positives, quality []byte) {
	bit := seatSet(1) << s
	for c := range ballots {
		if positives[c] == 0 {
			continue
		}
		ballots[c].answering |= bit
		if scored {
			ballots[c].scored |= bit
		}
		if quality[c] != 0 {
			ballots[c].skilled |= bit
			if !s.isHospital() {
				ballots[c].skilledClinics++
			}
		}
		if positives[c] > wire.OnePositiveCode {
			ballots[c].knowing |= bit
		}
	}
}

// split says whether each pool of clinics is a voice of its own.
func (b ballot) split() bool { return (b.knowing & hospitalSeats).count() < hospitalsForOnePool }

// voters returns the voices that take part. Calibration makes broken models flat, and flat models agree with each other,
// so the unskilled would outvote or flatten those that know the class.
func (b ballot) voters(rule wire.Rule) seatSet {
	if !b.split() {
		b.answering = b.answering.withPoolsMerged()
		b.skilled = b.skilled.withPoolsMerged()
		b.scored = b.scored.withPoolsMerged()
	}
	switch skilled := b.skilled.count(); {
	case skilled >= VoicesForAVote || skilled > 0 && rule == wire.RuleAudited:
		return b.skilled
	case skilled == 0 || rule == wire.RuleOfLevel0 || rule == wire.RuleBeforeLevels:
		return b.answering
	case skilled == VoicesForAVote-1 && b.answering.count() == VoicesForAVote:
		return b.answering // without an audit, only the third voice can decide between the other two
	}
	// Voices that were never scored may well know the class, and nothing else would stop a lone liar that was.
	return b.skilled | b.answering&^b.scored
}

// skilledVoices counts the voices that have a quality weight.
func (b ballot) skilledVoices() int {
	if b.split() {
		return b.skilled.count()
	}
	return b.skilled.withPoolsMerged().count()
}

// trimmed says whether the clinics are held to each other, because no vote could stop one of them.
func (b ballot) trimmed() bool {
	return b.skilledClinics >= clinicsForTrimming && b.skilledVoices() < VoicesForAVote
}

// A classSet has an element for each class.
type classSet []bool

func (s classSet) count() (n int) {
	for _, has := range s {
		if has {
			n++
		}
	}
	return n
}

// A division says which classes each seat speaks for. Usually no class is split, or all are, and so either the pools
// or allClinics need no voice at all.
type division struct {
	every, split, notSplit classSet
}

func (d *division) set(ballots []ballot) {
	d.every = resize(d.every, len(ballots))
	d.split = resize(d.split, len(ballots))
	d.notSplit = resize(d.notSplit, len(ballots))
	for c, b := range ballots {
		d.every[c] = true
		d.split[c] = b.split()
		d.notSplit[c] = !b.split()
	}
}

func (d *division) classesOf(s seat) classSet {
	switch {
	case s.isHospital():
		return d.every
	case s == allClinics:
		return d.notSplit
	default:
		return d.split
	}
}

// uses says whether a seat speaks for any class.
func (d *division) uses(s seat) bool { return slices.Contains(d.classesOf(s), true) }
