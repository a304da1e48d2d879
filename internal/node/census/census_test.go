package census_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/census"
	"github.com/lanternway/logitx/internal/wire"
)

// network is an exchange whose first sites are hospitals. Its clinics are dealt out over the regions.
type network struct {
	t     testing.TB
	state *exchange.State
	e     *exchange.Exchange
}

func newNetwork(t testing.TB, shards uint32, classes, hospitals, clinics, regions int) *network {
	n := &network{t: t, state: exchange.New()}
	n.state.Apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin")}})
	settings := wire.Settings{Name: "x", Shards: shards, ItemsPerShard: 1}
	for class := range classes {
		settings.Classes = append(settings.Classes, fmt.Sprint("c", class))
	}
	n.adminOp(1, exchange.AdminOp{Create: &wire.NewExchange{Settings: settings}})
	var sites []wire.Enrolment
	for id := range hospitals + clinics {
		name := fmt.Sprint("site", id)
		site := wire.Enrolment{Name: name, Kind: wire.Clinic, Region: fmt.Sprint("region", id%regions), TokenHash: wire.HashToken(name)}
		if id < hospitals {
			site.Kind = wire.Hospital
		}
		sites = append(sites, site)
	}
	n.adminOp(2, exchange.AdminOp{Exchange: "x", Enrol: &exchange.Enrol{Role: wire.RoleSite, List: sites}})
	n.e = n.state.Exchanges[0]
	return n
}

func (n *network) adminOp(nonce uint64, a exchange.AdminOp) {
	a.By, _ = n.state.Principal(wire.HashToken("admin"))
	a.AdminOpID = exchange.AdminOpID{Nonce: nonce}
	if refusal := n.state.Apply(exchange.Command{AdminOp: &a}).Refusal; refusal != nil {
		n.t.Fatal(refusal)
	}
}

// upload has the sites from one ID up to another upload a shard. They abstain from the classes that are named.
func (n *network) upload(shard uint32, from, to int, abstain ...int) {
	positives := bytes.Repeat([]byte{wire.UndeclaredPositives}, len(n.e.Classes))
	for _, class := range abstain {
		positives[class] = 0
	}
	var uploads []exchange.Upload
	for site := from; site < to; site++ {
		uploads = append(uploads, exchange.Upload{Site: uint32(site), Shard: shard, Revision: 1, Generation: 1, Positives: positives})
	}
	for _, verdict := range n.state.Submit(n.state.ClockMs, uploads) {
		if verdict.Refusal != nil {
			n.t.Fatal(verdict.Refusal)
		}
	}
}

func (n *network) count() wire.Coverage {
	c := census.New(n.e)
	for !c.Continue(n.e) {
	}
	return c.Result()
}

func (n *network) expect(want wire.Shortage, voices []uint32, words ...string) {
	n.t.Helper()
	got := n.count()
	got.Shortage.Classes = slices.DeleteFunc(got.Shortage.Classes, func(c wire.ClassShortage) bool { return c.FewVoices+c.FewHospitals == 0 })
	if diff := cmp.Diff(want, got.Shortage, cmpopts.IgnoreFields(want, "Warnings"), cmpopts.EquateEmpty()); diff != "" {
		n.t.Error(diff)
	}
	if !slices.Equal(got.Voices, voices) {
		n.t.Errorf("the shards have %v voices; want %v", got.Voices, voices)
	}
	if !slices.EqualFunc(got.Shortage.Warnings, words, strings.Contains) {
		n.t.Errorf("the warnings are %q; want them to say %q", got.Shortage.Warnings, words)
	}
}

func TestClinicsShareOneVoiceBesideTwoHospitalsOrMore(t *testing.T) {
	n := newNetwork(t, 5, 2, 14, 30, 5)
	n.upload(0, 6, 44)
	n.upload(1, 12, 44)
	n.upload(2, 13, 44)
	n.upload(3, 13, 15)
	n.expect(wire.Shortage{HospitalGoal: 8, Empty: 1, FewVoices: 1, FewHospitals: 3}, []uint32{9, 3, 6, 2, 0},
		"On 1 of 5 shards there are fewer than three voices", "On 1 of 5 shards there is no upload", "On 3 of 5 shards there are fewer than 8 hospitals")
}

