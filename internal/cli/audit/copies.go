package audit

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/lanternway/logitx/internal/cli/manifest"
)

// CopyItems copies the rows' items into a new folder, under names that do not show which are check rows. It gives those names.
// An item of several files gets a folder, in which they keep their names, because they may refer to each other.
func (r Reference) CopyItems(rows []Row, folder string) (names []string, err error) {
	if r.ValidationFiles == nil {
		return nil, fmt.Errorf("copies need a manifest that lists the reference set and the validation set %s\n"+
			"Next: give its folder with --manifest; \"logitx manifest add-validation\" adds a validation set to it", r.ValidationSet)
	}
	further, err := manifest.FurtherFiles(r.Folder, r.ValidationSet)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(folder, 0o700); err != nil {
		return nil, err
	}
	for _, file := range r.Names(rows) { // in the table's order, so that the files' times tell nothing
		name, err := r.copyItem(file, further[file], folder)
		if err != nil {
			return nil, errors.Join(err, os.RemoveAll(folder))
		}
		names = append(names, name)
	}
	return names, nil
}

func (r Reference) copyItem(file string, further []string, folder string) (name string, err error) {
	name = neutralName(file)
	if len(further) == 0 {
		name += extension(file)
		return name, copyFile(filepath.Join(r.Folder, file), filepath.Join(folder, name))
	}
	if err := os.MkdirAll(filepath.Join(folder, name), 0o700); err != nil {
		return "", err
	}
	for _, one := range append([]string{file}, further...) {
		if err := copyFile(filepath.Join(r.Folder, one), filepath.Join(folder, name, path.Base(one))); err != nil {
			return "", err
		}
	}
	return name, nil
}

// extension keeps both parts of one such as .nii.gz.
func extension(file string) string {
	if inner, isPacked := strings.CutSuffix(file, ".gz"); isPacked {
		return path.Ext(inner) + ".gz"
	}
	return path.Ext(file)
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
