package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"time"
)

const module = "github.com/lanternway/logitx/"

// A goPackage is some of the tests of one package.
type goPackage struct {
	// dir is relative to the module's root.
	dir   string
	tests []string
}

// event is a line from go test -json.
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
	Time                          time.Time
}

// parseEvents takes any line that is no event, such as a complaint of the go command, for output of the package.
func parseEvents(output []byte) (events []event) {
	for line := range bytes.Lines(output) {
		var e event
		if json.Unmarshal(line, &e) != nil {
			e = event{Output: string(line)}
		}
		events = append(events, e)
	}
	return events
}

var testName = regexp.MustCompile(`^(Test|Fuzz|Example)\S*\n$`)

// listTests asks the test binaries themselves what they hold.
func listTests() ([]goPackage, error) {
	output, err := exec.Command("go", "test", "-json", "-race", "-list", ".", "./...").CombinedOutput()
	var packages []goPackage
	var text strings.Builder
	tests := map[string][]string{}
	for _, e := range parseEvents(output) {
		switch {
		case testName.MatchString(e.Output):
			tests[e.Package] = append(tests[e.Package], strings.TrimSpace(e.Output))
		case e.Action == "pass":
			packages = append(packages, goPackage{strings.TrimPrefix(e.Package, module), tests[e.Package]})
		default:
			text.WriteString(e.Output)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("listing the tests: %w\n%s", err, &text)
	}
	return packages, nil
}

// command runs just these tests.
func (p goPackage) command(flags []string) *exec.Cmd {
	exactly := "^(" + strings.Join(p.tests, "|") + ")$"
	return exec.Command("go", append([]string{"test", "./" + p.dir, "-json", "-count=1", "-run", exactly}, flags...)...)
}

// A result is how one test ended, with its subtests.
type result struct {
	name string
	// action is "pass", "skip" or "fail".
	action string
	took   time.Duration
	output string
	// gists say in a few lines why it failed, one for each cause. A test that a crash kept from starting has none.
	gists [][]string
	// began and ended are zero if they are not known. A parallel test waits for a part of that time.
	began, ended time.Time
}

// results has an entry for each of the tests, and fails those that gave no verdict. It has one more for the package,
// if that failed by itself or the tests left something unsaid.
func (p goPackage) results(events []event, exit error) (results []result) {
	said := map[string][]string{}
	verdicts := map[string]event{}
	began := map[string]time.Time{}
	for _, e := range events {
		test, _, _ := strings.Cut(e.Test, "/")
		if !strings.HasPrefix(e.Output, "=== ") {
			said[test] = append(said[test], e.Output)
		}
		if e.Action == "run" {
			began[e.Test] = e.Time
		}
		if e.Action == "pass" || e.Action == "skip" || e.Action == "fail" {
			verdicts[e.Test] = e
		}
	}
	explained := false
	var missing error
	for _, test := range p.tests {
		r := result{name: p.dir + " " + test, output: strings.Join(said[test], "")}
		if verdict, ended := verdicts[test]; ended {
			r.action = verdict.Action
			r.began, r.ended = began[test], verdict.Time
			r.took = time.Duration(verdict.Elapsed * float64(time.Second))
			explained = explained || r.action == "fail"
		} else {
			r.action = "fail"
			r.output += "it gave no verdict\n"
			missing = errors.New("some of its tests gave no verdict")
		}
		if r.action == "fail" && !began[test].IsZero() {
			r.gists = [][]string{p.goGist(test, events)}
		}
		results = append(results, r)
	}
	if missing != nil || exit != nil && !explained {
		output := fmt.Sprintln(strings.Join(said[""], ""), errors.Join(missing, exit))
		crash, _ := p.messages(output)
		results = append(results, result{name: p.dir, action: "fail", output: output, gists: [][]string{append(crash, lastLines(output)...)}})
	}
	return results
}
