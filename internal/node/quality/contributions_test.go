package quality

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

func (n *network) enrolIn(region, kind, name string) {
	list := []wire.Enrolment{{Name: name, Kind: kind, Region: region, TokenHash: wire.HashToken(name)}}
	n.administer(exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}})
}

func (n *network) contributions() (all []wire.LeftOut) {
	for after := ""; ; {
		page, err := panelOf(n.exchange()).Contributions(after, func(work func()) error { work(); return nil })
		if err != nil {
			n.Fatal(err)
		}
		all = append(all, page.Contributions...)
		if after = page.Next; after == "" {
			return all
		}
	}
}

func TestARegionIncludesItsHospitalsAndALoneTeacherTakesItsClassAlong(t *testing.T) {
	n := newNetwork(t, usualTask())
	for i, s := range []struct{ name, kind, region string }{
		{"h0", wire.Hospital, "north"}, {"h1", wire.Hospital, ""}, {"c0", wire.Clinic, "north"}, {"c1", wire.Clinic, ""},
	} {
		n.enrolIn(s.region, s.kind, s.name)
		n.abstention = s.name != "h1"
		n.publish(s.name, n.Honest(uint64(i), 0.5))
	}
	n.enrolIn("south", wire.Clinic, "unstarted")
	var got []string
	for _, c := range n.contributions() {
		got = append(got, fmt.Sprintf("%s %q %d %v", c.Kind, c.Name, c.Sites, c.LostClasses))
	}
	if want := []string{`hospital "h0" 1 []`, `hospital "h1" 1 [class0]`, `region "" 1 []`, `region "north" 2 []`}; !slices.Equal(got, want) {
		t.Errorf("the contributions are %q", got)
	}
}

func TestEveryContributorIsOnExactlyOnePage(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 2, Shards: 1, Items: 10, ValidationItems: 200, Spread: 1.2})
	var want, got []string
	for i := range 2*contributionsPerPage + 1 {
		want = append(want, fmt.Sprintf("zone: %02d", i))
		n.enrolIn(want[i], wire.Clinic, fmt.Sprint("c", i))
		n.publish(fmt.Sprint("c", i), n.Honest(uint64(i), 1))
	}
	for _, c := range n.contributions() {
		got = append(got, c.Name)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the pages have %q", got)
	}
}

// BenchmarkBreakdowns has 14 hospitals and 620 clinics in 14 regions. Only gathering holds the state's lock.
func BenchmarkBreakdowns(b *testing.B) {
	n := newNetwork(b, &qualitytest.Task{Classes: 14, Shards: 1, Items: 500, ValidationItems: 2000, Spread: 1.2})
	n.group(byAge(n.ValidationItems))
	for i := range 634 {
		name, kind := fmt.Sprint("c", i), wire.Clinic
		if i < 14 {
			name, kind = fmt.Sprint("h", i), wire.Hospital
		}
		n.enrolIn(fmt.Sprint("region ", i%14), kind, name)
		n.publish(name, n.Honest(uint64(i), 0.8))
	}
	for name, work := range map[string]func(){
		"gather":        func() { panelOf(n.exchange()) },
		"by group":      func() { panelOf(n.exchange()).ByGroup() },
		"contributions": func() { n.contributions() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
