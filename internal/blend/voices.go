package blend

import (
	"iter"
	"math/bits"

	"github.com/lanternway/logitx/internal/wire"
)

// VoicesForAVote is the fewest voices among which one can be outvoted. Fewer give the weighted mean of their uploads.
const VoicesForAVote = 3

// A seat is the number of a voice. The hospitals have the first seats, and the pools of clinics have the rest.
// A pool or a group has the same seat in every version, which is how its sums are found again.
type seat uint8

const maxVoices = wire.HospitalGroups + wire.MaxPools

// seating gives each upload of a list its seat.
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
type seatSet uint32

func (s seatSet) count() int { return bits.OnesCount32(uint32(s)) }

func (s seatSet) all() iter.Seq[seat] {
	return func(yield func(seat) bool) {
		for rest := uint32(s); rest != 0; rest &= rest - 1 {
			if !yield(seat(bits.TrailingZeros32(rest))) {
				return
			}
		}
	}
}

// A ballot says which voices have something to say about one class.
type ballot struct {
	answering seatSet // those with an upload that does not abstain
	skilled   seatSet // those with such an upload whose quality weight is not 0
}

// enter notes one upload in the ballot of each class.
func enter(ballots []ballot, s seat, positives, quality []byte) {
	bit := seatSet(1) << s
	for c := range ballots {
		if positives[c] == 0 {
			continue
		}
		ballots[c].answering |= bit
		if quality[c] != 0 {
			ballots[c].skilled |= bit
		}
	}
}

// voters returns the voices that take part. Calibration makes broken models flat, and flat models agree with each other,
// so the unskilled sit out whenever there can be a vote without them.
func (b ballot) voters() seatSet {
	if b.skilled.count() >= VoicesForAVote {
		return b.skilled
	}
	return b.answering
}