func TestAbstentionsLeaveAClassShort(t *testing.T) {
	n := newNetwork(t, 1, 3, 14, 0, 1)
	n.upload(0, 0, 2)
	n.upload(0, 2, 7, 2)
	n.upload(0, 7, 14, 1, 2)
	classes := []wire.ClassShortage{{Class: "c1", FewHospitals: 1}, {Class: "c2", FewVoices: 1, FewHospitals: 1}}
	n.expect(wire.Shortage{HospitalGoal: 8, Classes: classes}, []uint32{14}, "abstain from c2 (1 shard):", "vote on c1 (1 shard), c2 (1 shard),")
}

func TestNobodyIsWarnedAboutHospitalsThatTheyDoNotHave(t *testing.T) {
	clinicsOnly := newNetwork(t, 1, 2, 0, 9, 3)
	clinicsOnly.upload(0, 0, 9)
	clinicsOnly.expect(wire.Shortage{}, []uint32{3})

	threeHospitals := newNetwork(t, 1, 2, 3, 9, 3)
	threeHospitals.upload(0, 0, 12)
	threeHospitals.expect(wire.Shortage{HospitalGoal: 3}, []uint32{4})
}

func TestAnExchangeWithNoUploadsHasNoWarning(t *testing.T) {
	newNetwork(t, 2, 2, 14, 0, 1).expect(wire.Shortage{HospitalGoal: 8, Empty: 2}, []uint32{0, 0})
}

func TestManyHospitalsShareSixteenVoices(t *testing.T) {
	n := newNetwork(t, 1, 1, 40, 0, 1)
	n.upload(0, 0, 40)
	n.expect(wire.Shortage{HospitalGoal: 8}, []uint32{16})
}

func TestALargeExchangeIsCountedInStretches(t *testing.T) {
	const shards, sites = 100, 634
	n := newNetwork(t, shards, 2, 14, sites-14, 12)
	for shard := range uint32(shards) {
		n.upload(shard, 0, sites)
	}
	c := census.New(n.e)
	for done := false; !done; {
		before := c.Visited
		done = c.Continue(n.e)
		if visited := c.Visited - before; visited > 5000 {
			t.Fatalf("one stretch visited %d receipts", visited)
		}
	}
	if got := c.Result().Contributions["site633"]; got != (wire.Contribution{Shards: shards, Positives: 8, Quality: 128}) {
		t.Errorf("a site on every shard contributes %+v", got)
	}
}

// BenchmarkCensus has all 634 sites on all 4,000 shards. The state is locked for one stretch at a time.
func BenchmarkCensus(b *testing.B) {
	n := newNetwork(b, 4000, 14, 14, 620, 12)
	for shard := range n.e.Shards {
		n.upload(shard, 0, 634)
	}
	stretches := 0
	for b.Loop() {
		c := census.New(n.e)
		for stretches++; !c.Continue(n.e); stretches++ {
		}
		c.Result()
	}
	b.ReportMetric(float64(b.Elapsed()/time.Microsecond)/float64(stretches), "µs/stretch")
}

// Counting each class of each empty shard took half a minute.
func TestEmptyShardsCostNothingForEachClass(t *testing.T) {
	n := newNetwork(t, exchange.MaxShards, exchange.MaxClasses, 1, 0, 1)
	c := census.New(n.e)
	for began := time.Now(); !c.Continue(n.e); {
		if time.Since(began) > 10*time.Second {
			t.Fatalf("only %d shards have been counted", c.Visited)
		}
	}
}

func TestAHospitalThatAnswersNoClassIsNotCounted(t *testing.T) {
	n := newNetwork(t, 1, 2, 5, 0, 1)
	n.upload(0, 0, 4)
	n.upload(0, 4, 5, 0, 1)
	if got := n.count(); got.Hospitals[0] != 4 || got.Shortage.FewHospitals != 1 {
		t.Errorf("%d hospitals are counted, and %d shards are short", got.Hospitals[0], got.Shortage.FewHospitals)
	}
}
