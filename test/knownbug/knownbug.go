// Package knownbug marks a test that shows an open bug, and is therefore expected to fail.
//
// Go's tests cannot take a failure back, so the marked test runs its body in a second process and judges how that ended.
package knownbug

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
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
	if complaint := r.objection(symptoms, mayPass); complaint != "" {
		t.Fatalf("this test shows the open bug %s, but %s\n%s", bug, complaint, r.output)
	}
	if r.exitCode != 0 {
		t.Logf("failed as expected, for the open bug %s", bug)
	} else if r.verdicts[t.Name()] == "SKIP" {
		t.Skip(r.output) // this machine cannot stage the bug
	}
	for _, m := range r.messages {
		firstLine, _, _ := strings.Cut(m.text, "\n")
		t.Logf("%.300s", firstLine)
	}
	return true
}

func runBody(t *testing.T, test string) report {
	names := strings.Split(test, "/")
	for i, name := range names {
		names[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	body := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.fullpath", "-test.run="+strings.Join(names, "/"),
		fmt.Sprint("-test.short=", testing.Short()), fmt.Sprint("-test.timeout=", flag.Lookup("test.timeout").Value))
	body.Env = append(os.Environ(), bodyVariable+"=1")
	output, err := body.CombinedOutput()
	if body.ProcessState == nil {
		t.Fatal(err)
	}
	return parse(test, string(output), body.ProcessState.ExitCode())
}

// objection says what is unexpected about how a marked test's body ended, or nothing.
func (r report) objection(symptoms []string, mayPass bool) string {
	const testsFailed = 1 // a panic or a timeout has another exit code
	verdict := r.verdicts[r.test]
	switch {
	case strings.Contains(r.output, "WARNING: DATA RACE"):
		return "it met a data race"
	case verdict == "":
		return "it did not run to its end"
	case r.exitCode != 0 && (r.exitCode != testsFailed || verdict != "FAIL"):
		return fmt.Sprint("its process ended with the code ", r.exitCode)
	case verdict == "PASS" && !mayPass:
		return "it passed. If the bug is fixed, remove the mark here and the entry in the known issues"
	}
	for test, verdict := range r.verdicts {
		if verdict != "FAIL" {
			continue
		}
		failures := r.failuresOf(test)
		if len(failures) == 0 && !r.failedBelow(test) {
			return test + " failed without saying why"
		}
		for _, failure := range failures {
			if !slices.ContainsFunc(symptoms, func(symptom string) bool { return strings.Contains(failure, symptom) }) {
				return fmt.Sprintf("%s has a failure that says none of %q: %s", test, symptoms, failure)
			}
		}
	}
	return ""
}
