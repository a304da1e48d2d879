package manifest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/cli/labels"
)

const (
	// mostStrays is how many files of labels may lie among one part's items. If more look alike, they are a kind of item.
	mostStrays = 8
	// notLabelsName is the operator's list, a path on each line, of items that only look like labels.
	notLabelsName = Folder + "/not-labels.txt"
)

// refuseLabels keeps the validation's and the audit's labels out of a part, whose files every site is given.
func refuseLabels(root string, part []line) error {
	var strays []string
	for _, file := range part {
		if err := checkPath(file.path); err != nil {
			return err
		}
		if found, err := labels.MayBeIn(filepath.Join(root, file.path)); err != nil {
			return err
		} else if found {
			strays = append(strays, file.path)
		}
	}
	if len(strays) > mostStrays || 2*len(strays) > countItems(part) {
		return nil
	}
	for _, stray := range strays {
		cleared, _ := os.ReadFile(filepath.Join(root, notLabelsName))
		if !slices.ContainsFunc(strings.Split(string(cleared), "\n"), func(l string) bool { return strings.Trim(l, "\ufeff\r ") == stray }) {
			return fmt.Errorf("%q is listed with the items, but may hold labels, and every site would be given it\n"+
				"Next: if it does, move it out of %s and list the items again; if sites may have it already, replace those labels. "+
				"If it is an item, put its path on a line of %s", stray, root, filepath.Join(root, notLabelsName))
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
