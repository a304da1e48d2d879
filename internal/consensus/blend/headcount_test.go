package blend

import (
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestHeadcountTellsHospitalsThatVoteFromThoseThatSitOut(t *testing.T) {
	// In class 0 three voices are skilled, so the third hospital sits out. In class 1 only two are, so it votes.
	var h Headcount
	h.Begin(2, 4)
	h.Add(wire.HospitalPool, 0, []byte{1, 1}, []byte{8, 8})
	h.Add(wire.HospitalPool, 1, []byte{1, 1}, []byte{8, 8})
	h.Add(wire.HospitalPool, 2, []byte{1, 1}, []byte{0, 0})
	h.Add(wire.HospitalPool, 3, []byte{0, 0}, []byte{8, 8})
	h.Add(1, 0, []byte{1, 1}, []byte{8, 0})
	for class, want := range [][3]int{{3, 2, 1}, {4, 3, 0}} {
		voting, sittingOut := h.Hospitals(class)
		if got := [3]int{h.Voices(class), voting, sittingOut}; got != want {
			t.Errorf("class %d has the voices, voting hospitals and hospitals sitting out %v; want %v", class, got, want)
		}
	}
}
