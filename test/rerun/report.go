package rerun

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
)

// A Report is what a test binary has said under -test.v and -test.fullpath.
type Report struct {
	Test, Output string
	ExitCode     int
	// Verdicts has PASS, FAIL or SKIP for each test and subtest that has ended.
	Verdicts map[string]string
	messages []message
}

// A message comes from t.Log, t.Error or their like.
type message struct {
	test, file string
	line       int
	text       string
}

var (
	speakerLine = regexp.MustCompile(`^=== (?:RUN|CONT|NAME) +(\S+)`)
	verdictLine = regexp.MustCompile(`^ *--- (PASS|FAIL|SKIP): (\S+) \(`)
	messageLine = regexp.MustCompile(`^    (\S.*?\.(?:go|s)):(\d+): (.*)`)
	logCall     = regexp.MustCompile(`^\s*[\w.]+\.Logf?\(`)
)

// Parse reads the output of a test binary.
func Parse(test, output string, exitCode int) Report {
	const continued = "        "
	r := Report{Test: test, Output: output, ExitCode: exitCode, Verdicts: map[string]string{}}
	var speaker string
	// Each line of a message is printed by itself, so a parallel test may speak between two of them.
	lastMessage := map[string]int{}
	for line := range strings.SplitSeq(output, "\n") {
		if last, spoke := lastMessage[speaker]; spoke && strings.HasPrefix(line, continued) {
			r.messages[last].text += "\n" + line[len(continued):]
		} else if match := speakerLine.FindStringSubmatch(line); match != nil {
			speaker = match[1]
		} else if match := verdictLine.FindStringSubmatch(line); match != nil {
			r.Verdicts[match[2]] = match[1]
			speaker = "" // the verdicts of subtests follow, indented as a message's lines are
		} else if match := messageLine.FindStringSubmatch(line); match != nil {
			number, _ := strconv.Atoi(match[2])
			lastMessage[speaker] = len(r.messages)
			r.messages = append(r.messages, message{test: speaker, file: match[1], line: number, text: match[3]})
		}
	}
	return r
}

// FailuresOf gives all that a test has said, but for what it only logged.
func (r Report) FailuresOf(test string) (failures []string) {
	for _, m := range r.messages {
		if m.test == test && !m.onlyLogged() {
			failures = append(failures, m.text)
		}
	}
	return failures
}

// onlyLogged looks at the source, since t.Log and t.Error print alike. In doubt, as with a helper that logs in the name
// of its caller, a message counts as a failure.
func (m message) onlyLogged() bool {
	source, _ := os.ReadFile(m.file)
	lines := strings.Split(string(source), "\n")
	return m.line >= 1 && m.line <= len(lines) && logCall.MatchString(lines[m.line-1])
}

// FailedBelow says whether a subtest of the test has failed.
func (r Report) FailedBelow(test string) bool {
	for name, verdict := range r.Verdicts {
		if verdict == "FAIL" && strings.HasPrefix(name, test+"/") {
			return true
		}
	}
	return false
}

// Said gives all that the tests have said, in order.
func (r Report) Said() (texts []string) {
	for _, m := range r.messages {
		texts = append(texts, m.text)
	}
	return texts
}

// Breakdown says how the process went wrong, beyond any failures that its tests have reported, or nothing.
func (r Report) Breakdown() string {
	const testsFailed = 1 // a panic or a timeout has another exit code
	verdict := r.Verdicts[r.Test]
	switch {
	case strings.Contains(r.Output, "WARNING: DATA RACE"):
		return "it met a data race"
	case verdict == "":
		return "it did not run to its end"
	case r.ExitCode != 0 && (r.ExitCode != testsFailed || verdict != "FAIL"):
		return fmt.Sprint("its process ended with the code ", r.ExitCode)
	}
	for test, verdict := range r.Verdicts {
		if verdict == "FAIL" && len(r.FailuresOf(test)) == 0 && !r.FailedBelow(test) {
			return test + " failed without saying why"
		}
	}
	return ""
}
