package manifest

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/cli/labels"
)

// tableExtensions are those of files that may hold labels under any headings, or none.
var tableExtensions = []string{".csv", ".tsv"}

// refuseLabels keeps the validation's and the audit's labels out of a part, whose files every site is given.
// Files that look like labels pass only if every item has one, as in a set of black-and-white arrays.
func refuseLabels(root string, part []line) error {
	var likeLabels, tables []string
	for _, file := range part {
		if err := checkPath(file.path); err != nil {
			return err
		}
		if found, err := labels.MayBeIn(filepath.Join(root, file.path)); err != nil {
			return err
		} else if found {
			likeLabels = append(likeLabels, file.path)
		}
		if slices.Contains(tableExtensions, strings.ToLower(path.Ext(file.path))) {
			tables = append(tables, file.path)
		}
	}
	for _, odd := range [][]string{likeLabels, tables} {
		if len(odd) > 0 && len(odd) < countItems(part) {
			return fmt.Errorf("%q is listed with the items, but may hold labels, and every site would be given it\n"+
				"Next: move it out of %s, and list the items again. If sites may have it already, replace the validation set and clear the audit", odd[0], root)
		}
	}
	return nil
}

// CheckOutside refuses a secret file, which need not exist yet, if it is in a folder that has a manifest. Sites may be given the whole folder.
func CheckOutside(file string) error {
	absolute, err := filepath.Abs(file)
	if err != nil {
		return err
	}
	places := []string{absolute}
	for _, link := range []string{absolute, filepath.Dir(absolute)} {
		if target, err := filepath.EvalSymlinks(link); err == nil {
			places = append(places, target)
		}
	}
	for _, place := range places {
		for ; place != filepath.Dir(place); place = filepath.Dir(place) {
			if _, err := os.Stat(filepath.Join(place, indexName)); err == nil {
				return fmt.Errorf("%s is in the folder that the sites are given, %s\nNext: keep it elsewhere", file, place)
			}
		}
	}
	return nil
}
