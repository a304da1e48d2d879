package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxShown is more than a network's sites, and keeps a wrong table of millions of items from flooding the terminal.
const maxShown = 1000

type fault struct {
	line int
	what string
}

// Fault notes something that keeps the table from being used. Line 0 stands for the table as a whole.
func (t *Table) Fault(line int, format string, args ...any) {
	t.faults = append(t.faults, fault{line, fmt.Sprintf(format, args...)})
}

// Err lists the faults in the order of their lines. It is nil if there are none. Check it before acting on any row.
func (t *Table) Err() error {
	if len(t.faults) == 0 {
		return nil
	}
	slices.SortStableFunc(t.faults, func(a, b fault) int { return cmp.Compare(a.line, b.line) })
	var text strings.Builder
	fmt.Fprintf(&text, "%s cannot be used, so nothing was changed:", t.path)
	for _, f := range t.faults[:min(len(t.faults), maxShown)] {
		text.WriteString("\n  ")
		if f.line > 0 {
			fmt.Fprintf(&text, "line %d: ", f.line)
		}
		text.WriteString(f.what)
	}
	if more := len(t.faults) - maxShown; more > 0 {
		fmt.Fprintf(&text, "\n  and %d more", more)
	}
	return errors.New(text.String())
}
