// Package rerun runs the calling test again in a second process, and reads what it says there.
package rerun

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Run runs t's test in a test binary of the same package, with more variables in its environment.
func Run(t *testing.T, binary string, env ...string) Report {
	t.Helper()
	return RunNamed(t, t.Name(), binary, env...)
}

// RunNamed is Run for any test. The process gets the flags that the package has declared for itself.
func RunNamed(t *testing.T, test, binary string, env ...string) Report {
	t.Helper()
	names := strings.Split(test, "/")
	for i, name := range names {
		names[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.v", "-test.fullpath", "-test.run=" + strings.Join(names, "/")}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" || f.Name == "test.timeout" {
			args = append(args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	cmd := exec.CommandContext(t.Context(), binary, args...)
	cmd.Env = append(os.Environ(), env...)
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	if !cmd.ProcessState.Success() {
		output = fmt.Appendln(output, cmd.ProcessState) // which names the signal, if one has ended it
	}
	return Parse(test, string(output), cmd.ProcessState.ExitCode())
}

// Relay gives t the messages and the verdict of the second process. Each failure stays one of its own.
func (r Report) Relay(t *testing.T) {
	if breakdown := r.Breakdown(); breakdown != "" {
		t.Fatalf("%s:\n%s", breakdown, r.Output)
	}
	for _, m := range r.messages {
		text := fmt.Sprintf("%s:%d: %s", filepath.Base(m.file), m.line, m.text)
		if r.ExitCode == 0 || m.onlyLogged() {
			t.Log(text)
		} else {
			t.Error(text)
		}
	}
	if r.Verdicts[r.Test] == "SKIP" {
		t.SkipNow()
	}
}
