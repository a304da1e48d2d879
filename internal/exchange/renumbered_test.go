package exchange

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

// The leader has given a receipt, and is lost before the survivor hears that the record is committed.
func TestAnOverrideKeepsTheIDOfAReceiptFromTheLastMoment(t *testing.T) {
	if knownbug.Expect(t, "L-7", "one upload has two receipts") {
		return
	}
	const override = 9
	versionAfter := func(prefix []byte) uint64 {
		s := hashedState(1, 1)
		s.Apply(Command{SetLevel: &SetLevel{Level: wire.NewestLevel}})
		u := Upload{Revision: 3, Generation: s.Exchanges[0].Generation, Positives: []byte{1, 2}}
		c, err := Decode(slices.Concat(prefix, Command{Record: &Record{StampMs: s.ClockMs, Uploads: []Upload{u}}}.Encode()))
		if err != nil {
			t.Fatal(err)
		}
		verdict := s.Apply(c).Verdicts[0]
		if verdict.Refusal != nil {
			t.Fatal(verdict.Refusal)
		}
		return verdict.Version
	}
	if given, kept := versionAfter(nil), versionAfter(InDoubt(override)); given != kept {
		t.Errorf("one upload has two receipts: the leader's of version %d, and the survivor's of version %d", given, kept)
	}
}
