package main

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
)

func TestEveryTestHasOneLane(t *testing.T) {
	for name, want := range map[string]string{
		"a/new/package TestAnything":                     "packages",
		"cmd/logitx TestAnything":                        "commands",
		"cmd/logitx TestNoCallerCanStopTheOthers":        "floods",
		"test/lab/torture TestAnything":                  "torture",
		"test/lab/torture TestOpenStallOfAnything":       "open-stalls",
		"test/lab/torture TestOpenStallOfCrowdedShards":  "crowd",
		"test/lab/torture TestVirtualOpenStall":          "virtual-torture",
		"internal/fsm TestVirtualAnything":               "virtual",
		"internal/exchange TestAnExpiryOnManyProcessors": "computing",
		"test/simulation TestAnything":                   "pure",
		"test/simulation/below TestAnything":             "packages",
		"internal/node TestOneReaderOfEarlierVersionsIs": "held-up",
	} {
		dir, test, _ := strings.Cut(name, " ")
		if got := laneOf(dir, test).name; got != want {
			t.Errorf("%s is in the lane %s, and not in %s", name, got, want)
		}
	}
	many := goPackage{dir: "test/simulation"} // whose lane splits it
	for i := range 20 {
		many.tests = append(many.tests, "Test"+strconv.Itoa(i))
	}
	if err := checkLanes([]goPackage{many}); err != nil {
		t.Error(err)
	}
	if checkLanes([]goPackage{many, many}) == nil {
		t.Error("a test may run twice")
	}
}

// walkTree visits the files of the source tree, by their paths from its root.
func walkTree(t *testing.T, visit func(path string)) {
	t.Chdir("../..")
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && (entry.Name()[0] == '.' || entry.Name() == "testdata" || path == "out") {
			return fs.SkipDir
		}
		visit(path)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The lanes find the tests of one Go module, and those in two folders of Python.
func TestNoTestIsOutOfTheLanesSight(t *testing.T) {
	pythonTest := regexp.MustCompile(`(^|/)(test_[^/]*|[^/]*_test)\.py$`)
	walkTree(t, func(path string) {
		if pythonTest.MatchString(path) && !strings.HasPrefix(path, "python/tests/") && !strings.HasPrefix(path, "examples/tests/") {
			t.Errorf("no lane runs %s", path)
		}
		if filepath.Base(path) == "go.mod" && path != "go.mod" {
			t.Errorf("no lane runs the tests of %s", path)
		}
	})
}

// A timed test that was renamed would otherwise lose its quiet cores unnoticed.
func TestEveryTestThatALaneNamesExists(t *testing.T) {
	var sources strings.Builder
	walkTree(t, func(path string) {
		if strings.HasSuffix(path, "_test.go") {
			source, _ := os.ReadFile(path)
			sources.Write(source)
		}
	})
	for _, l := range lanes {
		if l.tests == nil {
			continue
		}
		for _, name := range regexp.MustCompile(`Test[A-Z]\w+`).FindAllString(l.tests.String(), -1) {
			if !strings.Contains(sources.String(), "\nfunc "+name) {
				t.Errorf("the lane %s names %s, which is no test", l.name, name)
			}
		}
	}
}

func TestLanesNeverShareACoreAndAllRunOnAnyMachine(t *testing.T) {
	for _, size := range []int{1, 2, 4, 11, 32, 100} {
		var cores []int
		for i := range size {
			cores = append(cores, 3+2*i)
		}
		var mu sync.Mutex
		free, ran := slices.Clone(cores), map[*lane]int{}
		schedule(lanes, cores, func(l *lane, given []int) {
			mu.Lock()
			before := len(free)
			free = slices.DeleteFunc(free, func(core int) bool { return slices.Contains(given, core) })
			if before-len(free) != min(l.cores, size) {
				t.Errorf("of %d cores, %s got %v, and %d of those were free", size, l.name, given, before-len(free))
			}
			mu.Unlock()
			time.Sleep(time.Millisecond)
			mu.Lock()
			defer mu.Unlock()
			free = append(free, given...)
			ran[l]++
		})
		for _, l := range lanes {
			if ran[l] != 1 {
				t.Errorf("on %d cores, %s ran %d times", size, l.name, ran[l])
			}
		}
	}
}

func TestNoLaneRunsBesideOneThatMustBeAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		small := func() *lane { return &lane{cores: 1} }
		schedule([]*lane{small(), {cores: 2, alone: true}, small(), {cores: 2, alone: true}}, []int{0, 1, 2, 3, 4, 5, 6, 7}, func(*lane, []int) {
			time.Sleep(time.Minute)
		})
		if took := time.Since(began); took != 3*time.Minute {
			t.Errorf("two lanes side by side and two alone took %v, at a minute each", took)
		}
	})
}

func TestTimedLanesRunBesideNoOthersAndLeaveAThirdOfTheCoresIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		held := map[bool]int{}
		schedule(lanes, make([]int, 32), func(l *lane, given []int) {
			mu.Lock()
			held[l.timed] += len(given)
			if held[true] > 22 || held[true] > 0 && held[false] > 0 {
				t.Errorf("with %s, timed lanes hold %d cores and the others %d", l.name, held[true], held[false])
			}
			mu.Unlock()
			time.Sleep(time.Duration(len(l.name)) * time.Minute)
			mu.Lock()
			defer mu.Unlock()
			held[l.timed] -= len(given)
		})
	})
}

func TestACommandIsKeptToItsCores(t *testing.T) {
	cores, err := usableCores()
	if err != nil {
		t.Fatal(err)
	}
	last := cores[len(cores)-1:]
	r := run{given: last}
	output, err := r.execute(exec.Command("sh", "-c", "grep Cpus_allowed_list /proc/self/status"))
	if want := "Cpus_allowed_list:\t" + strconv.Itoa(last[0]) + "\n"; err != nil || string(output) != want {
		t.Errorf("got %q and %v, want %q", output, err, want)
	}
}

func TestOnlyAVerdictPassesATest(t *testing.T) {
	p := goPackage{"p", []string{"TestA", "TestB"}}
	exit := errors.New("exit status 1")
	passA, passB := event{Action: "pass", Test: "TestA"}, event{Action: "pass", Test: "TestB"}
	for name, c := range map[string]struct {
		events []event
		exit   error
		failed []string
	}{
		"both end well":         {events: []event{passA, {Action: "skip", Test: "TestB"}}},
		"one fails":             {events: []event{passA, {Action: "fail", Test: "TestB"}}, exit: exit, failed: []string{"p TestB"}},
		"one is never run":      {events: []event{passA}, failed: []string{"p TestB", "p"}},
		"only a subtest ends":   {events: []event{passA, {Action: "pass", Test: "TestB/sub"}}, exit: exit, failed: []string{"p TestB", "p"}},
		"the process fails":     {events: []event{passA, passB}, exit: exit, failed: []string{"p"}},
		"it cannot be compiled": {events: parseEvents([]byte("go: no such package\n")), exit: exit, failed: []string{"p TestA", "p TestB", "p"}},
	} {
		var failed []string
		for _, r := range p.results(c.events, c.exit) {
			if r.action == "fail" {
				failed = append(failed, r.name)
			}
		}
		if diff := cmp.Diff(c.failed, failed); diff != "" {
			t.Errorf("%s: %s", name, diff)
		}
	}
}
