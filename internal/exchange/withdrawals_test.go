package exchange

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// The site's only uploads came after the backup, so the restored state has none.
func TestAWithdrawalAfterARestoreMarksWhatWasUndone(t *testing.T) {
	s := hashedState(2, 1)
	e := s.Exchanges[0]
	newcomer := uint32(len(e.Sites))
	e.addSite(Profile{Account: Account{Name: "newcomer"}, Kind: wire.Hospital})
	if e.markWithdrawal(newcomer); e.withdrawalMarks() != nil {
		t.Errorf("a site that taught nothing has changed the marks to %v", e.withdrawalMarks())
	}
	s.Found(Genesis{Incarnation: 7, AdminTokenHash: wire.HashToken("admin")})
	e.markWithdrawal(newcomer)
	if marks := e.withdrawalMarks(); marks == nil || slices.Contains(marks, 0) {
		t.Errorf("the marks are %v, so a clinic keeps what the site taught it", marks)
	}
}

func TestOfWithdrawnAndMutedSitesOnlyHospitalsAreCounted(t *testing.T) {
	s := hashedState(2, 1)
	e := s.Exchanges[0]
	if e.WithdrawnSites() != nil {
		t.Error("there are counts before any withdrawal")
	}
	marks := make([]uint64, len(e.Classes))
	e.WithdrawalMarks = &marks
	e.addSite(Profile{Account: Account{Name: "gone"}, Kind: wire.Hospital, Withdrawn: true, Mutes: []Mute{{ByOperator: true}}})
	e.addSite(Profile{Account: Account{Name: "muted"}, Kind: wire.Clinic, Mutes: []Mute{{ByOperator: true}}})
	e.addSite(Profile{Account: Account{Name: "audited"}, Kind: wire.Clinic, Mutes: []Mute{{Until: 99}}})
	if w := e.WithdrawnSites(); !slices.Equal(w.Hospitals, slices.Repeat([]uint32{1}, len(e.Classes))) {
		t.Errorf("the counts are %v", w)
	}
}
