package exchange

import "testing"

func TestAHistoryThatUndoesNothingKeepsTheContentOfReplacedReceipts(t *testing.T) {
	s := hashedState(1, 1)
	pastWindow := func() bool {
		trail, _ := s.Exchanges[0].Trail(0, 0)
		replaced := Receipt{Fate: Replaced, Version: 1, End: 2, EndedAtS: trail.Row.AcceptedAtS, AcceptedAtS: trail.Row.AcceptedAtS}
		return s.Exchanges[0].PastWindow()(&trail, &replaced)
	}
	s.Apply(Command{BeginHistory: &BeginHistory{After: 0, History: 7}})
	s.Apply(Command{BeginHistory: &BeginHistory{After: 0, History: 8}}) // another node's request for the same
	if s.History != 7 || pastWindow() {
		t.Errorf("the history is %d, and the content is given up: %v", s.History, pastWindow())
	}
	s.Found(Genesis{History: 9})
	if !pastWindow() {
		t.Error("the content is offered after a restore, whose backup lacks it")
	}
}
