package overview

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// newSources has clinics that all work, in regions of a hundred. A site is silent after two minutes.
func newSources(sites int) *Sources {
	from := &Sources{GenerationPeriod: time.Minute, Contacts: map[string]wire.Contact{}}
	from.Coverage.OldestAccepted = 5
	from.Coverage.Contributions = map[string]wire.Contribution{}
	for i := range sites {
		name := fmt.Sprint("clinic-", i)
		from.Sites = append(from.Sites, wire.Site{
			Name: name, Kind: wire.Clinic, Region: fmt.Sprint("region ", i/100), HighestRevision: 1, ModelGeneration: 9, QuotaBytes: 100, IdleS: new(30.0),
		})
		from.Quality.Sites = append(from.Quality.Sites, wire.SiteQuality{Name: name})
		from.Coverage.Contributions[name] = wire.Contribution{Shards: 8, Quality: 100}
		from.Contacts[name] = wire.Contact{AgoS: 1}
	}
	return from
}

func (from *Sources) silence(i int) {
	from.Sites[i].IdleS = new(9000.0)
	delete(from.Contacts, from.Sites[i].Name)
}

func ask(t testing.TB, from *Sources, query string) wire.Overview {
	t.Helper()
	params, _ := url.ParseQuery(query)
	q, err := ParseQuery(params)
	if err != nil {
		t.Fatal(err)
	}
	return Make(from, q)
}

func names(o wire.Overview) string {
	var all []string
	for _, s := range o.Sites {
		all = append(all, strings.TrimPrefix(s.Name, "clinic-"))
	}
	return strings.Join(all, " ")
}

func TestEachSiteHasTheStateOfItsWorstProblem(t *testing.T) {
	refused := func(agoS float64) wire.Contact {
		return wire.Contact{LastRefusal: &wire.LastRefusal{Reason: wire.WrongShape, AgoS: agoS}}
	}
	for i, c := range []struct {
		want   wire.SiteState
		change func(*Sources, *wire.Site)
	}{
		{"working", func(*Sources, *wire.Site) {}},
		{"away", func(f *Sources, _ *wire.Site) { f.silence(0) }},
		{"gone", func(f *Sources, s *wire.Site) { f.silence(0); s.ModelGeneration = 4 }},
		{"hospital_is_silent", func(f *Sources, s *wire.Site) { f.silence(0); s.Kind = wire.Hospital }},
		{"region_is_dark", func(f *Sources, s *wire.Site) { f.silence(0); f.silence(1); s.ModelGeneration = 4 }},
		{"model_too_old", func(_ *Sources, s *wire.Site) { s.ModelGeneration = 4 }},
		{"not_uploading", func(_ *Sources, s *wire.Site) { s.IdleS = new(600.0) }},
		{"not_uploading", func(_ *Sources, s *wire.Site) { s.IdleS = nil }},
		{"waiting", func(f *Sources, _ *wire.Site) { f.silence(0); f.silence(1); f.IsClosed = true }},
		{"working", func(f *Sources, s *wire.Site) { s.IdleS = new(600.0); f.Sites[1].IdleS = s.IdleS }},
		{"working", func(f *Sources, s *wire.Site) { s.IdleS, f.StalenessBound = new(48*60.0), 56 }},
		{"fixed_model", func(_ *Sources, s *wire.Site) { s.IdleS, s.FixedModel = new(600.0), true }},
		{"agent_needs_help", func(_ *Sources, s *wire.Site) { s.Problem = "cases" }},
		{"being_refused", func(f *Sources, s *wire.Site) { f.Contacts[s.Name] = refused(29) }},
		{"working", func(f *Sources, s *wire.Site) { f.Contacts[s.Name] = refused(31) }},
		{"score_will_lapse", func(f *Sources, _ *wire.Site) { f.Quality.ValidationItems = 10 }},
		{"near_its_quota", func(_ *Sources, s *wire.Site) { s.UsedBytes = 90 }},
		{"muted", func(_ *Sources, s *wire.Site) { s.Mutes = []wire.Mute{{By: wire.MutedByOperator}} }},
		{"muted_by_the_audit", func(_ *Sources, s *wire.Site) { s.Mutes, s.UsedBytes = []wire.Mute{{By: wire.MutedByAudit}}, 99 }},
		{"revoked", func(_ *Sources, s *wire.Site) { s.Revoked, s.UsedBytes = true, 99 }},
		{"suspect_predictions", func(f *Sources, s *wire.Site) {
			s.Revoked, f.Quality.Sites[0].WarningKinds = true, []wire.WarningKind{wire.WarnDisagrees}
		}},
	} {
		from := newSources(2)
		c.change(from, &from.Sites[0])
		if got := ask(t, from, "sort=name").Sites[0].State; got != c.want {
			t.Errorf("case %d: the state is %s, not %s", i, got, c.want)
		}
	}
}

