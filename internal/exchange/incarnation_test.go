package exchange

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAHistoryThatUndoesNothingKeepsTheContentOfReplacedReceipts(t *testing.T) {
	s := hashedState(1, 1)
	pastPayloadRetention := func() bool {
		trail, _ := s.Exchanges[0].Trail(0, 0)
		replaced := Receipt{Status: Replaced, Version: 1, End: 2, EndedAtS: trail.Row.AcceptedAtS, AcceptedAtS: trail.Row.AcceptedAtS}
		return s.Exchanges[0].PastPayloadRetention()(&trail, &replaced)
	}
	s.Apply(Command{BeginIncarnation: &BeginIncarnation{After: 0, Incarnation: 7}})
	s.Apply(Command{BeginIncarnation: &BeginIncarnation{After: 0, Incarnation: 8}}) // another node's request for the same
	if s.Incarnation != 7 || pastPayloadRetention() {
		t.Errorf("the history is %d, and the content is given up: %v", s.Incarnation, pastPayloadRetention())
	}
	s.Found(Genesis{Incarnation: 9})
	if !pastPayloadRetention() {
		t.Error("the content is offered after a restore, whose backup lacks it")
	}
}

func TestACommandInDoubtIsNumberedBetweenTheTwoHistories(t *testing.T) {
	const old, earlierOverride, next = 7, 8, 9
	s := hashedState(1, 1)
	s.Apply(Command{BeginIncarnation: &BeginIncarnation{Incarnation: old}})
	upload := func(revision uint64, prefixes ...[]byte) uint64 {
		u := Upload{Revision: revision, Generation: s.Exchanges[0].Generation, Positives: []byte{1, 2}}
		c, err := Decode(append(slices.Concat(prefixes...), Command{Record: &Record{StampMs: s.ClockMs, Uploads: []Upload{u}}}.Encode()...))
		if err != nil {
			t.Fatal(err)
		}
		return s.Apply(c).Verdicts[0].Version
	}
	first := upload(3, InDoubt(next), InDoubt(earlierOverride))
	second := upload(4, InDoubt(next))
	s.Found(Genesis{Incarnation: next})
	after := upload(5)
	if first <= earlierOverride<<versionBits+1<<20 || second != first+1 || second > next<<versionBits || after != next<<versionBits+1 {
		t.Errorf("the versions are %#x and %#x, and then %#x", first, second, after)
	}
	past, _ := s.Exchanges[0].Past(0)
	replaced := Receipt{Status: Replaced, Version: first, End: second, AcceptedAtS: s.clockS(), EndedAtS: s.clockS()}
	if !past.pastPayloadRetention(&past.trails[0], &replaced) {
		t.Error("the content of the first is offered, though the override has let it go")
	}
}

func TestOnlyARestoreEndsTheWindow(t *testing.T) {
	for name, c := range map[string]struct {
		level          wire.Level
		restore, keeps bool
	}{
		"an override":            {wire.Level1, false, true},
		"a restore":              {wire.Level1, true, false},
		"an override at level 0": {wire.Level0, false, false},
	} {
		s := hashedState(1, 1)
		s.Apply(Command{SetLevel: &SetLevel{Level: c.level}})
		e := s.Exchanges[0]
		before, _ := e.Trail(0, 0)
		u := Upload{Revision: before.Revision + 1, Generation: e.Generation, Positives: []byte{1, 2}, Digest: wire.HashToken("later")}
		s.Apply(Command{Record: &Record{StampMs: s.ClockMs, Uploads: []Upload{u}}})
		s.Found(Genesis{Incarnation: 9, Provisional: c.restore})
		replaced := before.Receipt
		replaced.Status, replaced.End, replaced.EndedAtS = Replaced, replaced.Version+1, s.clockS()
		offered, retained := !e.PastPayloadRetention()(&before, &replaced), e.Retains(0, AppendEnded(nil, &replaced))
		if offered != c.keeps || retained != c.keeps {
			t.Errorf("after %s the replaced content is offered: %v, and retained: %v", name, offered, retained)
		}
	}
}
