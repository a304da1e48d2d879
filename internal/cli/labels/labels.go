// Package labels reads an operator's labels from a table, whose rows name their items and whose columns name their classes.
package labels

import (
	"bytes"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/logitx/internal/cli/sheet"
	"github.com/lanternway/logitx/internal/wire"
)

// The heading of the column that says which item a row is about: by its number, or by its path in the manifest.
const (
	ItemColumn = "item"
	FileColumn = "file"
)

var otherFileColumns = []string{"path", "filename", "image", "image index"}

func fileColumns() []string { return append([]string{FileColumn}, otherFileColumns...) }

// A Set is the items and classes that a table may speak of.
type Set struct {
	Classes     []string
	SingleLabel bool
	// Files has the path of each item. It is nil if they are known only by their numbers.
	Files []string
	// Numbered is how many items can go by their numbers.
	Numbered uint64
	// Alias, if set, is asked first for the item that a row names.
	Alias func(name string) (item uint64, found bool)
	// OnRow, if set, is given the item of each labelled row, in the order of the file.
	OnRow func(item uint64)

	needsEveryClass bool
	groups          []*groupColumn
}

// Read gives the labels that a table has. It also gives the headings that it has passed over.
func (s Set) Read(file string) (labels wire.AuditChange, ignored []string, err error) {
	keys := fileColumns()
	if s.Numbered > 0 {
		keys = append(keys, ItemColumn)
	}
	t, err := sheet.Open(file, keys...)
	if err != nil {
		return labels, nil, err
	}
	key, find := s.finder(t)
	columns := t.Columns(s.Classes)
	for class, name := range s.Classes {
		if columns[class] == key {
			columns[class] = -1
		}
		if columns[class] < 0 && s.needsEveryClass {
			t.Fault(0, "no column is headed %q; if that class has no labels, give it an empty one", name)
		}
	}
	taken := append(slices.Clone(columns), key)
	for _, g := range s.groups {
		taken = append(taken, g.find(t))
	}
	for column, heading := range t.Headings {
		if !slices.Contains(taken, column) {
			ignored = append(ignored, heading)
		}
	}
	if err := t.Err(); err != nil {
		return labels, nil, err
	}

	byItem := map[uint64][]byte{}
	for _, row := range t.Rows {
		cells := s.labelsOf(t, row, columns)
		if slices.Min(cells) == wire.NotLabelled {
			continue
		}
		item, found := s.aliasOr(find, row, key)
		if !found {
			continue
		}
		if s.OnRow != nil {
			s.OnRow(item)
		}
		for _, g := range s.groups {
			g.read(t, row, item)
		}
		for class, earlier := range byItem[item] {
			if earlier != wire.NotLabelled && cells[class] != wire.NotLabelled && earlier != cells[class] {
				t.Fault(row.Line, "an earlier line gives %.80q another label for %s", row.Cell(key), s.Classes[class])
			}
			cells[class] = min(cells[class], earlier)
		}
		byItem[item] = cells
	}
	if len(byItem) == 0 && t.Err() == nil {
		t.Fault(0, "it has no label under any of the headings %s", strings.Join(s.Classes, ", "))
	}
	for _, g := range s.groups {
		g.check(t)
	}
	labels.Items = slices.Sorted(maps.Keys(byItem))
	for class := range s.Classes {
		for _, item := range labels.Items {
			labels.Labels = append(labels.Labels, byItem[item][class])
		}
	}
	return labels, ignored, t.Err()
}

// labelsOf gives a row's label for each class. In a single-label exchange, one class rules out the others.
func (s Set) labelsOf(t *sheet.Table, row sheet.Row, columns []int) []byte {
	cells := make([]byte, len(columns))
	for class, column := range columns {
		if present, known := t.Label(row, column); !known {
			cells[class] = wire.NotLabelled
		} else if present {
			cells[class] = 1
		}
	}
	if ones := bytes.Count(cells, []byte{1}); s.SingleLabel && ones > 1 {
		t.Fault(row.Line, "the item is of %d classes; in a single-label exchange each is of one", ones)
	} else if s.SingleLabel && ones == 1 {
		return bytes.ReplaceAll(cells, []byte{wire.NotLabelled}, []byte{0})
	}
	return cells
}

