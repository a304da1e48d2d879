package blend

import "github.com/lanternway/logitx/internal/wire"

// These are bytes, of one twin.
const (
	totalBytes, keyBytes, labelBytes = 8, 4, 2
	// bytesPerPart is what an upload takes besides its record.
	bytesPerPart = 160
	// correctionsBytes is what an item takes while its class is trimmed: two corrections, in a slice that has grown.
	correctionsBytes = 40
)

// A Size is how much memory the blend of a list takes at most, for both twins and without its payloads.
type Size struct {
	// Anew is for Twice, and Kept for Twins.
	Anew, Kept int64
}

// SizeOf needs only the list, so that a blend can wait for its memory before it takes any.
// Anew holds for a Fetch that gives the payloads in their order.
func SizeOf(shape wire.Shape, rule wire.Rule, uploads []Upload) Size {
	ballots, members := ballotsOf(shape.Classes, uploads)
	var d division
	d.set(ballots)
	averaged, trimmed := averagedIn(ballots, rule), 0
	for _, b := range ballots {
		if trims(rule, b) {
			trimmed++
		}
	}
	stride := roundUp(shape.Items, keyLanes)
	both := len(uploads)*(recordBytes(shape.Classes)+bytesPerPart) + (1+labelBytes+totalBytes)*stride + labelBytes*shape.Values()
	// A voice that is not to keep its totals has them while its uploads come. So may allClinics at the same time.
	anew := 2*totalBytes*stride*shape.Classes + 2*neededRanks*keyBytes*stride*trimmed
	kept := seatCount*classTallyBytes*shape.Classes + 2*keptRanks*keyBytes*stride*trimmed
	if trimmed > 0 {
		both += correctionsBytes * shape.Items
	}
	for s := range seat(seatCount) {
		if members[s] == 0 || !d.uses(s) {
			continue
		}
		both += shape.Values() + shape.Items + totalBytes*shape.Classes // its values, its row among the sorted, and its weights
		totals := totalBytes * stride * d.classesOf(s).count()
		if votesByTotals(s, members[s], averaged, trimmed > 0) {
			both += totals
		} else if members[s] > 1 {
			kept += totals
		}
	}
	return Size{Anew: 2 * int64(both+anew), Kept: 2 * int64(both+kept)}
}

// ballotsOf also counts the uploads of each seat. It passes over those that a blend will refuse.
func ballotsOf(classes int, uploads []Upload) (ballots []ballot, members [seatCount]int) {
	hospitals := 0
	for i := range uploads {
		if uploads[i].Pool == wire.HospitalPool {
			hospitals++
		}
	}
	ballots = make([]ballot, classes)
	seats := seating{grouped: hospitals > wire.HospitalGroups}
	for i := range uploads {
		u := &uploads[i]
		if checkForm(u, classes) != nil {
			continue
		}
		s := seats.next(u.Pool, u.Group)
		members[s]++
		if !s.isHospital() {
			members[allClinics]++
		}
		enter(ballots, s, u.Calibration != nil && !u.Calibration.ChangesNothing(), u.Positives, u.Quality)
	}
	return ballots, members
}

// BytesToAdvance is about how much memory they take during an Advance, in which their classes may come to be trimmed.
func (t *Twins) BytesToAdvance() int64 {
	r := t.both[0]
	keys := int64(2 * keptRanks * keyBytes * r.b.shape.Values())
	return 2 * (r.Bytes() + max(keys-r.b.trimming.bytes(), 0))
}
