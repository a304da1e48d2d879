// Package sheet reads tables as people save them from spreadsheets: with commas, semicolons or tabs, in UTF-8 or UTF-16,
// and with titles, empty rows and stray spaces. It gathers every fault of a table, so that all can be mended at once.
package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxBytes is room for the paths of several million items.
	maxBytes = 1 << 30
	// maxTitleRows is how far down the headings are looked for.
	maxTitleRows = 20
	separators   = ",;\t|"
)

// Table is a file's headings, and the rows below them that are not empty.
type Table struct {
	Headings []string
	Rows     []Row

	path        string
	headingLine int
	faults      []fault
}

// Row is one row of a table.
type Row struct {
	// Line is the line of the file on which the row begins.
	Line  int
	cells []string
	// untrimmed has the empty cells at the end too.
	untrimmed []string
}

// Cell gives a cell without the spaces around it. It is empty if the column is -1, or the row ends before it.
func (r Row) Cell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

// Open reads the table in a file. Its headings are the first row that has one of the keys, as Fold compares them.
func Open(path string, keys ...string) (*Table, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Read(file, path, keys...)
}

// Read is Open for the content of the file at path.
func Read(content io.Reader, path string, keys ...string) (*Table, error) {
	text, err := readText(content, path)
	if err != nil {
		return nil, err
	}
	t := &Table{path: path}
	var rest *csv.Reader
	var headingRow Row
	for _, separator := range separators {
		r := csv.NewReader(strings.NewReader(text))
		r.Comma, r.FieldsPerRecord = separator, -1
		r.TrimLeadingSpace = separator != '\t' // it would swallow the tab of an empty cell
		if headings := findHeadings(r, keys); len(headings.cells) > len(t.Headings) {
			t.Headings, t.headingLine = headings.cells, headings.Line
			rest, headingRow = r, headings
		}
	}
	if rest == nil {
		first, _, _ := strings.Cut(text, "\n")
		return nil, fmt.Errorf("%s has no column %q; it begins with %.80q\nNext: put headings above the columns, and save it as \"CSV UTF-8\"", path, keys[0], first)
	}
	t.readRows(rest)
	t.checkQuotes(headingRow, strings.SplitN(text, "\n", t.headingLine)[t.headingLine-1], string(rest.Comma))
	return t, nil
}

func readText(content io.Reader, path string) (string, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(content, encoding.BOMOverride(encoding.UTF8.NewDecoder())), maxBytes+1))
	if err != nil {
		return "", err
	}
	if len(text) > maxBytes {
		return "", fmt.Errorf("%s is larger than the 1 GiB that a table may have", path)
	}
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), nil
}

func findHeadings(r *csv.Reader, keys []string) Row {
	for range maxTitleRows {
		row, err := nextRow(r)
		if err == nil && slices.ContainsFunc(row.cells, func(cell string) bool { return isOneOf(cell, keys) }) {
			return row
		}
	}
	return Row{}
}

func isOneOf(heading string, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return Fold(name) == Fold(heading) })
}

// nextRow leaves out the empty cells at the row's end.
func nextRow(r *csv.Reader) (Row, error) {
	cells, err := r.Read()
	if err != nil {
		return Row{}, err
	}
	untrimmed := slices.Clone(cells)
	for i, cell := range cells {
		cells[i] = trimmed(cell)
	}
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	line, _ := r.FieldPos(0)
	return Row{line, cells, untrimmed}, nil
}

func trimmed(cell string) string {
	return strings.TrimFunc(cell, func(c rune) bool { return unicode.IsSpace(c) || unicode.Is(unicode.Cf, c) })
}

func (t *Table) readRows(r *csv.Reader) {
	for {
		row, err := nextRow(r)
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			t.Fault(broken.StartLine, "%v", broken.Err)
			continue
		}
		switch {
		case err != nil:
			return
		case len(row.cells) == 0 || slices.Equal(row.cells, t.Headings): // tables that were joined repeat their headings
		case len(row.cells) > len(t.Headings):
			t.Fault(row.Line, "%.40q has no heading above it; a cell with %q in it needs quotes", row.cells[len(row.cells)-1], r.Comma)
		default:
			t.Rows = append(t.Rows, row)
		}
	}
}

