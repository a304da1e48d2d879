// Package integrity has what a node's stores share in dealing with a disk that misbehaves.
//
// The stores keep two things apart. A file is damaged if it was read and its bytes are not those that were written,
// which a checksum shows. A file is unreadable if the system returned an error in place of the bytes. That says
// nothing about the bytes, so a store never deletes or overwrites data because it was unreadable. Damaged files are
// not deleted either: they are set aside, where an operator can find them.
package integrity

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
)

// ErrUnreadable marks an error that the system returned in place of a file's bytes. Nothing was changed because of
// it, so the same may be tried again.
var ErrUnreadable = errors.New("a file cannot be read")

// Unreadable marks err, which came from opening, listing or reading, with ErrUnreadable. It returns nil for nil.
func Unreadable(err error) error {
	if err == nil || errors.Is(err, ErrUnreadable) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// Tries is how often ReadAt reads before it gives up.
const Tries = 5

// ReadAt is f.ReadAt for bytes that no peer can give in time. It reads again after an error: a start needs thousands
// of reads, so on a disk that fails a few in a hundred it would otherwise never get through, however often it began again.
func ReadAt(f io.ReaderAt, b []byte, offset int64, counters *Counters) (n int, err error) {
	for range Tries {
		n, err = f.ReadAt(b, offset)
		if n == len(b) || errors.Is(err, io.EOF) {
			break
		}
		counters.ReadErrors.Add(1)
	}
	return n, err
}

// IsShortage reports whether err means that the process or the system ran out of file descriptors or of memory.
// Such an error passes by itself, and is no fault of the disk.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// BlamesDisk reports whether an error from reading is the disk's own, so that a new copy of the file may cure it.
func BlamesDisk(err error) bool { return !IsShortage(err) && !errors.Is(err, fs.ErrPermission) }

// Advice tells an operator what to do about an error from reading that does not pass.
func Advice(err error) string {
	switch {
	case errors.Is(err, syscall.ENOMEM):
		return "the disk is not at fault; the machine is short of memory"
	case IsShortage(err):
		return "the disk is not at fault; raise the limit on open files (LimitNOFILE in the service's unit, or ulimit -n)"
	case errors.Is(err, fs.ErrPermission):
		return "the disk is not at fault; give the node's user its files back (chown -R on the data directory)"
	}
	return "look for disk errors in the kernel's log. After a write error, reads can fail until the file system is mounted again, " +
		"so try that or a reboot. If the errors last and the other nodes are serving, keep this disk, " +
		"and start the node on a new one, with a data directory that has only what can be copied of the payloads folder"
}
