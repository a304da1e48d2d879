package state

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// startWithBadSlots has a start find a bad bit in a file of slots, and then cuts the power and starts again.
func (f *follower) startWithBadSlots(t *testing.T) {
	check(f.Flush())
	fs := f.fs.CrashClone(vfs.CrashCloneCfg{})
	for _, table := range slices.Concat(must(f.db.SSTables())...) {
		if table.Smallest.UserKey[0] == kindSlot {
			flipAtPercent(1)(fs, fs.PathJoin(f.db.dir, table.BackingSSTNum.String()+tableSuffix))
		}
	}
	s := open(t, fs)
	if _, _, err := s.Load(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the start gives %v", err)
	}
	check(s.SetAside())
	f.fs = fs.CrashClone(vfs.CrashCloneCfg{})
	f.Store = open(t, f.fs)
	_, _, err := f.Load()
	check(err)
}

func TestABadBitInTheSlotsAtAStartDoesNotCostTheArchive(t *testing.T) {
	a, b, empty, intact := newFollower(t), newFollower(t), newFollower(t), newFollower(t)
	for _, f := range []*follower{a, b, intact} {
		f.advance(8)
	}
	empty.takeSnapshotOf(intact)
	a.corruptArchive(t, flipAtPercent(1))
	b.startWithBadSlots(t)
	a.takeSnapshotOf(empty)
	b.takeSnapshotOf(empty)
	check(a.fetchFrom(t, b))
	requireWhole(t, a, intact)
	check(b.fetchFrom(t, empty))
	requireWhole(t, b, intact)
	if tags := must(b.salvageTags()); len(tags) > 0 {
		t.Errorf("it would salvage %v again", tags)
	}
}

func TestNothingThatWasSetAsideIsSalvagedOnceItIsGivenUp(t *testing.T) {
	for name, giveUp := range map[string]func(*follower) error{
		"a reset":    func(f *follower) error { return f.Reset() },
		"a deletion": func(f *follower) error { return f.fs.RemoveAll("data/damaged") },
	} {
		f, intact := newFollower(t), newFollower(t)
		f.advance(8)
		intact.advance(8)
		f.startWithBadSlots(t)
		check(giveUp(f))
		f.takeSnapshotOf(intact)
		if rows := len(archiveOf(f.Store)); rows > 0 {
			t.Errorf("it has %d rows after %s", rows, name)
		}
	}
}

func TestNoRowIsSalvagedThatIsLaterThanTheSnapshot(t *testing.T) {
	ahead, behind := newFollower(t), newFollower(t)
	ahead.advance(8)
	behind.advance(6)
	ahead.startWithBadSlots(t)
	ahead.takeSnapshotOf(behind)
	if len(archiveOf(ahead.Store)) == 0 {
		t.Error("nor is any earlier one")
	}
	check(ahead.fetchFrom(t, behind))
	requireWhole(t, ahead, behind)
}

// At level 1 an override raises IncarnationRaisedBy too, and yet it undoes what the survivor never had.
func TestNoRowIsSalvagedThatAnOverrideHasUndone(t *testing.T) {
	undone, survivor := newFollower(t), newFollower(t)
	undone.advance(8)
	survivor.advance(6)
	survivor.Found(exchange.Genesis{Incarnation: survivor.Incarnation + 1, Level: wire.Level1})
	survivor.advance(3)
	undone.startWithBadSlots(t)
	undone.takeSnapshotOf(survivor)
	kept := archiveOf(survivor.Store)
	if wrong := slices.DeleteFunc(archiveOf(undone.Store), func(row string) bool { return slices.Contains(kept, row) }); len(wrong) > 0 {
		t.Errorf("it has %d rows that the survivor never had", len(wrong))
	}
	check(undone.fetchFrom(t, survivor))
	requireWhole(t, undone, survivor)
}
