package manifest

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/cli/sheet"
)

// ListFolder gives the files under root whose names match the pattern, in the byte order of their paths.
// Hidden files and folders, the manifest, and the further files of WFDB records are left out.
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
	return withoutPartsOfRecords(root, items), nil
}

// withoutPartsOfRecords leaves out the files that a WFDB header among the items names, such as its segments' headers.
func withoutPartsOfRecords(root string, items []string) []string {
	named := map[string]bool{}
	for _, item := range items {
		files, _ := furtherFiles(root, item, nil) // hashItems reports a bad header, if it is taken
		for _, file := range files {
			named[file] = true
		}
	}
	return slices.DeleteFunc(items, func(item string) bool { return named[item] })
}

// Under divides items into those in a subfolder and the others.
func Under(items []string, subfolder string) (inside, outside []string) {
	prefix := path.Clean(filepath.ToSlash(subfolder)) + "/"
	for _, item := range items {
		if strings.HasPrefix(item, prefix) {
			inside = append(inside, item)
		} else {
			outside = append(outside, item)
		}
	}
	return inside, outside
}

// furtherFiles gives the other files of an item: those with its name and one of these extensions, and, if the item is
// the header of a WFDB record, the files that it names.
func furtherFiles(root, item string, extensions []string) (files []string, err error) {
	for _, extension := range extensions {
		files = append(files, strings.TrimSuffix(item, path.Ext(item))+"."+strings.TrimPrefix(extension, "."))
	}
	if strings.EqualFold(path.Ext(item), ".hea") {
		named, err := recordFiles(root, item, true)
		if err != nil {
			return nil, err
		}
		files = append(files, named...)
	}
	slices.Sort(files)
	return slices.DeleteFunc(slices.Compact(files), func(name string) bool { return name == item }), nil
}

// ListCSV gives the paths in one column of a table with headings, in the table's order.
func ListCSV(file, heading string) (items []string, err error) {
	t, err := sheet.Open(file, heading)
	if err != nil {
		return nil, err
	}
	column := t.Column(heading)
	for _, row := range t.Rows {
		if row.Cell(column) == "" {
			t.Fault(row.Line, "it has no path under %q", heading)
		}
		items = append(items, path.Clean(strings.ReplaceAll(t.Text(row, column), `\`, "/")))
	}
	return items, t.Err()
}
