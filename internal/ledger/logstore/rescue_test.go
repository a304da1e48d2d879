package logstore

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/dirs"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/witness"
)

// After a power cut there is no witness, so a log that is not Lost is counted in the roll call, and its node votes.
func TestARescuedLogThatHasForgottenSyncedEntriesIsLost(t *testing.T) {
	disk, d := vfs.NewCrashableMem(), &twin{rand: rand.New(rand.NewPCG(5, 0))}
	must(t, dirs.Make(disk, testDir))
	s, _ := open(t, disk, testDir)
	s.segmentBytes = 8 * pageBytes
	for s.offset < 2*pageBytes+pageBytes/2 {
		d.Term++
		d.Vote = d.Term%3 + 1
		must(t, s.Save([]replica.Write{{State: d.State, Entries: d.append(1)}}, witness.Stamps{}))
	}
	bad := badSector{disk.CrashClone(vfs.CrashCloneCfg{}), s.path(s.segments[0]), 2 * pageBytes}
	_, found, err := Rescue(bad, testDir, "test", 0, quiet)
	must(t, err)
	if !found.Lost {
		t.Fatalf("the node had synced %d entries and a vote in term %d; it starts with %d in term %d, and is not lost",
			len(d.Entries), d.Term, len(found.Entries), found.Term)
	}
}
