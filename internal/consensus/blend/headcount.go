package blend

import "github.com/lanternway/logitx/internal/wire"

// A Headcount says who would vote on a list, from the list alone. It can be used for one list after another.
type Headcount struct {
	seating seating
	ballots []ballot
}

// Begin starts on a list that has so many receipts of hospitals.
func (h *Headcount) Begin(classes, hospitals int) {
	h.seating = seating{grouped: hospitals > wire.HospitalGroups}
	h.ballots = append(h.ballots[:0], make([]ballot, classes)...)
}

// Add counts one receipt of the list. It is scored unless its calibration is the identity.
func (h *Headcount) Add(pool, group uint8, scored bool, positives, quality []byte) {
	enter(h.ballots, h.seating.next(pool, group), scored, positives, quality)
}

// Voices counts the voices that take part in a class.
func (h *Headcount) Voices(class int, rule wire.Rule) int {
	return h.ballots[class].voters(rule).count()
}

// SkilledVoices counts the voices that have a quality weight in a class.
func (h *Headcount) SkilledVoices(class int) int { return h.ballots[class].skilledVoices() }

// Hospitals counts the hospitals' voices that take part in a class, and those that answer it but sit out.
func (h *Headcount) Hospitals(class int, rule wire.Rule) (voting, sittingOut int) {
	b := h.ballots[class]
	voting = (b.voters(rule) & hospitalSeats).count()
	return voting, (b.answering & hospitalSeats).count() - voting
}
