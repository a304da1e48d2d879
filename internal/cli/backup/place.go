package backup

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/dirs"
)

// markFile, in a folder of backups, has a random text that no other folder has, and after that the one which it replaced.
const markFile = ".logitx-folder"

// A Place tells a folder of backups from whatever else its path may lead to, above all the bare mount point of its volume.
// The folder has a mark, and a copy of that lies outside it, where the next process finds it.
type Place struct {
	dir, copyPath string
	// mark is empty until a folder has been taken.
	mark string
	// NotRemembered says why the copy could not be written. Only this process then knows the folder.
	NotRemembered error
}

// NewPlace keeps the copy of the mark in the directory home.
func NewPlace(dir, home string) (*Place, error) {
	absolute, err := filepath.Abs(dir)
	name := sha256.Sum256([]byte(absolute))
	return &Place{dir: dir, copyPath: filepath.Join(home, fmt.Sprintf("%s-%x", markFile, name[:8]))}, err
}

// ErrElsewhere says that a path no longer leads to the folder that has the backups.
var ErrElsewhere = errors.New("is not the folder that has the earlier backups, as when its volume is not mounted")

// Enter is Check, but makes and marks the folder if none is known at this path.
func (p *Place) Enter() error {
	if p.NotRemembered == nil {
		mark, err := readMark(p.copyPath)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		p.mark = mark
	}
	if p.mark != "" {
		return p.Check()
	}
	if err := dirs.Make(vfs.Default, p.dir); err != nil {
		return err
	}
	path := filepath.Join(p.dir, markFile)
	if err := config.CreateLine(path, rand.Text()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	mark, err := readMark(path)
	if err != nil {
		return err
	}
	p.mark = mark
	if err := config.WriteLine(p.copyPath, mark); err != nil {
		p.NotRemembered = fmt.Errorf("the next run will not notice if the volume of %s is not mounted: %w\n"+
			"Next: put the credentials file into a folder that this command can write to", p.dir, err)
	}
	return nil
}

// Check fails unless the path leads to the folder that was entered, or to a whole copy of it with the newest mark.
func (p *Place) Check() error {
	mark, err := readMark(filepath.Join(p.dir, markFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.Contains(strings.Fields(mark), p.newest()) {
		return nil
	}
	anew := "delete " + p.copyPath
	if p.NotRemembered != nil {
		anew = "start this command again"
	}
	return fmt.Errorf("%s %w\nNext: mount the volume. If that folder is gone for good, and backups are to begin anew at this path, %s", p.dir, ErrElsewhere, anew)
}

func (p *Place) newest() string { return strings.Fields(p.mark)[0] }

// Renew gives the folder a new mark, so that no earlier copy passes for it, such as one that is left beneath a new volume.
// The folder keeps the mark before too, in case the process dies between the two writes.
func (p *Place) Renew() error {
	if p.NotRemembered != nil {
		return nil
	}
	mark := rand.Text()
	if err := config.WriteLine(filepath.Join(p.dir, markFile), mark+" "+p.newest()); err != nil {
		return err
	}
	if err := config.WriteLine(p.copyPath, mark); err != nil {
		return err
	}
	p.mark = mark
	return nil
}

// readMark never gives an empty mark without an error, so that a file which has lost its content still marks its folder.
func readMark(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return cmp.Or(strings.TrimSpace(string(text)), "empty"), nil
}
