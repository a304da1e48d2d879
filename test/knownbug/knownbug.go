// Package knownbug marks a test that shows an open bug, and is therefore expected to fail.
//
// Go's tests cannot take a failure back, so the marked test runs its body in a second process and judges how that ended.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// bodyVariable tells a process to run the bodies of marked tests itself. Set it by hand to see the failure.
const bodyVariable = "LOGITX_SHOW_KNOWN_BUGS"

// Expect runs the test in a second process, and fails unless that one fails with symptom in its output.
// It reports whether the caller must return, which it need not in that second process:
//
//	if knownbug.Expect(t, "OUT-3", "gave no receipt") {
//		return
//	}
func Expect(t *testing.T, bug, symptom string) bool {
	t.Helper()
	return judge(t, bug, symptom, false)
}

// ExpectSometimes is Expect for a bug that shows only now and then, so the test may also pass.
func ExpectSometimes(t *testing.T, bug, symptom string) bool {
	t.Helper()
	return judge(t, bug, symptom, true)
}

func judge(t testing.TB, bug, symptom string, mayPass bool) bool {
	t.Helper()
	if os.Getenv(bodyVariable) != "" {
		return false
	}
	names := strings.Split(t.Name(), "/")
	for i, name := range names {
		names[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	body := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", "-test.run="+strings.Join(names, "/"))
	body.Env = append(os.Environ(), bodyVariable+"=1")
	output, err := body.CombinedOutput()
	if complaint := objection(string(output), err != nil, symptom, mayPass); complaint != "" {
		t.Fatalf("this test shows the open bug %s, but %s:\n%s", bug, complaint, output)
	}
	if err != nil {
		t.Logf("failed as expected, for the open bug %s", bug)
	}
	return true
}

// objection says what is unexpected about how a marked test's body ended, or nothing.
func objection(output string, failed bool, symptom string, mayPass bool) string {
	switch {
	case strings.Contains(output, "WARNING: DATA RACE"):
		return "it met a data race"
	case !failed && !strings.Contains(output, "--- PASS") && !strings.Contains(output, "--- SKIP"):
		return "it did not run"
	case failed && !strings.Contains(output, symptom):
		return "it failed without saying \"" + symptom + "\""
	case !failed && !mayPass && strings.Contains(output, "--- PASS"):
		return "it passed. If the bug is fixed, remove the mark here and the entry in the README's known issues"
	}
	// What is left is the expected failure, or a test that skipped itself on a machine that cannot stage the bug.
	return ""
}
