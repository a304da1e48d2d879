package audit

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

// ReadTable reads the labels that a table has. It also gives the headings that it has passed over.
func (r Reference) ReadTable(file string) (labels wire.AuditChange, ignored []string, err error) {
	t, err := sheet.Open(file, fileColumn, itemColumn)
	if err != nil {
		return labels, nil, err
	}
	key, find := r.finder(t)
	columns := make([]int, len(r.Classes))
	for class, name := range r.Classes {
		columns[class] = t.Column(asText(name, "'"), name)
		if columns[class] == key {
			columns[class] = -1
		}
	}
	for column, heading := range t.Headings {
		if column != key && !slices.Contains(columns, column) {
			ignored = append(ignored, heading)
		}
	}
	if err := t.Err(); err != nil {
		return labels, nil, err
	}

	byItem := map[uint64][]byte{}
	for _, row := range t.Rows {
		cells := r.labelsOf(t, row, columns)
		if slices.Min(cells) == wire.NotLabelled {
			continue
		}
		item, found := find(row)
		if !found {
			continue
		}
		for class, earlier := range byItem[item] {
			if earlier != wire.NotLabelled && cells[class] != wire.NotLabelled && earlier != cells[class] {
				t.Fault(row.Line, "an earlier line gives %.80q another label for %s", row.Cell(key), r.Classes[class])
			}
			cells[class] = min(cells[class], earlier)
		}
		byItem[item] = cells
	}
	if len(byItem) == 0 && t.Err() == nil {
		t.Fault(0, "it has no label under any of the headings %s", strings.Join(r.Classes, ", "))
	}
	labels.Items = slices.Sorted(maps.Keys(byItem))
	for class := range r.Classes {
		for _, item := range labels.Items {
			labels.Labels = append(labels.Labels, byItem[item][class])
		}
	}
	return labels, ignored, t.Err()
}

// labelsOf gives a row's label for each class. In a single-label exchange, one class rules out the others.
func (r Reference) labelsOf(t *sheet.Table, row sheet.Row, columns []int) []byte {
	cells := make([]byte, len(columns))
	for class, column := range columns {
		if present, known := t.Label(row, column); !known {
			cells[class] = wire.NotLabelled
		} else if present {
			cells[class] = 1
		}
	}
	if ones := bytes.Count(cells, []byte{1}); r.SingleLabel && ones > 1 {
		t.Fault(row.Line, "the item is of %d classes; in a single-label exchange each is of one", ones)
	} else if r.SingleLabel && ones == 1 {
		return bytes.ReplaceAll(cells, []byte{wire.NotLabelled}, []byte{0})
	}
	return cells
}

// finder gives the column that names the items, and a function that looks up a row's or notes a fault.
func (r Reference) finder(t *sheet.Table) (key int, find func(sheet.Row) (uint64, bool)) {
	files, numbers := t.Column(fileColumn), t.Column(itemColumn)
	if numbers >= 0 && (files < 0 || r.Files == nil) {
		all := uint64(r.Shards) * uint64(r.ItemsPerShard)
		return numbers, func(row sheet.Row) (uint64, bool) {
			item, err := strconv.ParseUint(strings.TrimSuffix(row.Cell(numbers), ".0"), 10, 64)
			if err != nil || item >= all {
				t.Fault(row.Line, "%.80q is not the number of an item, from 0 to %d", row.Cell(numbers), all-1)
			}
			return item, err == nil && item < all
		}
	}
	if r.Files == nil {
		t.Fault(0, "it names files, so give the folder of their manifest with --manifest")
	}
	byPath := make(map[string]uint64, len(r.Files))
	for item, name := range r.Files {
		byPath[name] = uint64(item)
	}
	for item, name := range r.Files { // after the exact names, which another's plain form must not displace
		if _, taken := byPath[plainPath(name)]; !taken {
			byPath[plainPath(name)] = uint64(item)
		}
	}
	return files, func(row sheet.Row) (uint64, bool) {
		name := t.Text(row, files)
		item, found := byPath[name]
		if !found {
			item, found = byPath[plainPath(name)]
		}
		if !found {
			t.Fault(row.Line, "the manifest has no item %.120q", name)
		}
		return item, found
	}
}

// plainPath is the same for the ways in which Windows, macOS and WriteTable spell one path.
func plainPath(name string) string {
	return path.Clean(norm.NFC.String(strings.ReplaceAll(name, `\`, "/")))
}
