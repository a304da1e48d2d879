package disk

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// FlipBit damages one bit of the data below dir, in place, and says where. Every byte is as likely as another,
// except in runs of zeros, which are seldom in use.
func FlipBit(dir string, random *rand.Rand) (path string, offset int64, err error) {
	return chooseByte(dir, random, func(path string, offset int64) bool { return flip(path, offset, random.IntN(8)) })
}

// chooseByte draws bytes of the files below dir until take accepts one.
func chooseByte(dir string, random *rand.Rand, take func(path string, offset int64) bool) (path string, offset int64, err error) {
	for range 1000 {
		var total int64
		// Files come and go while the node runs, so errors are only a reason to draw again.
		filepath.WalkDir(dir, func(p string, e fs.DirEntry, err error) error {
			if err != nil || e.IsDir() {
				return nil
			}
			if info, err := e.Info(); err == nil && info.Size() > 0 {
				total += info.Size()
				if draw := random.Int64N(total); draw < info.Size() {
					path, offset = p, draw
				}
			}
			return nil
		})
		if total > 0 && take(path, offset) {
			return path, offset, nil
		}
	}
	return "", 0, fmt.Errorf("found no data to damage in %s", dir)
}

func flip(path string, offset int64, bit int) bool {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	b := make([]byte, 32)
	f.ReadAt(b, offset)
	if bytes.Equal(b, make([]byte, len(b))) {
		return false
	}
	_, err = f.WriteAt([]byte{b[0] ^ 1<<bit}, offset)
	return err == nil
}
