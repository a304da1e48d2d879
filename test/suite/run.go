package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/test/lab/host"
)

// processTimeout only ends a test binary that hangs. It is twice as long on a machine that is too small for the lane.
const processTimeout = 20 * time.Minute

// A run is what has become of a lane.
type run struct {
	*lane
	given              []int
	host               *host.Watch
	startedAfter, took time.Duration

	mu            sync.Mutex
	processorTime time.Duration
	results       []result
}

func (r *run) play(all []goPackage) {
	began := time.Now()
	if r.target != "" {
		r.playTarget()
	} else {
		var processes errgroup.Group
		processes.SetLimit(r.scale(r.processes, len(r.given)))
		for _, p := range r.share(all) {
			processes.Go(func() error {
				output, err := r.execute(p.command(r.goFlags()))
				r.add(p.results(parseEvents(output), err)...)
				return nil
			})
		}
		_ = processes.Wait() // a failure is a result
	}
	r.took = time.Since(began)
	r.noteHost(began)
	if err := r.saveLog(); err != nil {
		r.add(result{name: "saving the log", action: "fail", output: err.Error(), gists: [][]string{{err.Error()}}})
	}
}

// noteHost says beside each failure what the machine did meanwhile.
func (r *run) noteHost(laneBegan time.Time) {
	for i := range r.results {
		if failure := &r.results[i]; failure.action == "fail" {
			failure.output += fmt.Sprintln("Meanwhile", r.host.Between(cmp.Or(failure.began, laneBegan), cmp.Or(failure.ended, time.Now())))
		}
	}
}

func (r *run) goFlags() []string {
	timeout := processTimeout
	if len(r.given) < r.cores {
		timeout *= 2
	}
	flags := []string{fmt.Sprint("-timeout=", timeout), fmt.Sprint("-race=", !r.noRace)}
	if r.parallel > 0 {
		flags = append(flags, fmt.Sprint("-parallel=", r.scale(r.parallel, len(r.given))))
	}
	return append(flags, r.flags...)
}

func (r *run) playTarget() {
	began := time.Now()
	output, err := r.execute(exec.Command("make", "--no-print-directory", "--keep-going", r.target, fmt.Sprint("CORES=", len(r.given))))
	made := result{name: "make " + r.target, action: "pass", took: time.Since(began), output: string(output)}
	if err != nil {
		made.action = "fail"
		made.output += fmt.Sprintln(err)
		made.gists = targetGists(made.output)
		for line := range strings.Lines(made.output) { // pytest's summary names the tests
			if words := strings.Fields(line); len(words) > 1 && (words[0] == "FAILED" || words[0] == "ERROR") {
				made.name += "\n    " + words[1]
			}
		}
	}
	r.add(made)
}

func (r *run) execute(cmd *exec.Cmd) ([]byte, error) {
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	cmd.WaitDelay = time.Minute // for a process that a test has left behind, and that keeps the output open
	err := runOn(r.given, cmd)
	if state := cmd.ProcessState; state != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.processorTime += state.UserTime() + state.SystemTime()
	}
	return output.Bytes(), err
}

func (r *run) add(results ...result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.results = append(r.results, results...)
}

func (r *run) with(action string) (results []result) {
	for _, result := range r.results {
		if result.action == action {
			results = append(results, result)
		}
	}
	return results
}

// gists has those of the lane's failures, each under a heading.
func (r *run) gists() (gists [][]string) {
	for _, failure := range r.with("fail") {
		name, _, _ := strings.Cut(failure.name, "\n")
		for _, gist := range failure.gists {
			gists = append(gists, append([]string{fmt.Sprintf("FAIL %s: %s (%s)", r.name, name, r.logFile())}, gist...))
		}
	}
	return gists
}

func (r *run) logFile() string { return filepath.Join(logDir, r.name+".log") }

func (r *run) verdict() string {
	verdict := fmt.Sprint(len(r.with("pass")), " passed")
	if skipped := len(r.with("skip")); skipped > 0 {
		verdict += fmt.Sprintf(", %d skipped", skipped)
	}
	if failed := len(r.with("fail")); failed > 0 {
		verdict += fmt.Sprintf(", %d FAILED", failed)
	}
	return verdict
}

func (r *run) saveLog() error {
	var log bytes.Buffer
	for _, result := range r.results {
		fmt.Fprintf(&log, "=== %s %.1f s %s\n%s", result.action, result.took.Seconds(), result.name, result.output)
	}
	return os.WriteFile(r.logFile(), log.Bytes(), 0o644)
}
