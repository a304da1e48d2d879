package logstore

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// After a power cut there is no rollback marker, so a log that is not Lost is counted in the roll call, and its node votes.
func TestARescuedLogThatHasForgottenSyncedEntriesIsLost(t *testing.T) {
	disk, d := vfs.NewCrashableMem(), &twin{rand: rand.New(rand.NewPCG(5, 0))}
	must(t, dirs.Make(disk, testDir))
	s, _ := open(t, disk, testDir)
	s.segmentBytes = 8 * pageBytes
	for s.offset < 2*pageBytes+pageBytes/2 {
		d.Term++
		d.Vote = d.Term%3 + 1
		must(t, s.Save([]replica.Write{{State: d.State, Entries: d.append(1)}}, marker.Stamps{}))
	}
	bad := badSector{disk.CrashClone(vfs.CrashCloneCfg{}), s.path(s.segments[0]), 2 * pageBytes}
	_, found, err := OpenWith(bad, testDir, "test", 0, quiet, Unreadable{Rescue: true})
	must(t, err)
	if !found.Lost {
		t.Fatalf("the node had synced %d entries and a vote in term %d; it starts with %d in term %d, and is not lost",
			len(d.Entries), d.Term, len(found.Entries), found.Term)
	}
}

// badFile fails every read of one file, and counts them.
type badFile struct {
	vfs.FS
	path  string
	reads *int
}

type fileThatIsBad struct {
	vfs.File
	reads *int
}

func (b badFile) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := b.FS.OpenReadWrite(path, category, options...)
	if err == nil && path == b.path {
		return fileThatIsBad{f, b.reads}, nil
	}
	return f, err
}

func (f fileThatIsBad) Read(b []byte) (int, error) { return f.ReadAt(b, 0) }

func (f fileThatIsBad) ReadAt([]byte, int64) (int, error) {
	*f.reads++
	return 0, syscall.EIO
}

func TestARescueGoesOnWithoutAFileOfWhichNothingCanBeRead(t *testing.T) {
	const pages = 20 * maxHoles
	intact, d := vfs.NewCrashableMem(), &twin{rand: rand.New(rand.NewPCG(5, 0))}
	must(t, dirs.Make(intact, testDir))
	s, _ := open(t, intact, testDir)
	s.segmentBytes = pages * pageBytes
	for len(s.segments) < 3 || s.offset < 2*maxHoles*pageBytes {
		must(t, s.Save([]replica.Write{{Entries: d.append(1)}}, marker.Stamps{}))
	}
	for i, seg := range s.segments {
		disk := badFile{intact.CrashClone(vfs.CrashCloneCfg{}), s.path(seg), new(int)}
		if _, _, err := Open(disk, testDir, "test", 0, quiet); !errors.Is(err, integrity.ErrUnreadable) {
			t.Fatalf("without segment %d, Open gave %v", i, err)
		}
		*disk.reads = 0
		rescued, found, err := OpenWith(disk, testDir, "test", 0, quiet, Unreadable{Rescue: true})
		if err != nil || !found.Lost {
			t.Fatalf("without segment %d, a rescue gave the error %v, and lost is %v", i, err, found.Lost)
		}
		must(t, rescued.Close())
		// A failing disk can take seconds over each.
		if *disk.reads >= pages {
			t.Errorf("the rescue made %d reads that failed", *disk.reads)
		}
	}
}
