package inquiry

import (
	"testing"

	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

func TestWhichAnswersProveALoss(t *testing.T) {
	// Each member has a letter for each question: it lacks the payload, has it, is silent, or answers nonsense.
	for _, c := range []struct {
		what, first, second string
		writtenOff, lost    bool
	}{
		{what: "all lack it twice", first: "lll", second: "lll", lost: true},
		{what: "one has it", first: "llh", second: "lll"},
		{what: "it arrives at one", first: "lll", second: "hll"},
		{what: "one is silent", first: "ll-", second: "ll-"},
		{what: "one falls silent", first: "lll", second: "ll-"},
		{what: "one answers only the second question", first: "ll-", second: "lll"},
		{what: "one answers about other payloads", first: "ll?", second: "ll?"},
		{what: "nobody is asked twice", first: "lll", second: "---"},
		{what: "one that is written off is silent", first: "ll-", second: "ll-", writtenOff: true, lost: true},
		{what: "one that is written off has it", first: "llh", second: "ll-", writtenOff: true},
		{what: "one that is written off falls silent", first: "lll", second: "ll-", writtenOff: true},
		{what: "another than the one written off is silent", first: "l-l", second: "l-l", writtenOff: true},
	} {
		// The last member has no vote, which makes no difference: it has a disk.
		m := &roster.Membership{Members: []roster.Member{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", WrittenOff: c.writtenOff}}}
		round := Begin(m, []wire.Digest{{1}})
		answer := func(letters string, hear func(string, []bool)) {
			for i, letter := range letters {
				if letter == '?' {
					hear(m.Members[i].Name, []bool{true, true})
				} else if letter != '-' {
					hear(m.Members[i].Name, []bool{letter == 'l'})
				}
			}
		}
		answer(c.first, round.HearFirst)
		answer(c.second, round.HearSecond)
		if lost := len(round.Lost()) > 0; lost != c.lost {
			t.Errorf("%s: lost is %v", c.what, lost)
		}
	}
}

func TestAnEmptyMembershipProvesNothing(t *testing.T) {
	if round := Begin(&roster.Membership{}, []wire.Digest{{1}}); len(round.Suspects())+len(round.Lost()) > 0 {
		t.Error("a payload is lost with nobody asked")
	}
}
