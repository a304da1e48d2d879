package manifest

import (
	"encoding/csv"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
)

// ListFolder gives the files under root whose names match the pattern, in the byte order of their paths.
// Hidden files and folders, and the manifest, are left out.
func ListFolder(root, pattern string) (items []string, err error) {
	err = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		skip := name == Folder || strings.HasPrefix(entry.Name(), ".")
		if skip && entry.IsDir() {
			return fs.SkipDir
		}
		matches, err := path.Match(pattern, entry.Name())
		if matches && !skip && !entry.IsDir() {
			items = append(items, name)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", root, err)
	}
	slices.Sort(items)
	return items, nil
}

// ListCSV gives the paths in one column of a table with headings, in the table's order.
func ListCSV(table io.Reader, column string) (items []string, err error) {
	r := csv.NewReader(table)
	headings, err := r.Read()
	if err != nil {
		return nil, fmt.Errorf("reading the headings: %w", err)
	}
	headings[0] = strings.TrimPrefix(headings[0], "\ufeff") // spreadsheets start a file with this mark
	at := slices.Index(headings, column)
	if at < 0 {
		return nil, fmt.Errorf("no column is called %q; there are %q", column, headings)
	}
	for {
		row, err := r.Read()
		if err == io.EOF {
			return items, nil
		} else if err != nil {
			return nil, err
		}
		items = append(items, path.Clean(row[at]))
	}
}