func TestARegionWhoseSitesNeverStartedIsNotDark(t *testing.T) {
	from := newSources(3)
	from.Sites[1] = wire.Site{Name: "new", Region: "region 10", QuotaBytes: 1}
	from.Sites[2].Region = "region 9"
	from.silence(2)
	var got []string
	for _, r := range ask(t, from, "").Regions {
		got = append(got, r.Name+" "+r.State)
	}
	if want := []string{"region 0 in_touch", "region 9 dark", "region 10 not_started"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestSitesAreFilteredSortedAndPaged(t *testing.T) {
	from := newSources(200)
	from.silence(3)
	from.Sites[4].ModelGeneration = 1
	from.Quality.Sites[7].ValidationAUROC, from.Quality.Sites[8].ValidationAUROC = new(0.9), new(0.6)
	for query, want := range map[string]string{
		"limit=3":                        "4 3 0",
		"sort=name&offset=9&limit=2":     "9 10",
		"sort=-name&limit=2":             "199 198",
		"sort=validation_auroc&limit=3":  "8 7 0",
		"sort=-validation_auroc&limit=3": "7 8 0",
		"offset=199":                     "199",
		"offset=2147483647":              "",
		"filter=Clinic+17":               "17",
		"filter=c-17&limit=3":            "17 170 171",
		"filter=stale":                   "4",
		"filter=Model+too+old":           "4",
		"filter=offline":                 "3",
		"filter=nobody":                  "",
	} {
		if got := names(ask(t, from, query)); got != want {
			t.Errorf("%s gives %q, not %q", query, got, want)
		}
	}
	for _, query := range []string{"sort=token", "offset=-1", "limit=1001", "limit=x"} {
		params, _ := url.ParseQuery(query)
		if _, err := ParseQuery(params); !wire.IsRefusal(err, wire.Malformed) {
			t.Errorf("%s gives %v", query, err)
		}
	}
}

func TestAnOverviewOfManySitesIsSmall(t *testing.T) {
	from := newSources(32_000)
	for i := 0; i < len(from.Sites); i += 2 {
		from.Sites[i].ModelGeneration = 1
	}
	o := ask(t, from, "")
	if body, _ := json.Marshal(o); len(body) > 50_000 || o.Matching != 32_000 || o.Problems[0].Count != 16_000 {
		t.Errorf("it has %d bytes, for %d sites of which %d have a problem", len(body), o.Matching, o.Problems[0].Count)
	}
}

func TestThePageHasWordsForEveryProblemAndRefusal(t *testing.T) {
	words, err := os.ReadFile("../static/problems.js")
	if err != nil {
		t.Fatal(err)
	}
	var keys []string
	for _, p := range problems {
		keys = append(keys, string(p.state))
	}
	for _, reason := range lastingRefusals {
		keys = append(keys, string(reason))
	}
	for _, key := range keys {
		if !strings.Contains(string(words), "\n  "+key+": ") {
			t.Errorf("problems.js lacks %s", key)
		}
	}
}

func BenchmarkAnOverviewOfManySites(b *testing.B) {
	from := newSources(32_000)
	for b.Loop() {
		ask(b, from, "")
	}
}

func TestEveryRefusalOfAnUploadThatLastsIsAProblem(t *testing.T) {
	for _, reason := range []wire.Reason{wire.WrongExchange, wire.WrongShape, wire.UnknownShard, wire.Conflict, wire.Leap, wire.FixedModel} {
		from := newSources(2)
		from.Contacts[from.Sites[0].Name] = wire.Contact{LastRefusal: &wire.LastRefusal{Reason: reason}}
		if got := ask(t, from, "sort=name").Sites[0].State; got != "being_refused" {
			t.Errorf("a site that gets only %s is %s", reason, got)
		}
	}
}

func TestTheLedgersClockDoesNotDecideWhetherARefusalWasMended(t *testing.T) {
	for _, c := range []struct {
		refusal wire.LastRefusal
		want    wire.SiteState
	}{
		{wire.LastRefusal{Reason: wire.FixedModel, AgoS: 35, AfterLastReceipt: new(true)}, "being_refused"},
		{wire.LastRefusal{Reason: wire.FixedModel, AgoS: 29, AfterLastReceipt: new(false)}, "working"},
	} {
		from := newSources(2) // idle for 30 s
		from.Contacts[from.Sites[0].Name] = wire.Contact{LastRefusal: &c.refusal}
		if got := ask(t, from, "sort=name").Sites[0].State; got != c.want {
			t.Errorf("the state is %s, not %s", got, c.want)
		}
	}
}

func TestARegionIsNotDarkForItsSitesThatHaveNotStarted(t *testing.T) {
	from := newSources(12)
	for i := 1; i < 12; i++ {
		from.Sites[i] = wire.Site{Name: fmt.Sprint("new-", i), Region: "region 0", QuotaBytes: 1}
	}
	if got := ask(t, from, "").Regions[0].State; got != "in_touch" {
		t.Errorf("the region is %s", got)
	}
}

func TestAFilterFindsTheMutesOfOneClassAndASiteWithItsRegionsName(t *testing.T) {
	from := newSources(3)
	from.Sites[0].Mutes, from.Sites[1].Mutes = []wire.Mute{{Class: "mass"}}, []wire.Mute{{Class: "mass effect"}}
	from.Sites[1].Region, from.Sites[2].Region = "clinic-2", "clinic-2"
	for filter, want := range map[string]string{"muted in mass": "0", "site: clinic-2": "2"} {
		if got := names(ask(t, from, "filter="+url.QueryEscape(filter))); got != want {
			t.Errorf("%q finds %q", filter, got)
		}
	}
}

func TestSitesThatCallAndHaveNeverUploadedHideNoDarkRegion(t *testing.T) {
	from := newSources(4)
	for i := range 3 {
		from.silence(i)
	}
	from.Sites[3] = wire.Site{Name: "clinic-3", Region: "region 0", QuotaBytes: 1}
	if r := ask(t, from, "").Regions[0]; r.State != "dark" || r.InTouch != 0 || r.Started != 3 || *r.AgoS != 9000 {
		t.Errorf("the region is %+v", r)
	}
}
