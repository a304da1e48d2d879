package sheet

import (
	"slices"
	"strings"
)

type placedValue struct {
	column int
	value  string
}

// checkQuotes finds two stray quotes that close each other, and so make one cell of the rows between them.
// A remark may have several lines too, but those do not look like the table's rows.
// python/src/logitx/_agent/sheet.py has the same rule.
func (t *Table) checkQuotes(long []Row, separator string) {
	if len(long) == 0 {
		return
	}
	isElsewhere := map[placedValue]bool{}
	for _, row := range long {
		for _, inner := range row.innerValues(separator) {
			isElsewhere[inner] = false
		}
	}
	for _, row := range t.Rows {
		for column, cell := range row.cells {
			if _, isSought := isElsewhere[placedValue{column, cell}]; isSought {
				isElsewhere[placedValue{column, cell}] = true
			}
		}
	}
	for _, row := range long {
		hasRowsValue := slices.ContainsFunc(row.innerValues(separator), func(inner placedValue) bool { return isElsewhere[inner] })
		if hasRowsValue || row.linesAsWideAs(len(t.Headings), separator) > 1 {
			t.Fault(row.Line, `a quote (") is closed only in a later line, which makes one cell of several rows; remove it, or put that cell's text on one line`)
		}
	}
}

// innerValues gives what the later lines of each cell would have in each column, if they were rows.
func (r Row) innerValues(separator string) (values []placedValue) {
	for _, cell := range r.untrimmed {
		for _, line := range strings.Split(cell, "\n")[1:] {
			parts := strings.Split(line, separator)
			for column, part := range parts {
				if part = trimmed(part); part != "" && len(parts) > 1 {
					values = append(values, placedValue{column, part})
				}
			}
		}
	}
	return values
}

func (r Row) linesAsWideAs(columns int, separator string) (lines int) {
	for line := range strings.SplitSeq(strings.Join(r.untrimmed, separator), "\n") {
		if trimmed(line) != "" && strings.Count(line, separator) >= columns-1 {
			lines++
		}
	}
	return lines
}

// checkQuotesInOneRow finds two stray quotes that join cells, and so move the later ones to other columns.
// Such a row is too short by just the separators inside its cells. That proves nothing if other rows are short too.
func (t *Table) checkQuotesInOneRow(width int, separator string) {
	var joined []int
	for _, row := range t.Rows {
		if row.width >= width {
			continue
		}
		if row.width+strings.Count(strings.Join(row.cells, ""), separator) != width {
			return
		}
		joined = append(joined, row.Line)
	}
	for _, line := range joined {
		t.Fault(line, `two quotes (") seem to join several cells; remove them, or give the row as many cells as the others have`)
	}
}
