package exchange

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// newTwoRegions has a clinic in the north and one in the south, which have just uploaded, and one in the west that never has.
func newTwoRegions() *flipScript {
	s := &flipScript{State: New()}
	s.Apply(Command{Genesis: &Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.Level1}})
	s.adminOp(AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a", "b"}, Shards: 2, ItemsPerShard: 1, GenerationPeriod: wire.Duration(5 * time.Second), StalenessBound: new(uint32(6)),
	}}})
	for _, region := range []string{"north", "south", "west"} {
		s.enrol(wire.RoleSite, region, wire.Clinic, region)
	}
	s.upload(0, 0, 1, 1)
	s.upload(1, 0, 1, 1)
	return s
}

func TestSilence(t *testing.T) {
	s := newTwoRegions()
	want := func(whole bool, regions ...string) {
		t.Helper()
		if got := s.Exchanges[0].Silence(s.Exchanges[0].Totals()); got.Whole != whole || !slices.Equal(got.Regions, regions) {
			t.Errorf("got %+v", got)
		}
	}
	s.wait(20)
	want(false)
	s.wait(1)
	want(true)
	s.upload(0, 0, 2, 1)
	s.wait(9)
	want(false)
	s.wait(1)
	want(false, "south")
	s.adminOp(AdminOp{Amend: &Amend{Role: wire.RoleSite, Name: "south", Amendment: wire.Amendment{Revoke: true}}})
	want(false)
	s.wait(30)
	want(true)
	s.adminOp(AdminOp{Amend: &Amend{Role: wire.RoleSite, Name: "north", Amendment: wire.Amendment{Withdraw: new(true)}}})
	want(false)
}

func TestTheAgeOfTheLastBackup(t *testing.T) {
	s, now := newTwoRegions(), time.Unix(1_800_000_000, 0)
	s.wait(3)
	if age := s.BackupAge(now); age != 3*time.Second {
		t.Errorf("with no backup, the age is %s", age)
	}
	for _, age := range []time.Duration{time.Hour, 2 * time.Hour} {
		s.adminOp(AdminOp{BackedUp: &wire.SavedBackup{Time: now.Add(-age)}})
		if got := s.BackupAge(now); got != time.Hour {
			t.Errorf("after the report of a backup of age %s, the age is %s", age, got)
		}
	}
}
