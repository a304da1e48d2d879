package exchange

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestTotalsAreGatheredAStretchAtATime(t *testing.T) {
	const sites = 2*stretchSites + 1
	s := &flipScript{State: hashedState(sites, 1), nonce: 9}
	s.clockMs = s.ClockMs
	for _, site := range []int{0, stretchSites - 1, stretchSites, sites - 1} {
		s.adminOp(AdminOp{Amend: &Amend{Role: wire.RoleSite, Name: fmt.Sprint("site-", site), Amendment: wire.Amendment{QuotaBytes: new(uint64(1))}}})
	}
	var views int
	var got *Totals
	WithTotals(func(read func(*State)) { views++; read(s.State) }, func(_ *State, all AllTotals) { got = all[0] })
	if want := s.Exchanges[0].Totals(); views != 3 || !reflect.DeepEqual(got, want) || len(got.NearQuota) != 4 || got.ArchivedReceipts != sites {
		t.Errorf("%d views give %+v, and one gives %+v", views, got, want)
	}
}

func TestTotalsFollowWhatHappensBetweenTheirStretches(t *testing.T) {
	const sites = stretchSites + 1
	for name, c := range map[string]struct {
		between func(s *flipScript)
		want    []int
	}{
		"an enrolment":  {func(s *flipScript) { s.enrol(wire.RoleSite, "late", wire.Clinic, "") }, []int{sites + 1}},
		"a deletion":    {func(s *flipScript) { s.adminOp(AdminOp{Delete: &struct{}{}}) }, nil},
		"another state": {func(s *flipScript) { s.State = hashedState(3, 1) }, []int{3}},
		"a new exchange": {func(s *flipScript) {
			s.adminOp(AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "y", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}})
		}, []int{sites, 0}},
	} {
		s := &flipScript{State: enrolledState(sites, 1, []string{"a"}), nonce: 9}
		s.Apply(Command{SetLevel: &SetLevel{Level: wire.NewestLevel}})
		var views int
		var seen []int
		WithTotals(func(read func(*State)) {
			if views++; views == 2 {
				c.between(s)
			}
			read(s.State)
		}, func(s *State, all AllTotals) {
			for _, e := range s.Existing() {
				seen = append(seen, all[e.ID].seen)
			}
		})
		if !slices.Equal(seen, c.want) {
			t.Errorf("after %s the totals are of %v sites, want %v", name, seen, c.want)
		}
	}
}
