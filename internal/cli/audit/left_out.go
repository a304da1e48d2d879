package audit

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// mostRowsNamed is for each column and each kind of disagreement. It is more than a class's usual number of known cases.
const mostRowsNamed = 12

// CheckTestable refuses a table that has no check rows, unless the operator has vouched for it.
func (t *Table) CheckTestable(file string) error {
	if t.Request.CheckRows != nil || t.Request.Unchecked {
		return nil
	}
	why := "has no labelled check rows"
	if t.HasReplacedRows {
		why = "has its check rows from another validation set than the exchange's, " + t.reference.ValidationSet
	}
	return fmt.Errorf("%s %s, so nothing shows that its labels belong to their items and classes; wrong labels would mute sound sites\n"+
		"Next: label all rows of a table from \"logitx exchange audit draw\", which mixes check rows in; "+
		"or, if you have made sure of this table, repeat the command with --unchecked", file, why)
}

// Explain says why some columns were left out, and what to do. It is nil if there are none.
func (t *Table) Explain(leftOut []wire.LeftOutColumn) error {
	if len(leftOut) == 0 {
		return nil
	}
	var b strings.Builder
	b.WriteString("these columns have not passed their check rows, and were left out:\n")
	var classes []string
	faults := map[wire.ColumnFault]bool{}
	for _, c := range leftOut {
		classes = append(classes, c.Class)
		faults[c.Reason] = true
		fmt.Fprintf(&b, "  %s: %s\n", c.Class, whyLeftOut(c))
		t.nameRows(&b, "0 in the table, 1 in the validation set", c.Missed)
		t.nameRows(&b, "1 in the table, 0 in the validation set", c.Added)
	}
	b.WriteString("Next: ")
	if faults[wire.ColumnDisagrees] {
		b.WriteString("look for shifted rows, swapped columns, or 0 and 1 the wrong way round, and correct the whole column, never those rows alone; " +
			"if the table is right there, the validation set is wrong. ")
	}
	if faults[wire.ColumnUntestable] {
		b.WriteString("A column with too few known cases may pass once more rows are labelled, if you load them all in one file. ")
	}
	fmt.Fprintf(&b, "If you have made sure of a column, name it when you repeat the command: --confirm-class %s", asFlagValue(classes))
	return errors.New(b.String())
}

func whyLeftOut(c wire.LeftOutColumn) string {
	marked := fmt.Sprintf("it marks %d of the %d known cases", c.KnownCases-len(c.Missed), c.KnownCases)
	switch {
	case c.Reason == wire.ColumnAmongFailures:
		return marked + ", which may be luck, since most columns fail"
	case c.Reason == wire.ColumnUntestable && c.KnownCases == 0:
		return "no check row that it labels is a known case, so it cannot be tested"
	case c.Reason == wire.ColumnUntestable:
		return marked + ", and those are too few to test it"
	case c.Resembles != "":
		return marked + ", and looks like the column of " + c.Resembles
	}
	return marked + ", and fits the check rows no better than luck"
}

// nameRows gives check rows the names that they have in the table.
func (t *Table) nameRows(b *strings.Builder, heading string, items []uint64) {
	var names []string
	for _, item := range items[:min(len(items), mostRowsNamed)] {
		row := t.reference.firstCheckRow() + Row(item)
		name, isCopy := t.copyNames[row]
		if !isCopy {
			name = t.reference.name(row)
		}
		names = append(names, strconv.Quote(name))
	}
	if more := len(items) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	if len(names) > 0 {
		fmt.Fprintf(b, "    %s: %s\n", heading, strings.Join(names, ", "))
	}
}

var plainWord = regexp.MustCompile(`^\w[\w.,-]*$`)

// asFlagValue gives a list of names that can be pasted into a shell.
func asFlagValue(names []string) string {
	var b strings.Builder
	list := csv.NewWriter(&b)
	_ = list.WriteAll([][]string{names}) // a Builder cannot fail
	value := strings.TrimSuffix(b.String(), "\n")
	if plainWord.MatchString(value) {
		return value
	}
	return "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
}
