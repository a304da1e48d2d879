package exchange

import (
	"reflect"
	"testing"

	"github.com/lanternway/logitx/internal/bitflip"
	"github.com/lanternway/logitx/internal/knownbug"
	"github.com/lanternway/logitx/internal/wire"
)

// A pass over this state takes several checks, and the shard gets its next upload before the pass has come to it.
func TestAWrongVersionThatWasServedIsFoundEvenOnceItIsOverwritten(t *testing.T) {
	const sites, shards, last = 100, 100, 99
	right, wrong := hashedState(sites, shards), hashedState(sites, shards)
	wrong.Exchanges[0].shards[last].generation ^= 4
	both := func(c func() Command) {
		right.Apply(c())
		wrong.Apply(c())
	}
	step := func() Command { return Command{Step: &Step{FromMs: wrong.ClockMs, StepMs: 1}} }

	both(step)
	both(func() Command {
		u := Upload{Shard: last, Revision: 3, Generation: right.Exchanges[0].Generation, Digest: wire.HashToken("next"), Positives: []byte{1, 2}}
		return Command{Record: &Record{StampMs: right.ClockMs, Uploads: []Upload{u}}}
	})
	for range 2 {
		passOver(right)
		passOver(wrong)
	}
	if right.Hashes.State == wrong.Hashes.State {
		t.Error("a version had another generation on one node, and two whole passes later the hashes agree")
	}
}

// Each number of a shard is spoilt in turn, long before a pass would come to it.
func TestAShardInWhichABitHasFlippedGivesNoWrongList(t *testing.T) {
	reads := map[string]func(e *Exchange) any{
		"the newest number": func(e *Exchange) any { return e.NewestNumber(0) },
		"the newest version": func(e *Exchange) any {
			var v Version
			return []any{e.Newest(0, &v), &v}
		},
		"the changes": func(e *Exchange) any {
			var v Version
			e.ListedSince(0, 4, &v)
			return []any{v, e.EndedSince(0, 4, nil)}
		},
		"the past": func(e *Exchange) any {
			past, _ := e.Past(0)
			return past.trails
		},
	}
	newState := func() *State {
		s := hashedState(3, 1)
		s.Exchanges[0].withdraw(1)
		return s
	}
	right := newState()
	// A seat's wrong slot may be out of bounds, which ends the process.
	placesOf := func(s *State) []bitflip.Place { return bitflip.Places(&s.Exchanges[0].shards[0], "slot") }
	for name, read := range reads {
		want := read(right.Exchanges[0])
		for i := range placesOf(right) {
			s := newState()
			place := placesOf(s)[i]
			place.Flip()
			if got := read(s.Exchanges[0]); !reflect.DeepEqual(got, want) && s.CheckIntact() == nil {
				t.Errorf("after a flip in %s, %s is wrong and nothing has noticed", place.Path, name)
			}
		}
	}
	if refusal := right.CheckIntact(); refusal != nil {
		t.Error(refusal)
	}
}

// Labels that are blended with a wrong calibration are kept with a checksum that matches them, so nothing later notices.
func TestACalibrationInWhichABitHasFlippedIsNotUsedForLabels(t *testing.T) {
	s := hashedState(3, 1)
	e := s.Exchanges[0]
	id := e.internCalibration(0, []uint8{12, 12}, []int8{1, 1})
	e.useCalibration(id)
	e.Calibration(id).Offset[0] ^= 64
	v := Version{List: []wire.Listed{{Calibration: id}}}
	if e.FindCalibrations(&v) == nil && s.CheckIntact() == nil {
		t.Errorf("a version is blended with the offset %d in place of 1, and nothing has noticed", v.Calibrations[0].Offset[0])
	}
}

func TestASitesNameInWhichABitHasFlippedIsNotServed(t *testing.T) {
	if knownbug.Expect(t, "KNOWN-C2", "nothing has noticed") {
		return
	}
	s := hashedState(3, 1)
	e := s.Exchanges[0]
	e.Sites[1].Name = "site-5"
	if name := e.Standing(1).Name; name != "site-1" && s.CheckIntact() == nil {
		t.Errorf("site-1 is served as %s, and nothing has noticed", name)
	}
}
