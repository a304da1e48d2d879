package volume

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADirectoryThatIsYetToBeMadeIsOnItsParentsVolume(t *testing.T) {
	parent, err := Of("/dev/shm")
	if err != nil {
		t.Fatal(err)
	}
	child, err := Of("/dev/shm/not/made/yet")
	if err != nil || child != parent || !child.InMemory {
		t.Errorf("/dev/shm is on %+v, and a directory below it on %+v: %v", parent, child, err)
	}
}

func TestPartitionsNameTheirDisk(t *testing.T) {
	sysfs := t.TempDir()
	err := errors.Join(
		os.MkdirAll(filepath.Join(sysfs, "dev/block"), 0o700),
		os.MkdirAll(filepath.Join(sysfs, "devices/sda/sda1/partition"), 0o700),
		os.Symlink("../../devices/sda", filepath.Join(sysfs, "dev/block/8:0")),
		os.Symlink("../../devices/sda/sda1", filepath.Join(sysfs, "dev/block/8:1")),
	)
	if err != nil {
		t.Fatal(err)
	}
	for minor, want := range []string{"sda", "sda", ""} {
		if got := diskOf(sysfs, unix.Mkdev(8, uint32(minor))); got != want {
			t.Errorf("device 8:%d is on disk %q, not %q", minor, got, want)
		}
	}
}
