package state

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
)

// A follower plays the seconds of a busyState at its own pace.
type follower struct {
	*Store
	*busyState
	fs *vfs.MemFS
}

func newFollower(t *testing.T) *follower {
	was := volumeRows
	t.Cleanup(func() { volumeRows = was })
	volumeRows = 70
	fs := newFS()
	f := &follower{open(t, fs), newBusyState(), fs}
	f.advance(0)
	return f
}

func (f *follower) advance(seconds int) {
	f.play(seconds)
	check(f.Save(f.TakeChanges(), Position{Index: 1 + f.revision}))
}

func (f *follower) takeSnapshotOf(other *follower) {
	_, rows, err := other.SnapshotForPeer(-1)
	check(err)
	defer rows.Close()
	f.State, _, err = f.Restore(rows)
	check(err)
	f.revision = other.revision
}

func (f *follower) volume(number uint32) []byte {
	_, rows, err := f.GiveVolume(number)
	check(err)
	defer rows.Close()
	return must(io.ReadAll(rows))
}

func (f *follower) fetchFrom(t *testing.T, other *follower) error {
	filler := f.NewArchiveFiller(new(sync.Mutex))
	for _, volume := range f.LackedVolumes() {
		check(filler.TakeVolume(bytes.NewReader(other.volume(volume))))
	}
	return filler.Finish(t.Context())
}

func archiveOf(s *Store) (rows []string) {
	check(scan(s.db, kindArchived, func(k, v []byte) error {
		rows = append(rows, string(k)+string(v))
		return nil
	}))
	return rows
}

func requireWhole(t *testing.T, got, want *follower) {
	t.Helper()
	if _, lacking := got.ArchiveLacks(); lacking || len(archiveOf(want.Store)) == 0 || !slices.Equal(archiveOf(got.Store), archiveOf(want.Store)) {
		t.Fatalf("the archive has %d rows of %d, and lacking is %v", len(archiveOf(got.Store)), len(archiveOf(want.Store)), lacking)
	}
}

func TestAnEmptyStoreFetchesTheArchiveAfterItsSnapshot(t *testing.T) {
	leader, wiped := newFollower(t), newFollower(t)
	leader.advance(20)
	wiped.takeSnapshotOf(leader)
	if _, err := wiped.SnapshotWithUses(false, func(exchange.Use) error { return nil }); !errors.Is(err, ErrArchiveLacking) || len(archiveOf(wiped.Store)) > 0 {
		t.Fatalf("a backup of a store without its archive gives %v", err)
	}
	leader.advance(3) // a bucket is forgotten meanwhile
	wiped.advance(3)

	lacked, filler := wiped.LackedVolumes(), wiped.NewArchiveFiller(new(sync.Mutex))
	newest := leader.volume(lacked[0])
	if filler.TakeVolume(bytes.NewReader(newest[:len(newest)-1])) == nil || !slices.Equal(wiped.LackedVolumes(), lacked) {
		t.Fatal("a volume that was cut short counts as fetched")
	}
	check(filler.TakeVolume(bytes.NewReader(newest)))
	check(wiped.Flush())
	wiped.Store = open(t, wiped.fs.CrashClone(vfs.CrashCloneCfg{}))
	_, _, err := wiped.Load()
	if err != nil || !slices.Equal(wiped.LackedVolumes(), lacked[1:]) {
		t.Fatalf("after a crash it lacks %v (%v), want %v", wiped.LackedVolumes(), err, lacked[1:])
	}
	check(<-wiped.VerifyArchive(t.Context(), sched.Unlimited))
	check(wiped.fetchFrom(t, leader))
	requireWhole(t, wiped, leader)
}

// Each row was on two disks of three, and must still be on two after any snapshots.
func TestTwoStoresThatFellBehindInTurnMakeUpTheArchiveWithoutTheThird(t *testing.T) {
	a, b, lost := newFollower(t), newFollower(t), newFollower(t)
	for _, f := range []*follower{a, b, lost} {
		f.advance(12)
	}
	for _, turn := range [][2]*follower{{a, b}, {b, a}} {
		lost.advance(3)
		turn[1].advance(1)
		turn[1].advance(2)
		turn[0].takeSnapshotOf(lost)
	}
	if err := a.fetchFrom(t, a); !errors.Is(err, ErrArchiveLacking) {
		t.Fatalf("fetching from a store with the same gap gives %v", err)
	}
	check(a.fetchFrom(t, b))
	check(b.fetchFrom(t, a))
	requireWhole(t, a, lost)
	requireWhole(t, b, lost)
}

