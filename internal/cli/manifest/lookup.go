package manifest

import (
	"os"
	"path"
	"path/filepath"
	"strings"
)

// ValidationSets names every validation set that the manifest under root lists, replaced ones too.
func ValidationSets(root string) (sets []string, err error) {
	entries, err := os.ReadDir(filepath.Join(root, Folder))
	prefix, suffix, _ := strings.Cut(path.Base(validationName("*")), "*")
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix) {
			sets = append(sets, strings.TrimSuffix(strings.TrimPrefix(name, prefix), suffix))
		}
	}
	return sets, err
}

// FurtherFiles gives the files that go with each item that has any, in the reference set and in a validation set.
func FurtherFiles(root, set string) (map[string][]string, error) {
	top, err := hashIndex(root)
	if err != nil {
		return nil, err
	}
	listings, err := read(root, top)
	if err != nil {
		return nil, err
	}
	validation, err := hash(root, validationName(set))
	if err != nil {
		return nil, err
	}
	further := map[string][]string{}
	for _, listing := range append(listings, validation) {
		part, err := read(root, listing)
		if err != nil {
			return nil, err
		}
		var item string
		for _, l := range part {
			if l.further {
				further[item] = append(further[item], l.path)
			} else {
				item = l.path
			}
		}
	}
	return further, nil
}
