package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func entered(t *testing.T, dir, home string) *Place {
	t.Helper()
	p, err := NewPlace(dir, home)
	if err == nil {
		err = p.Enter()
	}
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestRenewalsLockNoOtherUserOfTheFolderOut(t *testing.T) {
	dir, timers := t.TempDir(), t.TempDir()
	entered(t, dir, timers)
	job := entered(t, dir, t.TempDir())
	if err := errors.Join(job.Renew(), job.Renew(), job.Renew()); err != nil {
		t.Fatal(err)
	}
	entered(t, dir, timers)
}

func TestAnotherAccountCanReadTheMarks(t *testing.T) {
	dir := t.TempDir()
	p := entered(t, dir, t.TempDir())
	for _, path := range []string{filepath.Join(dir, markFile), p.copyPath} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o644 {
			t.Errorf("%s is %v, %v", path, info, err)
		}
	}
}

func TestAMarkIsNotForgottenWithTheVolumeThatHasItsCopy(t *testing.T) {
	volume := filepath.Join(t.TempDir(), "volume")
	if err := os.Mkdir(volume, 0o700); err != nil {
		t.Fatal(err)
	}
	p := entered(t, filepath.Join(volume, "backups"), volume)
	if err := errors.Join(os.Rename(volume, volume+".away"), os.Mkdir(volume, 0o700)); err != nil {
		t.Fatal(err)
	}
	if err := p.Enter(); !errors.Is(err, ErrElsewhere) {
		t.Errorf("the bare mount point gave %v", err)
	}
}