func TestAGapThatNobodyCanFillEndsWithTheHorizon(t *testing.T) {
	leader, wiped := newFollower(t), newFollower(t)
	leader.advance(5)
	wiped.takeSnapshotOf(leader)
	leader.advance(14)
	wiped.advance(14)
	check(wiped.fetchFrom(t, nil))
	requireWhole(t, wiped, leader)
}

func TestAnArchiveThatCameWithoutARowIsNotCalledWhole(t *testing.T) {
	leader, wiped := newFollower(t), newFollower(t)
	leader.advance(5)
	wiped.takeSnapshotOf(leader)
	var last []byte
	check(scan(leader.db, kindArchived, func(k, _ []byte) error { last = slices.Clone(k); return nil }))
	check(leader.db.Delete(last, pebble.NoSync))
	err := wiped.fetchFrom(t, leader)
	if _, lacking := wiped.ArchiveLacks(); !errors.Is(err, ErrArchiveDiffers) || !lacking || wiped.Damage() == nil {
		t.Errorf("the fetch gives %v, and the damage is %v", err, wiped.Damage())
	}
}

func TestASnapshotCarriesAnArchiveThatHasRowsFromLevel0(t *testing.T) {
	leader, wiped := newFollower(t), newFollower(t)
	leader.db.head.Load().FiledAlikeFrom = nil
	leader.advance(5)
	wiped.takeSnapshotOf(leader)
	requireWhole(t, wiped, leader)
	leader.advance(20)
	wiped.takeSnapshotOf(leader)
	if _, lacking := wiped.ArchiveLacks(); !lacking {
		t.Error("it does so even once those are forgotten")
	}
}

func TestABackupCarriesGapsThatEveryMemberShares(t *testing.T) {
	leader, behind, restored := newFollower(t), newFollower(t), newFollower(t)
	leader.advance(3)
	behind.advance(3)
	leader.advance(2)
	_, tookBefore := behind.NewArchiveFiller(new(sync.Mutex)).BeginFetch()
	behind.takeSnapshotOf(leader)
	if tookBefore([]string{"other"}, true) == nil || behind.ArchiveGivers() != nil || behind.HasArchiveWithinReach() {
		t.Fatal("a fetch that began before the snapshot speaks for the gaps after it")
	}
	_, took := behind.NewArchiveFiller(new(sync.Mutex)).BeginFetch()
	check(took(nil, true))
	rows := must(behind.SnapshotWithUses(false, func(exchange.Use) error { return nil }))
	defer rows.Close()
	_, _, err := restored.Restore(rows)
	check(err)
	if !slices.Equal(restored.LackedVolumes(), behind.LackedVolumes()) || !slices.Equal(archiveOf(restored.Store), archiveOf(behind.Store)) {
		t.Fatalf("the restored store lacks %v, want %v and the same rows", restored.LackedVolumes(), behind.LackedVolumes())
	}
	check(restored.fetchFrom(t, leader))
	requireWhole(t, restored, leader)
}

// Once it has all within reach, the giver may be removed. So what it fetched must outlast a power cut.
func TestRowsAreDurableOnceTheArchiveCountsAsWithinReach(t *testing.T) {
	gone, giver, taker := newFollower(t), newFollower(t), newFollower(t)
	gone.advance(4)
	giver.advance(4)
	gone.advance(1)
	giver.takeSnapshotOf(gone) // the last second is now on no disk
	taker.takeSnapshotOf(giver)
	filler := taker.NewArchiveFiller(new(sync.Mutex))
	_, took := filler.BeginFetch()
	for _, v := range taker.LackedVolumes() {
		check(filler.TakeVolume(bytes.NewReader(giver.volume(v))))
	}
	check(took(nil, true))
	if err := filler.Finish(t.Context()); !errors.Is(err, ErrArchiveLacking) || !taker.HasArchiveWithinReach() {
		t.Fatal("set-up:", err)
	}
	after := open(t, taker.fs.CrashClone(vfs.CrashCloneCfg{}))
	if got, had := len(archiveOf(after)), len(archiveOf(taker.Store)); got != had {
		t.Errorf("it counted as whole with %d rows, and has %d after a power cut", had, got)
	}
}
