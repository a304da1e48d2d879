package bench

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/check"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/load"
	"github.com/lanternway/logitx/test/lab/workload"
)

func TestMain(m *testing.M) {
	cluster.RunIfNode()
	os.Exit(m.Run())
}

func loadFile(t *testing.T, name string) *workload.Workload {
	t.Helper()
	w, err := workload.Load(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// runClean runs a workload that must lose and miss nothing. No figure that depends on speed is looked at.
func runClean(t *testing.T, name string) *Result {
	t.Helper()
	r, err := Run(t.Context(), loadFile(t, name), Options{})
	if err != nil {
		t.Fatal(err)
	}
	text, err := json.Marshal(r)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%s", text)
	if len(r.Violations) > 0 || r.Missed > 0 || r.VersionsChecked == 0 || r.Followed*100 < r.Counted || math.IsInf(float64(r.MaxMs), 0) {
		t.Error("want every upload answered, every sample read back, versions checked and no violation")
	}
	return r
}

func TestEveryKindOfClient(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	r := runClean(t, "mixed.toml")
	if g := r.Groups["hospitals"]; g.Offered != 2*20*4 || g.Counted == 0 {
		t.Errorf("hospitals: %+v", g)
	}
	if g := r.Groups["careless"]; g.Refused[wire.Malformed] == 0 || g.Refused[wire.WrongShape] == 0 || g.Resent == 0 {
		t.Errorf("careless: %+v", g)
	}
	if g := r.Groups["satellite"]; g.Offered != 3*40 || g.DrainS < g.LinkS || g.SentBytes < g.PayloadBytes {
		t.Errorf("satellite: %+v", g)
	}
}

func TestEveryKindOfClientWithScoredModelsAndRealisticValues(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := loadFile(t, "mixed.toml")
	w.Exchange.Values = workload.Realistic
	w.Exchange.ValidationItems = 200
	r, err := Run(t.Context(), w, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Violations) > 0 || r.Missed > 0 || r.VersionsChecked == 0 || r.CalibrationsChecked == 0 {
		t.Errorf("%d missed, %d versions and %d calibrations checked; violations: %v", r.Missed, r.VersionsChecked, r.CalibrationsChecked, r.Violations)
	}
}

func TestSitesAtTheirQuotaWaitAndMissNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	if g := runClean(t, "quota.toml").Groups["eager"]; g.Retried[wire.OverQuota] == 0 || g.Counted == 0 {
		t.Errorf("eager: %+v", g)
	}
}

func TestCrowdedShardsKeepTheirMeaningThroughFailures(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	if r := runClean(t, "crowded.toml"); r.Counted == 0 {
		t.Error("nothing was counted")
	}
}

func TestOneNodeAndTheSmallestShape(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	if r := runClean(t, "tiny.toml"); r.Counted == 0 {
		t.Error("nothing was counted")
	}
}

func TestTwoLoadMachinesShareAnExchange(t *testing.T) {
	c, w := cluster.StartTest(t, cluster.Options{Nodes: 1}), loadFile(t, "mixed.toml")
	w.Duration, w.Events = time.Second, nil
	paths, results := make([]string, 2), make([]*Result, 2)
	parts, ctx := errgroup.WithContext(t.Context())
	for part := range paths {
		paths[part] = filepath.Join(t.TempDir(), "record")
		parts.Go(func() (err error) {
			o := Options{Running: new(c.Admin()), Load: load.Options{Exchange: "shared", Part: part, Parts: len(paths)}}
			if results[part], err = Run(ctx, w, o); err != nil {
				return err
			}
			return history.Save(paths[part], results[part].Record)
		})
	}
	if err := parts.Wait(); err != nil {
		t.Fatal(err)
	}
	record, err := history.Load(paths...)
	if err != nil {
		t.Fatal(err)
	}
	verdict := check.Check(record)
	if counted := results[0].Counted + results[1].Counted; len(verdict.Violations) > 0 || verdict.VersionsUnchecked > 0 || verdict.Receipts <= counted {
		t.Errorf("%d counted; %+v", counted, verdict)
	}
}

func TestAGapIsExcusedOnlyWithoutAMajority(t *testing.T) {
	start := time.Now()
	span := func(do cluster.Kind, node int, from, to time.Duration) cluster.Span {
		return cluster.Span{Fault: cluster.Fault{Do: do}, Nodes: []int{node}, Began: start.Add(from * time.Second), Ended: start.Add(to * time.Second)}
	}
	excused := withoutMajority(workload.Cluster{Nodes: 3}, []cluster.Span{
		span(cluster.Kill, 1, 0, 5), span(cluster.Pause, 1, 2, 3), span(cluster.Slow, 3, 0, 50), span(cluster.Wipe, 2, 12, 13),
	}, start)
	if diff := cmp.Diff([]load.Span{{From: 12 * time.Second, To: 15 * time.Second}}, excused); diff != "" {
		t.Error(diff)
	}
	silence := load.Silence{Span: load.Span{From: 11 * time.Second, To: 17 * time.Second}}
	if gapS, _, _ := longestGap([]load.Silence{silence}, excused); gapS != 2 {
		t.Errorf("the gap is %v s", gapS)
	}
}

// Every sync takes so long that no receipt can come in time. A busy machine can only lengthen that wait.
func TestSitesWithLinksShowAGap(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const syncTime = 2 * time.Second
	w := loadFile(t, "steady.toml")
	w.Sites[0].Link = workload.Link{Kbit: 10_000, RTT: 40 * time.Millisecond, Loss: 0.001}
	w.Events = []workload.Event{{At: time.Second, Do: "slow", Target: "all", By: syncTime, For: 2 * syncTime}}
	r, err := Run(t.Context(), w, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if seen := r.LongestGapS >= seconds(syncTime/2); !seen {
		t.Errorf("the longest gap is %v s, although every sync took %v", r.LongestGapS, syncTime)
	}
}

func TestWithNoUploadsTheGapIsNotMeasured(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := loadFile(t, "tiny.toml")
	w.Sites[0].Rate = 0
	r, err := Run(t.Context(), w, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if text, _ := json.Marshal(r.LongestGapS); string(text) != "null" {
		t.Errorf("the longest gap is %s; want null", text)
	}
}

func TestARemovedNodeIsGivenNoTimeToReturn(t *testing.T) {
	start := time.Now()
	// Nodes 1 and 4 are zone a, and node 2 is in zone b.
	lost := cluster.Span{Fault: cluster.Fault{Do: cluster.Wipe}, Nodes: []int{1, 4}, Began: start, Ended: start.Add(5 * time.Second)}
	next := cluster.Span{Fault: cluster.Fault{Do: cluster.Wipe}, Nodes: []int{2}, Began: start.Add(4 * time.Second), Ended: start.Add(7 * time.Second)}
	for removed, to := range map[bool]time.Duration{true: 5 * time.Second, false: 5*time.Second + returnTime} {
		lost.Removed = removed
		excused := withoutMajority(workload.Cluster{Nodes: 6, Zones: 3}, []cluster.Span{lost, next}, start)
		if diff := cmp.Diff([]load.Span{{From: 4 * time.Second, To: to}}, excused); diff != "" {
			t.Errorf("removed: %v\n%s", removed, diff)
		}
	}
}

func TestTheSearchEndsOnAFullRunNearTheLimit(t *testing.T) {
	for _, c := range []struct{ short, full float64 }{{2.7, 2.7}, {0.3, 0.3}, {3, 2}, {1.5, 0.6}, {0, 0}} {
		for _, shortFirst := range []bool{true, false} {
			var reported float64
			_ = searchScale(1, shortFirst, func(scale float64, kind trial) (bool, error) {
				if kind == lastTrial || kind == fullTrial && scale <= c.full {
					reported = scale
				}
				return scale <= c.full || kind == shortTrial && scale <= c.short, nil
			})
			if reported == 0 || c.full > 0 && (reported > c.full || reported < c.full/1.05) {
				t.Errorf("%+v, short trials first %v: reported %v", c, shortFirst, reported)
			}
		}
	}
}