// finder gives the column that names the items, and a function that looks up a row's or notes a fault.
func (s Set) finder(t *sheet.Table) (key int, find func(sheet.Row) (uint64, bool)) {
	files, numbers := t.Column(FileColumn, otherFileColumns...), t.Column(ItemColumn)
	if all := s.Numbered; all > 0 && numbers >= 0 && files < 0 {
		if heading := t.Headings[numbers]; heading != ItemColumn && countsRows(t, numbers) {
			t.Fault(0, "the column %q counts the rows; if those are really the items' numbers, which begin with 0, head it %q", heading, ItemColumn)
		}
		return numbers, func(row sheet.Row) (uint64, bool) {
			item, err := strconv.ParseUint(strings.TrimSuffix(row.Cell(numbers), ".0"), 10, 64)
			if err != nil || item >= all {
				t.Fault(row.Line, "%.80q is not the number of an item, from 0 to %d", row.Cell(numbers), all-1)
			}
			return item, err == nil && item < all
		}
	}
	if s.Files == nil {
		t.Fault(0, "it names files, so give the folder of their manifest with --manifest")
	}
	byPath := make(map[string]uint64, len(s.Files))
	for item, name := range s.Files {
		byPath[name] = uint64(item)
	}
	for item, name := range s.Files { // after the exact names, which another's plain form must not displace
		if _, taken := byPath[plainPath(name)]; !taken {
			byPath[plainPath(name)] = uint64(item)
		}
	}
	byBase := map[string][]uint64{}
	for item, name := range s.Files {
		base := path.Base(plainPath(name))
		byBase[base] = append(byBase[base], uint64(item))
	}
	return files, func(row sheet.Row) (uint64, bool) {
		name := t.Text(row, files)
		item, found := byPath[name]
		if !found {
			item, found = byPath[plainPath(name)]
		}
		switch namesakes := byBase[plainPath(name)]; {
		case found:
		case len(namesakes) == 1:
			return namesakes[0], true
		case len(namesakes) > 1:
			t.Fault(row.Line, "%d items are called %.120q, so give its folder too, as in %q", len(namesakes), name, s.Files[namesakes[0]])
		case s.Files != nil:
			t.Fault(row.Line, "the manifest has no item %.120q in this set", name)
		}
		return item, found
	}
}

func countsRows(t *sheet.Table, column int) bool {
	for i, row := range t.Rows {
		if row.Cell(column) != strconv.Itoa(i+1) {
			return false
		}
	}
	return len(t.Rows) > 1
}

// plainPath is the same for the ways in which Windows, macOS and a drawn audit spell one path.
func plainPath(name string) string {
	return path.Clean(norm.NFC.String(strings.ReplaceAll(name, `\`, "/")))
}

// A ValidationTable is what a table says of every file of a set.
type ValidationTable struct {
	// Labels is class-major, with a label or wire.NotLabelled for every class and file.
	Labels []byte
	Groups []wire.Grouping
	// Ignored has the headings that were passed over.
	Ignored []string
}

// ReadAll is Read for a validation set. It also reads the groups of the labelled items from some further columns.
func (s Set) ReadAll(file string, groupBy ...GroupBy) (ValidationTable, error) {
	s.needsEveryClass = true
	for _, by := range groupBy {
		s.groups = append(s.groups, newGroupColumn(by))
	}
	known, ignored, err := s.Read(file)
	if err != nil {
		return ValidationTable{}, err
	}
	all := ValidationTable{Labels: bytes.Repeat([]byte{wire.NotLabelled}, len(s.Classes)*len(s.Files)), Ignored: ignored}
	for class := range s.Classes {
		for i, item := range known.Items {
			all.Labels[class*len(s.Files)+int(item)] = known.Labels[class*len(known.Items)+i]
		}
	}
	for _, g := range s.groups {
		all.Groups = append(all.Groups, g.grouping(len(s.Files)))
	}
	return all, nil
}
