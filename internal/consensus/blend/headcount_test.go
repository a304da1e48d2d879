package blend

import (
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestHeadcountTellsHospitalsThatVoteFromThoseThatSitOut(t *testing.T) {
	// In class 0 three voices are skilled, so the third hospital sits out. In class 1 only two are, so it votes.
	var h Headcount
	h.Begin(2, 4)
	h.Add(wire.HospitalPool, 0, true, []byte{1, 1}, []byte{8, 8})
	h.Add(wire.HospitalPool, 1, true, []byte{1, 1}, []byte{8, 8})
	h.Add(wire.HospitalPool, 2, true, []byte{1, 1}, []byte{0, 0})
	h.Add(wire.HospitalPool, 3, true, []byte{0, 0}, []byte{8, 8})
	h.Add(1, 0, true, []byte{1, 1}, []byte{8, 0})
	for class, want := range [][3]int{{3, 2, 1}, {4, 3, 0}} {
		voting, sittingOut := h.Hospitals(class, wire.RuleOfLevel0)
		if got := [3]int{h.Voices(class, wire.RuleOfLevel0), voting, sittingOut}; got != want {
			t.Errorf("class %d has the voices, voting hospitals and hospitals sitting out %v; want %v", class, got, want)
		}
	}
}

func TestWhoSitsOutUnderEachRule(t *testing.T) {
	for _, c := range []struct {
		skilled, blind, unscored int
		voices                   [3]int // by rule
	}{
		{0, 4, 1, [3]int{5, 5, 5}},
		{1, 13, 0, [3]int{14, 1, 1}},
		{1, 2, 0, [3]int{3, 1, 1}},
		{1, 2, 8, [3]int{11, 9, 1}},
		{2, 1, 0, [3]int{3, 3, 2}},
		{2, 2, 0, [3]int{4, 2, 2}},
		{3, 2, 2, [3]int{3, 3, 3}},
	} {
		var h Headcount
		all := c.skilled + c.blind + c.unscored
		h.Begin(1, all)
		for i := range all {
			quality := byte(0)
			if i < c.skilled {
				quality = 32
			}
			h.Add(wire.HospitalPool, 0, i < c.skilled+c.blind, []byte{7}, []byte{quality})
		}
		for rule, want := range c.voices {
			if got := h.Voices(0, wire.Rule(rule)); got != want {
				t.Errorf("%+v: rule %d has %d voices", c, rule, got)
			}
		}
	}
}
