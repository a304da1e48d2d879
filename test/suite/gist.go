package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// summaryBytes bounds the causes that end the output. CI keeps only its last 12 kB, and the table of lanes takes two.
	summaryBytes = 8000
	// leastGistBytes is about the least that says anything of a cause. Failures for which that is not left are only counted.
	leastGistBytes = 400
	lineBytes      = 300
	// followingLines is how many more lines are kept of a message that has several, and crashFrames how many of a crash's stacks.
	followingLines = 4
	crashFrames    = 6
	// loggedLines is how many are kept of the last that a test has only logged.
	loggedLines = 8
)

var (
	goMessage  = regexp.MustCompile(`^ {4}(\S+\.go):(\d+): `)
	goCrash    = regexp.MustCompile(`^(panic: |fatal error: |WARNING: DATA RACE|SIG[A-Z]+: )`)
	ownFrame   = regexp.MustCompile(`^\s+/\S*/((?:cmd|internal|test)/\S+\.go:\d+)`)
	nodeLog    = regexp.MustCompile(`^\s*(\{"time":|time=)`)
	pytestLine = regexp.MustCompile(`^(_+ \S.* _+$|E |\S+\.py:\d+:)`)
)

// goGist says why a test failed: the names and the messages of those of its subtests that did not pass, and any crash.
// What they only logged comes last, so it is the first to be cut.
func (p goPackage) goGist(test string, events []event) []string {
	var names []string
	said, ended := map[string]string{}, map[string]bool{}
	for _, e := range events {
		if top, _, _ := strings.Cut(e.Test, "/"); top != test {
			continue
		}
		if _, known := said[e.Test]; !known {
			names = append(names, e.Test)
		}
		said[e.Test] += e.Output
		ended[e.Test] = ended[e.Test] || e.Action == "pass" || e.Action == "skip"
	}
	var gist, logged []string
	for _, name := range names {
		if ended[name] {
			continue
		}
		if name != test {
			gist = append(gist, "subtest "+strings.TrimPrefix(name, test+"/"))
		}
		failures, logs := p.messages(said[name])
		gist, logged = append(gist, failures...), append(logged, logs...)
	}
	return append(gist, logged[max(0, len(logged)-loggedLines):]...)
}

// messages has the beginning of each message in a test's output, without the lines of nodes' logs.
func (p goPackage) messages(output string) (failures, logs []string) {
	into, linesLeft, framesLeft := &failures, 0, 0
	for line := range strings.Lines(output) {
		text := strings.TrimSpace(line)
		message, frame := goMessage.FindStringSubmatch(line), ownFrame.FindStringSubmatch(line)
		switch {
		case message != nil:
			into, linesLeft = &failures, followingLines
			if p.onlyLogs(message[1], message[2]) {
				into, linesLeft = &logs, 0
			}
			*into = append(*into, text)
		case goCrash.MatchString(line):
			failures, linesLeft, framesLeft = append(failures, text), 0, crashFrames
		case frame != nil && framesLeft > 0 && !strings.Contains(line, "/go/src/"):
			failures = append(failures, "  "+frame[1])
			framesLeft--
		case linesLeft > 0 && strings.HasPrefix(line, " ") && text != "" && !nodeLog.MatchString(line):
			*into = append(*into, "  "+text)
			linesLeft--
		}
	}
	return failures, logs
}

// onlyLogs looks at the source, since go test prints what is logged just as it prints a failure.
func (p goPackage) onlyLogs(file, line string) bool {
	source, _ := os.ReadFile(filepath.Join(p.dir, file)) // one of another package counts as a failure
	lines := strings.Split(string(source), "\n")
	number, _ := strconv.Atoi(line)
	return 0 < number && number <= len(lines) && strings.Contains(lines[number-1], ".Log")
}

// targetGists has pytest's explanation of each test that failed. For any other program it has the end of the output.
func targetGists(output string) (gists [][]string) {
	for line := range strings.Lines(output) {
		line = strings.TrimRight(line, " \n")
		if !pytestLine.MatchString(line) || strings.HasPrefix(line, "_ _") {
			continue
		}
		if line[0] == '_' {
			gists = append(gists, []string{strings.Trim(line, "_ ")})
		} else if last := len(gists) - 1; last >= 0 && line != "E" && !strings.Contains(line, " INFO ") {
			gists[last] = append(gists[last], line)
		}
	}
	if gists == nil {
		return [][]string{lastLines(output)}
	}
	return gists
}

func lastLines(output string) []string {
	const kept = 20
	lines := strings.Split(strings.TrimSpace(output), "\n")
	return lines[max(0, len(lines)-kept):]
}

// causes puts the gists within summaryBytes. Each has an equal share, and the long ones get what the short ones leave.
func causes(gists [][]string) string {
	var more string
	if most := summaryBytes / leastGistBytes; len(gists) > most {
		more = fmt.Sprintf("\nThe lanes' logs have %d more.\n", len(gists)-most)
		gists = gists[:most]
	}
	texts, shortestFirst := make([]string, len(gists)), make([]*string, len(gists))
	for i, gist := range gists {
		for j, line := range gist {
			indent := "    "
			if j == 0 {
				indent = "\n"
			}
			texts[i] += indent + cut(line, lineBytes) + "\n"
		}
		shortestFirst[i] = &texts[i]
	}
	slices.SortFunc(shortestFirst, func(a, b *string) int { return cmp.Compare(len(*a), len(*b)) })
	left := summaryBytes - len(more)
	for i, text := range shortestFirst {
		*text = cut(strings.TrimSuffix(*text, "\n"), left/(len(texts)-i)-1) + "\n"
		left -= len(*text)
	}
	return strings.Join(texts, "") + more
}

func cut(text string, bytes int) string {
	const mark = " [cut]"
	if len(text) <= bytes {
		return text
	}
	return strings.ToValidUTF8(text[:bytes-len(mark)], "") + mark
}
