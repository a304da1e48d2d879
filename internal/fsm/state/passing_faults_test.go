package state

import (
	"bytes"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStateWhoseFilesReadAgainIsNoLongerBad(t *testing.T) {
	for _, loaded := range []bool{false, true} { // Pebble reports some failed reads as corruption, when it first opens a file
		var failing atomic.Bool
		s := open(t, errorfs.Wrap(flushedDisk(3), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		})))
		snapshot := func() error {
			_, rows, err := s.Snapshot()
			if err == nil {
				defer rows.Close()
				_, err = io.Copy(io.Discard, rows)
			}
			return err
		}
		if loaded {
			wantAt(t, s, 3)
		}
		failing.Store(true)
		_ = snapshot() // it may be served from the cache
		s.StartScrub(time.Millisecond)
		eventually(t, "the state is to be replaced", func() bool { return s.Damage() != nil })
		failing.Store(false)
		eventually(t, "the state is good again", func() bool { return s.Damage() == nil && !s.Counters.Failing.Load() && snapshot() == nil })
	}
}

func TestABadNoteOfPebblesOptionsKeepsOutNoSnapshot(t *testing.T) {
	leader, behind := newFollower(t), newFollower(t)
	leader.advance(8)
	behind.advance(8)
	leader.advance(1)
	options := must(behind.fs.UnsafeGetFileDataBuffer(firstDB + filesIn(behind.fs, firstDB, "OPTIONS-")[0]))
	options[bytes.IndexByte(options, '=')] ^= 1
	behind.takeSnapshotOf(leader)
	if len(archiveOf(behind.Store)) == 0 {
		t.Error("the store has not kept its archive")
	}
	check(behind.fetchFrom(t, leader))
	requireWhole(t, behind, leader)
}

func TestASaveWaitsUntilTheManifestHasRoom(t *testing.T) {
	var refusals atomic.Int32
	s := open(t, errorfs.Wrap(newFS(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") && refusals.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		return nil
	})))
	st := newBusyState()
	st.play(3)
	refusals.Store(2)
	check(saveAsFiles(s, st.TakeChanges(), 1))
	st.play(3)
	check(s.Save(st.TakeChanges(), Position{Index: 2}))
	refusals.Store(2)
	check(s.Flush())
	if _, at, err := s.Load(); err != nil || at.Index != 2 || refusals.Load() > 0 {
		t.Errorf("the store is at %d, with %d refusals to come: %v", at.Index, refusals.Load(), err)
	}
}

func TestASaveWhoseFilesReadBackWrongIsMadeFromMemory(t *testing.T) {
	disk := newFS()
	var flipped atomic.Bool
	s := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, incomingDir+"/0") && !flipped.Swap(true) {
			table := must(disk.UnsafeGetFileDataBuffer(op.Path))
			table[len(table)-1] ^= 1
		}
		return nil
	})))
	st := newBusyState()
	st.play(6)
	check(saveAsFiles(s, st.TakeChanges(), 1))
	if _, at, err := s.Load(); err != nil || at.Index != 1 || !flipped.Load() {
		t.Errorf("the store is at %d, and flipped is %v: %v", at.Index, flipped.Load(), err)
	}
}
