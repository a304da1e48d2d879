// Package console prints the results and errors of logitx and logitx-lab.
package console

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

func PrintJSON(w io.Writer, v any) error {
	e := json.NewEncoder(w)
	e.SetIndent("", "  ")
	return e.Encode(v)
}

// PrintTable aligns a row for each item under the headings, which are separated by commas.
func PrintTable[T any](w io.Writer, headings string, items []T, row func(T) []any) error {
	t := NewTable(w, headings)
	for _, item := range items {
		if err := t.Add(row(item)...); err != nil {
			return err
		}
	}
	return t.Flush()
}

// alignedRows bounds the memory of a Table. A longer one is aligned in stretches.
const alignedRows = 100_000

// A Table is PrintTable for rows that come one by one. It must be flushed.
type Table struct {
	aligner *tabwriter.Writer
	// aligned gathers a stretch, which the aligner gives cell by cell.
	aligned bytes.Buffer
	to      io.Writer
	rows    int
}

func NewTable(w io.Writer, headings string) *Table {
	t := &Table{to: w}
	t.aligner = tabwriter.NewWriter(&t.aligned, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t.aligner, strings.ReplaceAll(headings, ",", "\t"))
	return t
}

func (t *Table) Flush() error {
	_ = t.aligner.Flush() // it writes to memory
	_, err := t.aligned.WriteTo(t.to)
	return err
}

func (t *Table) Add(row ...any) error {
	var cells []string
	for _, cell := range row {
		cells = append(cells, oneCell.Replace(fmt.Sprint(cell)))
	}
	fmt.Fprintln(t.aligner, strings.Join(cells, "\t"))
	if t.rows++; t.rows%alignedRows == 0 {
		return t.Flush()
	}
	return nil
}

func FormatBytes(n int64) string {
	size, units := float64(n), []string{"B", "kB", "MB", "GB", "TB"}
	for size >= 999.5 && len(units) > 1 {
		size, units = size/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", size, units[0])
}
