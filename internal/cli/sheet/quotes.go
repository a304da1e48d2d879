package sheet

import (
	"regexp"
	"slices"
	"strings"
)

var (
	quotedText = regexp.MustCompile(`"[^"]*"`)
	// numberWithCommas matches "1,024" and "1,5".
	numberWithCommas = regexp.MustCompile(`^\d+(,\d{3})*,\d+(\.\d+)?$`)
)

type placedValue struct {
	column int
	value  string
}

// layout is what a table's rows look like.
type layout struct {
	separator string
	// isSpaced says that a space follows some separator outside the quotes.
	isSpaced bool
	// widths are those of the headings without the empty cells at their end, and with them.
	widths [2]int
	values map[placedValue]int
}

// checkQuotes finds two stray quotes that close each other, and so make one cell of several cells or rows.
// It reads each short row and each row of several lines again, as if it had no quotes.
// The quotes are stray if two of three signs favour that reading: its widths, its values and its separators.
// A remark or an address shows one of them at most. The text begins with the headings.
// python/src/logitx/_agent/quotes.py has the same rule.
func (t *Table) checkQuotes(headings Row, text, separator string) {
	rows := append([]Row{headings}, t.Rows...)
	suspects := slices.DeleteFunc(slices.Clone(rows), func(row Row) bool {
		holdsSeparator := slices.ContainsFunc(row.untrimmed, func(cell string) bool { return strings.Contains(cell, separator) })
		return !row.hasSeveralLines() && (len(row.untrimmed) >= len(headings.untrimmed) || !holdsSeparator)
	})
	if len(suspects) == 0 {
		return
	}
	l := layout{
		separator: separator,
		isSpaced:  strings.Contains(quotedText.ReplaceAllString(text, `"`), separator+" "),
		widths:    [2]int{len(headings.cells), len(headings.untrimmed)},
		values:    map[placedValue]int{},
	}
	for _, row := range rows {
		l.count([][]string{row.cells}, 1)
	}
	for _, row := range suspects {
		switch {
		case !l.hasStrayQuotes(row.untrimmed):
		case row.hasSeveralLines():
			t.Fault(row.Line, `a quote (") is closed only in a later line, which makes one cell of several rows; remove it, or put that cell's text on one line`)
		default:
			t.Fault(row.Line, `two quotes (") seem to join several cells; remove them, or give the row as many cells as the others have`)
		}
	}
}

func (r Row) hasSeveralLines() bool {
	return slices.ContainsFunc(r.untrimmed, func(cell string) bool { return strings.Contains(cell, "\n") })
}

func (l *layout) hasStrayQuotes(cells []string) bool {
	written := [][]string{cells}
	var unquoted [][]string
	for line := range strings.SplitSeq(strings.Join(cells, l.separator), "\n") {
		if trimmed(line) != "" {
			unquoted = append(unquoted, strings.Split(line, l.separator))
		}
	}
	l.count(written, -1)
	defer l.count(written, 1)

	byWidths := slices.ContainsFunc(l.widths[:], func(width int) bool { return fullRows(unquoted, width) > fullRows(written, width) })
	byValues := l.sharedValues(unquoted) > l.sharedValues(written)
	bySeparators := l.widths[0] == 1 || l.separatesCells(cells)
	return byWidths && byValues || bySeparators && (byWidths || byValues)
}

func fullRows(rows [][]string, width int) (full int) {
	for _, cells := range rows {
		if len(cells) >= width {
			full++
		}
	}
	return full
}

func (l *layout) count(rows [][]string, change int) {
	for _, cells := range rows {
		for column, cell := range cells {
			if cell = trimmed(cell); cell != "" {
				l.values[placedValue{column, cell}] += change
			}
		}
	}
}

// sharedValues counts the cells whose value another row would have in the same column, if the table had these rows.
func (l *layout) sharedValues(rows [][]string) (shared int) {
	l.count(rows, 1)
	defer l.count(rows, -1)
	for _, cells := range rows {
		for column, cell := range cells {
			if l.values[placedValue{column, trimmed(cell)}] > 1 {
				shared++
			}
		}
	}
	return shared
}

// separatesCells says whether half of the separators inside the cells, or more, are written as the table's own are.
// Those of a sentence have a space after them.
func (l *layout) separatesCells(cells []string) bool {
	all, ofSentences := 0, 0
	for _, cell := range cells {
		if numberWithCommas.MatchString(cell) {
			continue
		}
		all += strings.Count(cell, l.separator)
		if !l.isSpaced {
			ofSentences += strings.Count(cell, l.separator+" ")
		}
	}
	return all > 0 && 2*ofSentences <= all
}
