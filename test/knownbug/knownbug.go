// Package knownbug marks a test that shows an open bug, and is therefore expected to fail.
//
// Go's tests cannot take a failure back, so the marked test runs its body in a second process and judges how that ended.
package knownbug

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/test/rerun"
)

// bodyVariable tells a process to run the bodies of marked tests itself. Set it by hand to see the failure.
const bodyVariable = "LOGITX_SHOW_KNOWN_BUGS"

// Expect runs the test in a second process. It fails unless that one fails, and unless every failure that it reports,
// in every subtest, has one of the symptoms in its text.
// It reports whether the caller must return, which it need not in that second process:
//
//	if knownbug.Expect(t, "STALL-14", "no answers") {
//		return
//	}
func Expect(t *testing.T, bug, symptom string, moreSymptoms ...string) bool {
	t.Helper()
	return judge(t, bug, append(moreSymptoms, symptom), false)
}

// ExpectSometimes is Expect for a bug that shows only now and then, so the test may also pass.
func ExpectSometimes(t *testing.T, bug, symptom string, moreSymptoms ...string) bool {
	t.Helper()
	return judge(t, bug, append(moreSymptoms, symptom), true)
}

func judge(t *testing.T, bug string, symptoms []string, mayPass bool) bool {
	t.Helper()
	if os.Getenv(bodyVariable) != "" {
		return false
	}
	r := runBody(t, t.Name())
	if complaint := objection(r, symptoms, mayPass); complaint != "" {
		t.Fatalf("this test shows the open bug %s, but %s\n%s", bug, complaint, r.Output)
	}
	if r.ExitCode != 0 {
		t.Logf("failed as expected, for the open bug %s", bug)
	} else if r.Verdicts[t.Name()] == "SKIP" {
		t.Skip(r.Output) // this machine cannot stage the bug
	}
	for _, text := range r.Said() {
		firstLine, _, _ := strings.Cut(text, "\n")
		t.Logf("%.300s", firstLine)
	}
	return true
}

func runBody(t *testing.T, test string) rerun.Report {
	return rerun.RunNamed(t, test, os.Args[0], bodyVariable+"=1")
}

// objection says what is unexpected about how a marked test's body ended, or nothing.
func objection(r rerun.Report, symptoms []string, mayPass bool) string {
	if breakdown := r.Breakdown(); breakdown != "" {
		return breakdown
	}
	if r.Verdicts[r.Test] == "PASS" && !mayPass {
		return "it passed. If the bug is fixed, remove the mark here and the entry in the known issues"
	}
	for test, verdict := range r.Verdicts {
		if verdict != "FAIL" {
			continue
		}
		for _, failure := range r.FailuresOf(test) {
			if !slices.ContainsFunc(symptoms, func(symptom string) bool { return strings.Contains(failure, symptom) }) {
				return fmt.Sprintf("%s has a failure that says none of %q: %s", test, symptoms, failure)
			}
		}
	}
	return ""
}
