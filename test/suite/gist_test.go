package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func checkSummary(t *testing.T, summary string, wanted, unwanted []string) {
	t.Helper()
	for _, text := range wanted {
		if !strings.Contains(summary, text) {
			t.Errorf("%q is missing from:\n%s", text, summary)
		}
	}
	for _, text := range unwanted {
		if strings.Contains(summary, text) {
			t.Errorf("%q is in:\n%s", text, summary)
		}
	}
	if len(summary) > summaryBytes {
		t.Errorf("the summary has %d bytes", len(summary))
	}
}

func TestTheSummaryHasEachFailingSubtestAndItsAssertionHoweverMuchIsLogged(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles a package")
	}
	p := goPackage{"testdata/failing", []string{"TestManySubtests", "TestACrash", "TestNeverReached"}}
	output, err := p.command(nil).Output()
	if _, failed := err.(*exec.ExitError); !failed {
		t.Fatalf("the failing tests gave %v", err)
	}
	r := run{lane: &lane{name: "some"}, results: p.results(parseEvents(output), err)}
	checkSummary(t, causes(r.gists()),
		[]string{"TestManySubtests", "subtest flood_17", "the node took 401 MB", "and its second line", "panic: broken", "failing_test.go:", "gave no verdict"},
		[]string{"flood_16", `{"time"`, "TestNeverReached"})
}

func TestTheSummaryHasPytestsExplanationOfEachFailure(t *testing.T) {
	gists := targetGists(`....F.F [100%]
=================================== FAILURES ===================================
__________________ test_one ___________________
    def test_one():
>       helper()
tests/test_agent.py:423: 
_ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ 
E       AssertionError: it printed
E         2027-01-10 04:04:34 INFO x: learning
E         2027-01-10 04:04:35 ERROR x: 19 of the 40 items cannot be used
lab/agents.py:22: AssertionError
_ test_two[with a long name] _
E       assert 1 == 2
`)
	if len(gists) != 2 {
		t.Fatalf("got %q", gists)
	}
	checkSummary(t, causes(gists),
		[]string{"test_one", "tests/test_agent.py:423", "19 of the 40 items", "test_two[with a long name]", "assert 1 == 2"}, []string{"learning", "def "})
	checkSummary(t, causes(targetGists("go vet ./...\nx.go:3:2: unreachable code\n")), []string{"unreachable code"}, nil)
}

func TestOneLongFailureCrowdsNoOtherOutOfTheSummary(t *testing.T) {
	for _, failures := range []int{1, 5, 20, 500} {
		var gists [][]string
		var wanted []string
		for i := range failures {
			cause := fmt.Sprintf("cause %d.", i)
			gists = append(gists, append([]string{"FAIL", cause}, strings.Fields(strings.Repeat(strings.Repeat("é", 900)+" ", 50))...))
			wanted = append(wanted, cause)
		}
		checkSummary(t, causes(gists), wanted[:min(failures, 20)], nil)
	}
}
