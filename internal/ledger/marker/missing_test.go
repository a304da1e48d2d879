package marker

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger/fence"
)

func TestAMarkerIsRestoredOnlyWhereItWas(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, diskDir := filepath.Join(t.TempDir(), "marker"), t.TempDir()
	path := filepath.Join(dir, markerFile)
	w, _, err := Open(vfs.Default, dir, diskDir, "x", Stamps{})
	must(err)
	defer w.Close()
	must(w.Stored())

	for _, c := range []struct {
		what     string
		do       func() error
		restores bool
	}{
		{"nothing", func() error { return nil }, false},
		{"the directory is deleted", func() error { return os.RemoveAll(dir) }, true},
		{"the file is replaced", func() error { return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)) }, true},
	} {
		must(c.do())
		stamps := w.Next()
		must(w.Logged(stamps, fence.Trusted))
		restored, err := w.RestoreIfMissing()
		must(err)
		next, trust, err := Open(vfs.Default, dir, diskDir, "x", stamps)
		must(err)
		must(next.Close())
		if restored != c.restores || trust != fence.Trusted {
			t.Errorf("%s: restored is %t, and the next start has the trust %d", c.what, restored, trust)
		}
	}

	// The path now leads to another device, as it does after an unmount.
	must(os.RemoveAll(dir))
	must(os.Symlink("/dev", dir))
	if w.checkStillOn(identifyFile(t, w.file).device) == nil {
		t.Error("the marker would be written to another device")
	}
}

func identifyFile(t *testing.T, f vfs.File) identity {
	info, err := f.Stat()
	if err != nil {
		t.Fatal(err)
	}
	return identify(info)
}
