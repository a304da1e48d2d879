package exchange

import (
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// A backup that is made by replaying a log has receipts whose payloads were never saved. No inquiry is needed to know that they
// are lost, and one would take hours for millions. But the loss makes versions, which only the new incarnation may number.
// So the backup marks those receipts, and the command that ends the provisional incarnation declares them lost.

// EndReplay marks the live receipts whose payloads are not saved, and counts them. It is for a state of level 3 that is about to
// become a backup.
func (s *State) EndReplay(isSaved func(Row) bool) (unsaved int) {
	s.testMeta()
	defer s.updateMetaChecksum()
	for _, e := range s.Existing() {
		e.LapsedBelow = e.oldestAccepted()
		e.saveProgress()
	}
	var bits []byte
	var i int
	s.EachLive(func(r Row) {
		if i%8 == 0 {
			bits = append(bits, 0)
		}
		if !isSaved(r) {
			bits[i/8] |= 1 << (i % 8)
			unsaved++
		}
		i++
	})
	if unsaved > 0 {
		s.UnsavedPayloads = bits
	}
	return unsaved
}

// unsavedPayloads reads the marks. It must come before any command has ended a receipt.
func (s *State) unsavedPayloads() map[wire.Digest]bool {
	gone := map[wire.Digest]bool{}
	var i int
	s.EachLive(func(r Row) {
		if i/8 < len(s.UnsavedPayloads) && s.UnsavedPayloads[i/8]&(1<<(i%8)) != 0 {
			gone[r.Digest] = true
		}
		i++
	})
	return gone
}

// losingUnsaved runs a command that may end a provisional incarnation, and then declares the unsaved payloads lost if it has.
func (s *State) losingUnsaved(at time.Time, command func()) {
	if s.UnsavedPayloads == nil {
		command()
		return
	}
	gone := s.unsavedPayloads()
	command()
	if !s.IncarnationIsProvisional {
		s.UnsavedPayloads = nil
		s.lose(gone, at)
	}
}
