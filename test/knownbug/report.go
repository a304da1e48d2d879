package knownbug

import (
	"os"
	"regexp"
	"strconv"
	"strings"
)

// A report is what a test binary has said under -test.v and -test.fullpath.
type report struct {
	test, output string
	exitCode     int
	// verdicts has PASS, FAIL or SKIP for each test and subtest that has ended.
	verdicts map[string]string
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

func parse(test, output string, exitCode int) report {
	const continued = "        "
	r := report{test: test, output: output, exitCode: exitCode, verdicts: map[string]string{}}
	var speaker string
	// Each line of a message is printed by itself, so a parallel test may speak between two of them.
	lastMessage := map[string]int{}
	for line := range strings.SplitSeq(output, "\n") {
		if last, spoke := lastMessage[speaker]; spoke && strings.HasPrefix(line, continued) {
			r.messages[last].text += "\n" + line[len(continued):]
		} else if match := speakerLine.FindStringSubmatch(line); match != nil {
			speaker = match[1]
		} else if match := verdictLine.FindStringSubmatch(line); match != nil {
			r.verdicts[match[2]] = match[1]
			speaker = "" // the verdicts of subtests follow, indented as a message's lines are
		} else if match := messageLine.FindStringSubmatch(line); match != nil {
			number, _ := strconv.Atoi(match[2])
			lastMessage[speaker] = len(r.messages)
			r.messages = append(r.messages, message{test: speaker, file: match[1], line: number, text: match[3]})
		}
	}
	return r
}

// failuresOf gives all that a test has said, but for what it only logged.
func (r report) failuresOf(test string) (failures []string) {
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

// failedBelow says whether a subtest of the test has failed.
func (r report) failedBelow(test string) bool {
	for name, verdict := range r.verdicts {
		if verdict == "FAIL" && strings.HasPrefix(name, test+"/") {
			return true
		}
	}
	return false
}
