package backup

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/dirs"
)

// markFile, in a folder of backups, has its mark.
const markFile = ".logitx-folder"

// A mark has a random id that no other folder has, and the number of times that it has been renewed.
type mark struct {
	id       string
	renewals int
}

// A Place tells a folder of backups from whatever else its path may lead to, above all the bare mount point of its volume.
// The folder has a mark, and a copy of that lies outside it, where the next process finds it.
type Place struct {
	dir, copyPath string
	// home is the directory of the copy, as this process first found it.
	home fs.FileInfo
	// mark is empty until a folder has been taken.
	mark mark
	// NotRemembered says why the copy could not be written. Only this process then knows the folder.
	NotRemembered error
}

// NewPlace keeps the copy of the mark in the directory home.
func NewPlace(dir, home string) (*Place, error) {
	absolute, err := filepath.Abs(dir)
	name := sha256.Sum256([]byte(absolute))
	p := &Place{dir: dir, copyPath: filepath.Join(home, fmt.Sprintf("%s-%x", markFile, name[:8]))}
	p.home, _ = os.Stat(filepath.Dir(p.copyPath)) // without it the copy cannot be written, which Enter says
	return p, err
}

// ErrElsewhere says that a path no longer leads to the folder that has the backups.
var ErrElsewhere = errors.New("is not the folder that has the earlier backups, as when its volume is not mounted")

// Enter is Check, but makes and marks the folder if none is known at this path.
func (p *Place) Enter() (err error) {
	// A copy that has gone with its own volume has not been deleted.
	home, _ := os.Stat(filepath.Dir(p.copyPath))
	if p.NotRemembered == nil && os.SameFile(home, p.home) {
		remembered, err := readMark(p.copyPath)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		p.mark = remembered
	}
	if p.mark != (mark{}) {
		return p.Check()
	}
	if err := dirs.Make(vfs.Default, p.dir); err != nil {
		return err
	}
	if err := (mark{id: rand.Text()}).write(p.markPath(), config.CreateLine); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if p.mark, err = readMark(p.markPath()); err != nil {
		return err
	}
	if err := p.mark.write(p.copyPath, config.WriteLine); err != nil {
		p.NotRemembered = fmt.Errorf("the next run will not notice if the volume of %s is not mounted: %w\n"+
			"Next: put the credentials file into a folder that this command can write to", p.dir, err)
	}
	return nil
}

func (p *Place) markPath() string { return filepath.Join(p.dir, markFile) }

// Check fails unless the path leads to the folder that was entered, or to a whole copy of it from since its last renewal.
func (p *Place) Check() error {
	_, err := p.checkedMark()
	return err
}

func (p *Place) checkedMark() (mark, error) {
	found, err := readMark(p.markPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return found, err
	}
	if found.id == p.mark.id && found.renewals >= p.mark.renewals {
		return found, nil
	}
	anew := "stop any job that uses it, and delete " + p.copyPath
	if p.NotRemembered != nil {
		anew = "start this command again"
	}
	return found, fmt.Errorf("%s %w\nNext: mount the volume. If that folder is gone for good, and backups are to begin anew at this path, %s", p.dir, ErrElsewhere, anew)
}

// Renew keeps any earlier copy of the folder from passing for it, such as one that is left beneath a new volume.
func (p *Place) Renew() error {
	renewed, err := p.checkedMark()
	if err != nil || p.NotRemembered != nil {
		return err
	}
	renewed.renewals++
	if err := renewed.write(p.markPath(), config.WriteLine); err != nil {
		return err
	}
	p.mark = renewed
	return renewed.write(p.copyPath, config.WriteLine)
}

// write lets everybody read the mark, since a command that root has typed must not lock the job's account out.
func (m mark) write(path string, writeLine func(path, line string) error) error {
	if err := writeLine(path, fmt.Sprint(m.id, " ", m.renewals)); err != nil {
		return err
	}
	_ = os.Chmod(path, 0o644) // some volumes have no modes
	return nil
}

// readMark never gives an empty mark without an error, so that a file which has lost its content still marks its folder.
func readMark(path string) (mark, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return mark{}, err
	}
	m := mark{id: "empty"}
	_, _ = fmt.Sscan(string(text), &m.id, &m.renewals)
	return m, nil
}
