package audit

import (
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/logitx/internal/cli/labels"
	"github.com/lanternway/logitx/internal/wire"
)

// A Table is one that has been filled in.
type Table struct {
	// Request has its labels. It has no check rows if none is labelled.
	Request wire.AuditRequest
	// Ignored has the headings that were passed over.
	Ignored []string
	// HasReplacedRows says that it labels check rows of another validation set, which were passed over.
	HasReplacedRows bool
	// UntestedRows is the longest run of rows with no check row, if the order of a draw cannot explain it, and otherwise 0.
	UntestedRows int

	reference Reference
	// byNeutralName is nil until a row has such a name. copyNames has the names of those rows.
	byNeutralName map[string]Row
	copyNames     map[Row]string
}

// ReadTable joins the rows by their names, so their order does not matter.
func (r Reference) ReadTable(file string) (*Table, error) {
	t := &Table{reference: r, copyNames: map[Row]string{}}
	set := labels.Set{Classes: r.Classes, SingleLabel: r.SingleLabel, Files: r.allFiles(), Numbered: uint64(r.firstCheckRow())}
	set.Alias = func(name string) (uint64, bool) {
		row, found := t.rowOf(name, set.Files)
		return uint64(row), found
	}
	var isCheckRow []bool
	set.OnRow = func(row uint64) { isCheckRow = append(isCheckRow, Row(row) >= r.firstCheckRow()) }
	all, ignored, err := set.Read(file)
	if err != nil {
		return nil, err
	}
	t.Ignored = ignored
	t.UntestedRows = unlikelyRun(isCheckRow)
	t.HasReplacedRows = Row(slices.Max(all.Items)) >= r.firstReplacedRow()
	t.Request.Items, t.Request.Labels = between(all, 0, r.firstCheckRow())
	if items, labels := between(all, r.firstCheckRow(), r.firstReplacedRow()); len(items) > 0 {
		t.Request.CheckRows = &wire.CheckRows{ValidationSet: r.ValidationSet, Items: items, Labels: labels}
	}
	if len(t.Request.Items) == 0 {
		return nil, fmt.Errorf("%s labels only validation items, and no item of the reference set\nNext: label more of its rows", file)
	}
	return t, nil
}

// unlikelyRun gives the longest run of other rows, if fewer than one draw in 10,000 would have so long a run.
func unlikelyRun(isCheckRow []bool) int {
	var checks, run, longest int
	for _, isCheck := range isCheckRow {
		run++
		if isCheck {
			checks++
			run = 0
		}
		longest = max(longest, run)
	}
	others := 1 - float64(checks)/float64(len(isCheckRow))
	if float64(checks+1)*math.Pow(others, float64(longest)) > 1e-4 || longest == 0 {
		return 0
	}
	return longest
}

// allFiles has the name of each Row, or is nil without a manifest.
func (r Reference) allFiles() []string {
	if r.Files == nil {
		return nil
	}
	files := slices.Clone(r.Files)
	for row := r.firstCheckRow(); row < r.firstReplacedRow(); row++ {
		files = append(files, r.name(row))
	}
	return append(files, r.ReplacedFiles...)
}

// rowOf knows the names that only a draw gives.
func (t *Table) rowOf(name string, files []string) (row Row, found bool) {
	r := t.reference
	if match := numberedCheckRow.FindStringSubmatch(name); match != nil {
		item, err := strconv.ParseUint(match[2], 10, 32)
		if match[1] != r.ValidationSet { // a row of its own, or two such rows would seem to contradict each other
			row = r.firstReplacedRow() + Row(len(r.ReplacedFiles)) + Row(item)
			return row, err == nil
		}
		return r.firstCheckRow() + Row(item), err == nil && item < uint64(r.ValidationItems)
	}

	neutral := neutralNames.FindString(path.Base(strings.ToLower(strings.ReplaceAll(name, `\`, "/"))))
	if neutral == "" {
		return 0, false
	}
	if t.byNeutralName == nil {
		t.byNeutralName = make(map[string]Row, len(files))
		for row, file := range files {
			t.byNeutralName[neutralName(file)] = Row(row)
		}
	}
	if row, found = t.byNeutralName[neutral]; found {
		t.copyNames[row] = name
	}
	return row, found
}

// between gives the rows of a range, numbered from its start, and their labels.
func between(all wire.AuditChange, first, end Row) (items []uint64, labels []byte) {
	from, _ := slices.BinarySearch(all.Items, uint64(first))
	to, _ := slices.BinarySearch(all.Items, uint64(end))
	for _, item := range all.Items[from:to] {
		items = append(items, item-uint64(first))
	}
	for column := range slices.Chunk(all.Labels, len(all.Items)) {
		labels = append(labels, column[from:to]...)
	}
	return items, labels
}

// Taken gives the classes that the table labels, less some that were left out.
func (t *Table) Taken(leftOut []wire.LeftOutColumn) (classes []string) {
	for class, column := range slices.Collect(slices.Chunk(t.Request.Labels, len(t.Request.Items))) {
		name := t.reference.Classes[class]
		if slices.Min(column) != wire.NotLabelled && !slices.ContainsFunc(leftOut, func(c wire.LeftOutColumn) bool { return c.Class == name }) {
			classes = append(classes, name)
		}
	}
	return classes
}
