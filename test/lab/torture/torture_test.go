package torture

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/check"
	"github.com/lanternway/logitx/test/lab/cluster"
)

func TestMain(m *testing.M) {
	cluster.RunIfNode()
	os.Exit(m.Run())
}

// slots keeps a small machine from playing several schedules at once. Under the race detector, each keeps five cores busy.
var slots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/5))

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays a schedule in real time")
	}
}

// playHere sets no limit on gaps, which would time the machine.
func playHere(t *testing.T, s Schedule, configure func(*cluster.Options)) Outcome {
	t.Helper()
	skipIfShort(t)
	slots <- struct{}{}
	defer func() { <-slots }()
	for i := range s.Workload.Sites { // a node is ten times slower under the race detector
		s.Workload.Sites[i].Rate /= 5
	}
	for i := range s.Workload.Readers {
		s.Workload.Readers[i].Rate /= 5
	}
	outcome, err := Play(t.Context(), s, Options{KeepDir: keepDir(), WithheldLists: true, Configure: configure})
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

// requirePromisesKept plays a schedule with its own thresholds for long lists, and with those that a real node has.
func requirePromisesKept(t *testing.T, s Schedule) {
	for _, lists := range slices.Compact([]cluster.ListThresholds{s.Lists, {}}) {
		t.Run(fmt.Sprintf("%+v", lists), func(t *testing.T) {
			t.Parallel()
			s := NewSchedule(s.Seed) // playHere changes its workload
			s.Lists = lists
			if o := playHere(t, s, nil); len(o.Violations) > 0 || o.Faults == 0 || o.VersionsChecked == 0 {
				t.Errorf("%+v", o)
			}
		})
	}
}

func TestShortRun(t *testing.T) {
	for _, name := range []string{Random, "fence/rollback\\+reboot/pause/3"} {
		s := Schedules(1, 1, regexp.MustCompile(name))[0]
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			requirePromisesKept(t, s)
		})
	}
}

func TestLosingAZone(t *testing.T) {
	t.Parallel()
	requirePromisesKept(t, Schedules(FirstZoned, 1, regexp.MustCompile("zones/lose"))[0])
}

func TestStatusIsRightBesideAHungDisk(t *testing.T) {
	t.Parallel()
	s := Schedules(1, 1, regexp.MustCompile("claims/hung-disk/3"))[0]
	if o := playHere(t, s, nil); len(o.Violations) > 0 || o.Challenges == 0 {
		t.Errorf("%+v", o)
	}
}

func TestAStatusThatOverlooksAHungDiskIsCaught(t *testing.T) {
	t.Parallel()
	s := Schedules(1, 1, regexp.MustCompile("claims/hung-disk/3"))[0]
	s.misreport = func(status *wire.Status) { status.Tolerates.Stops = 1 }
	o := playHere(t, s, nil)
	defer os.RemoveAll(o.Kept)
	if !slices.ContainsFunc(o.Violations, func(v check.Violation) bool { return v.Rule == "survives" }) {
		t.Errorf("%+v", o)
	}
}

func TestASeedDecidesItsSchedule(t *testing.T) {
	names, played := map[string]bool{}, map[cluster.Kind]bool{}
	for _, s := range Schedules(12345, 200, regexp.MustCompile("")) {
		again := NewSchedule(s.Seed)
		if diff := cmp.Diff(s.Faults, again.Faults) + cmp.Diff(s.Workload, again.Workload); diff != "" {
			t.Fatalf("seed %d: %s", s.Seed, diff)
		}
		if err := s.Workload.Check(); err != nil {
			t.Fatalf("seed %d: %v", s.Seed, err)
		}
		names[s.Name] = true
		for _, f := range s.Faults {
			played[f.Do] = true
		}
	}
	if len(names) != len(scenarios())+1 {
		t.Errorf("200 seeds in a row play only %v", names)
	}
	for _, kind := range slices.Concat(kinds, readKinds) {
		if !played[kind] {
			t.Errorf("200 seeds in a row have no %s", kind)
		}
	}
}
