package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// A site keeps what it has learnt of a class while the class's teachers are away, and must drop it if one of them is
// withdrawn, or muted by an operator. It may itself be away for any length of time, so each class has a mark that changes at such a withdrawal.
// The marks name no site.

// noteDroppedClasses remembers the classes that a site taught in an upload, and does not in the one that replaces it.
func (e *Exchange) noteDroppedClasses(site uint32, before, after []byte) {
	for class := range uint16(len(before) / 2) {
		if before[class] != 0 && after[class] == 0 {
			e.noteDroppedClass(site, class)
		}
	}
}

func (e *Exchange) noteDroppedClass(site uint32, class uint16) {
	if !slices.Contains(e.Sites[site].DroppedClasses, class) {
		e.changeSite(site, func(s *Site) { s.DroppedClasses = append(slices.Clip(s.DroppedClasses), class) })
	}
}

// markWithdrawal changes the mark of every class that a site has ever taught. A mark is the ledger's clock and not a
// count, which after a restore could come to the same number again.
func (e *Exchange) markWithdrawal(site uint32) {
	e.markWithdrawalFrom(site, func(int) bool { return true })
}

// markWithdrawalFrom is markWithdrawal for some of the classes.
func (e *Exchange) markWithdrawalFrom(site uint32, concerns func(class int) bool) {
	// A later incarnation may have undone uploads from which sites have learnt, and nothing says which classes those had.
	taught := slices.Repeat([]bool{e.state.Incarnation != 0}, len(e.Classes))
	for _, class := range e.Sites[site].DroppedClasses {
		taught[class] = true
	}
	for number := range e.Shards {
		if i, ok := e.findSlot(&e.shards[number], site); ok {
			for class, positives := range e.allWeights(&e.shards[number], i)[:len(taught)] {
				taught[class] = taught[class] || positives != 0
			}
		}
	}
	for class := range taught {
		taught[class] = taught[class] && concerns(class)
	}
	if !slices.Contains(taught, true) {
		return
	}
	marks := make([]uint64, len(taught))
	copy(marks, e.withdrawalMarks())
	for class := range marks {
		if taught[class] {
			marks[class] = max(marks[class]+1, e.state.ClockMs)
		}
	}
	e.WithdrawalMarks = &marks
	e.countWithdrawal(site, taught)
	e.saveProgress()
}

// WithdrawnSites lets a site tell whether those behind a changed mark can have been many of its teachers. It is nil
// while there are no marks. A withdrawn site counts in every class, since to find its own would take a search of all shards.
func (e *Exchange) WithdrawnSites() *wire.WithdrawnSites {
	if e.WithdrawalMarks == nil {
		return nil
	}
	w := &wire.WithdrawnSites{Hospitals: make([]uint32, len(e.Classes))}
	for id, site := range e.Hospitals() {
		if !site.Withdrawn && len(site.Mutes) == 0 {
			continue
		}
		e.TestedSite(id)
		for class := range w.Hospitals {
			if site.Withdrawn || site.MuteOf(uint16(class)).ByOperator {
				w.Hospitals[class]++
			}
		}
	}
	return w
}

func (e *Exchange) withdrawalMarks() []uint64 {
	if e.WithdrawalMarks == nil {
		return nil
	}
	return *e.WithdrawalMarks
}
