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

// Listing is what a folder has.
type Listing struct {
	// Items are in the byte order of their paths.
	Items []string
	// Litter has the folders and files that were left out as trash, snapshots, thumbnails or the like.
	Litter []string
	// Links has the links to folders. They are not followed, since they may lead to what is not meant for the sites.
	Links []string
}

// ListFolder gives the files under root whose names match the pattern.
// Hidden files and folders, the manifest, and the further files of WFDB records are left out with no mention.
func ListFolder(root, pattern string) (found Listing, err error) {
	err = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		matches, err := path.Match(pattern, entry.Name())
		switch {
		case err != nil:
			return err
		case name == Folder || strings.HasPrefix(entry.Name(), "."):
		case litter.MatchString(entry.Name()) || entry.IsDir() && trashFolder.MatchString(entry.Name()):
			if matches || entry.IsDir() {
				found.Litter = append(found.Litter, name)
			}
		case entry.IsDir():
			return nil
		case entry.Type()&fs.ModeSymlink != 0 && isFolder(filepath.Join(root, name)):
			found.Links = append(found.Links, name)
		case matches:
			found.Items = append(found.Items, name)
		}
		if entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
	if err != nil {
		return Listing{}, fmt.Errorf("listing %s: %w", root, err)
	}
	slices.Sort(found.Items)
	items, thumbnails := withoutThumbnails(root, found.Items)
	found.Items = withoutPartsOfRecords(root, items)
	found.Litter = append(found.Litter, thumbnails...)
	return found, nil
}

func isFolder(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.IsDir()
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
	for i, part := range litterIn(items) {
		if part != "" {
			t.Fault(t.Rows[i].Line, "%.80q is a system's name for trash, a snapshot, a thumbnail or the like; delete the row", part)
		}
	}
	return items, t.Err()
}
