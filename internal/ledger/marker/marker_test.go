package marker

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/ledger/fence"
)

func TestVerdicts(t *testing.T) {
	fs := vfs.NewMem()
	open := func(cluster, diskDir string, log Stamps) (*Marker, fence.Trust) {
		w, trust, err := Open(fs, "/witness", diskDir, cluster, log)
		if err != nil {
			t.Fatal(err)
		}
		return w, trust
	}
	expect := func(what, cluster, diskDir string, log Stamps, want fence.Trust) {
		t.Helper()
		if _, got := open(cluster, diskDir, log); got != want {
			t.Errorf("%s: trust %d, want %d", what, got, want)
		}
	}
	logged := func(w *Marker, trust fence.Trust) Stamps {
		stamps := w.Next()
		if w.Stored() != nil || w.Logged(stamps, trust) != nil {
			t.Fatal("could not write")
		}
		return stamps
	}
	expect("no witness", "x", "/disk", Stamps{}, fence.Doubtful)
	w, _ := open("x", "/disk", Stamps{})
	expect("a node that has not caught up", "x", "/disk", logged(w, fence.Doubtful), fence.Doubtful)
	old := logged(w, fence.Trusted)
	abandoned := w.Next() // synced and backed up, but never noted in the marker
	expect("a crash before the witness is written", "x", "/disk", abandoned, fence.Trusted)
	current := logged(w, fence.Trusted)
	expect("a restart", "x", "/disk", current, fence.Trusted)
	expect("an old disk", "x", "/disk", old, fence.Lost)
	expect("as many writes, but others", "x", "/disk", abandoned, fence.Lost)
	expect("an empty disk", "x", "/empty", Stamps{}, fence.Lost)
	expect("another cluster's witness", "y", "/disk", current, fence.Doubtful)
	expect("the log without the tally", "x", "/other", current, fence.Voting)
	w, _ = open("x", "/other", current)
	if w.Stored() != nil {
		t.Fatal("could not write")
	}
	expect("the same, after a further payload", "x", "/other", current, fence.Voting)
}

// A marker on a device that fell behind in a power cut would call the current disk old, and an old disk current.
func TestAMarkerOnADeviceIsCurrentAfterAPowerCut(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fs := vfs.NewCrashableMem()
	w, _, err := Open(fs, "/device/marker", "/disk", "x", Stamps{})
	must(err)
	expectAfterPowerCut := func(what string, log Stamps, want fence.Trust) {
		t.Helper()
		_, got, err := Open(fs.CrashClone(vfs.CrashCloneCfg{}), "/device/marker", "/disk", "x", log)
		must(err)
		if got != want {
			t.Errorf("%s: trust %d, want %d", what, got, want)
		}
	}
	must(w.Stored())
	must(w.SyncTally())
	old := w.Next()
	must(w.Logged(old, fence.Trusted))
	current := w.Next()
	must(w.Logged(current, fence.Trusted))
	expectAfterPowerCut("the current disk", current, fence.Trusted)
	expectAfterPowerCut("a disk from one write earlier", old, fence.Lost)

	must(w.Stored())
	expectAfterPowerCut("a disk that may lack the last payloads", current, fence.Voting)
}

func TestAMarkerThatCannotBeReadIsNotTakenForAbsent(t *testing.T) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "/marker") {
			return syscall.EIO
		}
		return nil
	}))
	if _, trust, err := Open(fs, "/marker", "/disk", "x", Stamps{}); !errors.Is(err, integrity.ErrUnreadable) {
		t.Fatalf("trust %d, error %v", trust, err)
	}
}

// The reboot is called off, so the void marker is still there when an old disk is put in. Every start writes to the log.
func TestAStartOnAnOldDiskDoesNotMakeItMatchADepositedMarker(t *testing.T) {
	fs := vfs.NewMem()
	start := func(log Stamps) *Marker {
		w, _, err := Open(fs, "/witness", "/disk", "x", log)
		if err != nil {
			t.Fatal(err)
		}
		return w
	}
	write := func(w *Marker, trust fence.Trust) Stamps {
		stamps := w.Next()
		if err := w.Logged(stamps, trust); err != nil {
			t.Fatal(err)
		}
		return stamps
	}
	w := start(Stamps{})
	old := write(w, fence.Trusted)
	write(w, fence.Trusted)
	deposited, err := w.Surrender()
	if err != nil {
		t.Fatal(err)
	}
	if start(write(start(old), fence.Doubtful)).Matches(deposited) {
		t.Error("the old disk matches the deposit at its second start")
	}
}

func TestASurrenderedMarkerIsGoneAndCoversNothingLater(t *testing.T) {
	fs := vfs.NewMem()
	w, _, err := Open(fs, "/witness", "/disk", "x", Stamps{})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := w.Surrender(); err == nil {
		t.Error("a marker that shows nothing was handed out")
	}
	if err := w.Logged(w.Next(), fence.Trusted); err != nil {
		t.Fatal(err)
	}
	stamp, err := w.Surrender()
	if err != nil {
		t.Fatal(err)
	}
	late := w.Next()
	if err := w.Logged(late, fence.Trusted); !errors.Is(err, ErrSurrendered) {
		t.Errorf("a write after the surrender got the error %v", err)
	}

	next, verdict, err := Open(fs, "/witness", "/disk", "x", late)
	if err != nil || verdict != fence.Doubtful {
		t.Fatalf("the next process has trust %d by itself: %v", verdict, err)
	}
	if err := next.Logged(next.Next(), fence.Doubtful); err != nil {
		t.Fatal(err)
	}
	if !next.Matches(stamp) || next.Matches(stamp+1) {
		t.Error("the disk does not match its own stamp, or matches another")
	}
}

func TestATallyThatCannotBeReadOnlyHasThePayloadsChecked(t *testing.T) {
	disk := vfs.NewMem()
	w, _, err := Open(disk, "/marker", "/disk", "x", Stamps{})
	if err != nil {
		t.Fatal(err)
	}
	stamps := w.Next()
	if err := errors.Join(w.Stored(), w.Logged(stamps, fence.Trusted)); err != nil {
		t.Fatal(err)
	}
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "/disk") {
			return syscall.EIO
		}
		return nil
	}))
	if _, trust, err := Open(fs, "/marker", "/disk", "x", stamps); err != nil || trust != fence.Voting {
		t.Fatalf("trust %d, error %v", trust, err)
	}
}
