package ledger

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

var inPlace = anchored{Notes: replica.Notes{Finding: replica.InPlace}}

func anchoredDir(t *testing.T) (root, dir string) {
	root = t.TempDir()
	dir = filepath.Join(root, "data")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	if birthNs(vfs.Default, dir) == 0 {
		t.Skip("this file system keeps no times of birth")
	}
	if err := writeAnchor(vfs.Default, dir, inPlace, true); err != nil {
		t.Fatal(err)
	}
	return root, dir
}

func TestTheAnchorShowsCopiesAndNothingElse(t *testing.T) {
	for _, c := range []struct {
		before, after string // a renewal of the anchor
		want          replica.Finding
	}{
		{"cp -a data old", "rm -r data && mv old data", replica.Copied},
		{"cp -a data old", "rm -r data && cp -a old data", replica.Copied},
		{"cp -a data old", "cp -aT old data", replica.Copied},
		{"cp -r data old", "cp -rT old data", replica.Copied},
		{"tar cf old.tar data", "tar xf old.tar", replica.Copied},
		{"tar cf old.tar data", "tar xf old.tar --overwrite", replica.Copied},
		{"true", "cp -a data new && rm -r data && mv new data", replica.Copied},
		{"true", "chown -R $(id -u) data && chmod -R go-rwx data && touch data/*", replica.InPlace},
		{"true", "mv data elsewhere && mv elsewhere data", replica.InPlace},
		{"true", "cp -al data linked && cp -a data backup", replica.InPlace},
		{"true", "rm data/anchor", replica.Unanchored},
		{"true", "truncate -s 0 data/anchor", replica.Unanchored},
		{"true", "printf 7 | dd of=data/anchor bs=1 seek=19 conv=notrunc", replica.Unanchored},
	} {
		root, dir := anchoredDir(t)
		shell := func(script string) {
			cmd := exec.Command("sh", "-c", script)
			cmd.Dir = root
			if said, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%s: %v: %s", script, err, said)
			}
		}
		shell(c.before)
		if err := writeAnchor(vfs.Default, dir, inPlace, false); err != nil {
			t.Fatal(err)
		}
		shell(c.after)
		if got := readAnchor(vfs.Default, dir).Finding; got != c.want {
			t.Errorf("%s, then %s: got the finding %d, want %d", c.before, c.after, got, c.want)
		}
	}
}

func TestARenewalThatStopsAtAnyStepRaisesNoAlarm(t *testing.T) {
	_, dir := anchoredDir(t)
	for steps := 0; ; steps++ {
		left := steps
		dying := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		err := writeAnchor(dying, dir, inPlace, true)
		if got := readAnchor(vfs.Default, dir).Finding; got != replica.InPlace {
			t.Fatalf("after %d steps the finding is %d", steps, got)
		}
		if err == nil {
			return
		}
	}
}
