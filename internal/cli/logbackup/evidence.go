package logbackup

import (
	"fmt"
	"os"
	"syscall"

	"github.com/lanternway/logitx/internal/cli/backup"
)

// A knownFile is what a file of the trail must begin with.
type knownFile struct {
	backup.Stored
	// tested is the file's stamp from when it was last found to have those bytes, or zero.
	tested stamp
}

// A stamp changes whenever a program writes to the file or replaces it, even if that puts the time of modification back.
type stamp struct {
	device, inode uint64
	bytes         int64
	changed       syscall.Timespec
}

func stampOf(info os.FileInfo) stamp {
	s := info.Sys().(*syscall.Stat_t)
	return stamp{device: s.Dev, inode: s.Ino, bytes: s.Size, changed: s.Ctim}
}

// test reads the file again if its stamp has changed, which a new owner or a hard link does too.
func (k *knownFile) test(path string) error {
	f, err := os.Open(path) // unlike a mere Stat, this makes a network file system ask its server
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || stampOf(info) == k.tested {
		return err
	}
	isWhole, err := k.Begins(f)
	if err != nil {
		return err
	}
	if !isWhole {
		return fmt.Errorf("%s has been changed or cut short since it was written", path)
	}
	k.tested = stampOf(info)
	return nil
}
