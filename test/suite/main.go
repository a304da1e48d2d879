// Command suite runs all the checks of make test, in lanes that each have cores of their own. CONTRIBUTING.md explains them.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/lanternway/logitx/test/lab/host"
)

// logDir gets all the output of each lane, and the time of each Go test.
const logDir = "out/test"

func main() {
	log.SetFlags(0)
	flag.Usage = func() {
		log.Print("usage: go run ./test/suite [LANE...], in the module's root and after make set-up-tests")
	}
	flag.Parse()
	passed, err := runSuite(flag.Args())
	if err != nil {
		log.Fatal(err)
	}
	if !passed {
		os.Exit(1)
	}
}

func runSuite(names []string) (passed bool, err error) {
	began := time.Now()
	chosen, err := choose(names)
	if err != nil {
		return false, err
	}
	cores, err := usableCores()
	if err != nil {
		return false, err
	}
	if err := os.MkdirAll(logDir, 0o755); err != nil {
		return false, err
	}
	all, err := listTests()
	if err != nil {
		return false, err
	}
	if err := checkLanes(all); err != nil {
		return false, err
	}

	watch, err := host.Start()
	if err != nil {
		return false, err
	}
	defer watch.Stop()
	var mu sync.Mutex
	var runs []*run
	schedule(chosen, cores, func(l *lane, cores []int) {
		r := &run{lane: l, given: cores, host: watch, startedAfter: time.Since(began)}
		fmt.Printf("%s %s starts on the cores %v\n", clock(r.startedAfter), l.name, cores)
		r.play(all)
		mu.Lock()
		defer mu.Unlock()
		runs = append(runs, r)
		fmt.Printf("%s %s has ended: %s\n", clock(time.Since(began)), l.name, r.verdict())
		for _, failure := range r.with("fail") {
			fmt.Printf("\n--- FAIL in the lane %s: %s\n%s\n", l.name, failure.name, abridge(failure.output))
		}
	})
	fmt.Println("\nIn all,", watch.Between(began, time.Now()))
	return summarize(runs, time.Since(began), len(cores)), nil
}

// choose gives every lane if none is named.
func choose(names []string) (chosen []*lane, err error) {
	var known []string
	for _, l := range lanes {
		known = append(known, l.name)
		if len(names) == 0 || slices.Contains(names, l.name) {
			chosen = append(chosen, l)
		}
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("there is no lane %q; there are %s", name, strings.Join(known, ", "))
		}
	}
	return chosen, nil
}

// checkLanes requires that every test is in exactly one lane's share.
func checkLanes(all []goPackage) error {
	runs := map[string]int{}
	for _, l := range lanes {
		for _, p := range l.share(all) {
			for _, test := range p.tests {
				runs[p.dir+" "+test]++
			}
		}
	}
	for _, p := range all {
		for _, test := range p.tests {
			if name := p.dir + " " + test; runs[name] != 1 {
				return fmt.Errorf("%s is in %d lanes", name, runs[name])
			}
		}
	}
	return nil
}

func summarize(runs []*run, took time.Duration, cores int) (passed bool) {
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.startedAfter, b.startedAfter) })
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nlane\tcores\tbusy\tstart\ttook\tresult")
	var gists [][]string
	failures := 0
	for _, r := range runs {
		busy := r.processorTime.Seconds() / r.took.Seconds()
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%s\t%s\t%s\n", r.name, len(r.given), busy, clock(r.startedAfter), clock(r.took), r.verdict())
		failures += len(r.with("fail"))
		gists = append(gists, r.gists()...)
	}
	_ = table.Flush()
	fmt.Printf("%s\n%d failures, in %s on %d cores\n", causes(gists), failures, clock(took), cores)
	return failures == 0
}

func clock(d time.Duration) string {
	return fmt.Sprintf("%2d:%02d", int(d.Minutes()), int(d.Seconds())%60)
}

// abridge keeps the two ends of a long output.
func abridge(output string) string {
	const endLines = 100
	lines := strings.SplitAfter(output, "\n")
	if len(lines) > 2*endLines {
		lines = slices.Replace(lines, endLines, len(lines)-endLines, "[the lane's log has the rest]\n")
	}
	return strings.Join(lines, "")
}
