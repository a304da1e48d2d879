package exchange

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// The limit L-7. The leader has given a receipt, and is lost before the survivor hears that the record is committed.
func TestAnOverrideGivesAReceiptFromTheLastMomentAHigherVersion(t *testing.T) {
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
	if given, kept := versionAfter(nil), versionAfter(InDoubt(override)); kept <= given {
		t.Errorf("the leader's receipt is of version %d, and the survivor's of version %d", given, kept)
	}
}