// Column finds the column that has the first name, or else one of the others. It gives -1 if there is none.
// Two columns that could both be meant are a fault.
func (t *Table) Column(name string, others ...string) int {
	exact := func(heading string) bool { return heading == name }
	folded := func(heading string) bool {
		return isOneOf(heading, []string{name}) && denial.MatchString(heading) == denial.MatchString(name)
	}
	other := func(heading string) bool { return isOneOf(heading, others) }
	return t.find(name, exact, folded, other)
}

// Columns is Column for each of some names, and gives no column to two of them. Names that Fold takes for one must be spelt exactly.
func (t *Table) Columns(names []string) []int {
	alike := map[string][]string{}
	for _, name := range names {
		alike[Fold(name)] = append(alike[Fold(name)], name)
	}
	columns := make([]int, len(names))
	for i, name := range names {
		if len(alike[Fold(name)]) == 1 {
			columns[i] = t.Column(name)
		} else { // a name that looks like a formula is written behind an apostrophe
			columns[i] = t.find(name, func(heading string) bool {
				return heading == name || heading == "'"+name && !slices.Contains(names, heading)
			})
		}
	}
	for column, heading := range t.Headings {
		if meant := alike[Fold(heading)]; len(meant) > 1 && !slices.Contains(columns, column) {
			t.Fault(t.headingLine, "the heading %q could mean any of %q; spell it exactly", heading, meant)
		}
	}
	return columns
}

// find tries some ways of matching a heading, in order.
func (t *Table) find(name string, ways ...func(heading string) bool) int {
	for _, matches := range ways {
		column := slices.IndexFunc(t.Headings, matches)
		if column < 0 {
			continue
		}
		if second := slices.IndexFunc(t.Headings[column+1:], matches); second >= 0 {
			t.Fault(t.headingLine, "both %q and %q could be the column %q; give that heading to one of them, and another to the other",
				t.Headings[column], t.Headings[column+1+second], name)
		}
		return column
	}
	return -1
}

// formulaError matches what Excel, in any language, and LibreOffice save for a formula that has failed.
var formulaError = regexp.MustCompile(`^(#[\p{Lu}/0¡¿]+[!?]|Err:\d{3})$`)

// Text is Cell for a cell whose very letters matter. Bytes that are not UTF-8 are a fault, since different ones would be read alike.
func (t *Table) Text(row Row, column int) string {
	cell := row.Cell(column)
	if strings.ContainsRune(cell, unicode.ReplacementChar) {
		t.Fault(row.Line, "%.80q is not in UTF-8; in a spreadsheet, save as \"CSV UTF-8\"", cell)
	}
	if formulaError.MatchString(cell) {
		t.Fault(row.Line, "%q is the error of a formula", cell)
	}
	return cell
}

// formattedDigit matches 0 and 1 as spreadsheets and NumPy write them, such as "1,00" and "1.000e+00".
var formattedDigit = regexp.MustCompile(`^([01])([.,]0*)?(e[+-]?0+)?$`)

// IsBlank says whether a cell is empty, or has one of the marks that people and programs put for a missing value.
func IsBlank(cell string) bool {
	return slices.Contains([]string{"", "na", "n/a", "#n/a", "nan", "null", "?"}, strings.ToLower(cell))
}

// Label reads a cell that says whether an item is of a class. An empty cell is not known, and anything unclear is a fault.
func (t *Table) Label(row Row, column int) (present, known bool) {
	cell := row.Cell(column)
	if IsBlank(cell) {
		return false, false
	}
	switch formattedDigit.ReplaceAllString(strings.ToLower(cell), "$1") {
	case "1", "yes", "y", "true":
		return true, true
	case "0", "no", "n", "false":
		return false, true
	}
	t.Fault(row.Line, "%.40q under %q is not 1, 0, yes or no; leave the cell empty if the label is not known", cell, t.Headings[column])
	return false, false
}
