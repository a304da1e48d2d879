package fsm

import (
	"context"
	"errors"
	"io"
	"math"

	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
)

// defaultSnapshotArchiveBytes takes seconds to send. Up to that size it is better to have the archive at once.
const defaultSnapshotArchiveBytes = 64 << 20

// ArchiveLacks says whether this node has yet to fetch or to verify a part of the archive, and how many rows it lacks at most.
// It waits for nothing.
func (m *Machine) ArchiveLacks() (rows uint64, lacking bool) { return m.store.ArchiveLacks() }

// SnapshotBytes implements ledger.Archive.
func (m *Machine) SnapshotBytes() int64 {
	size := m.Size()
	return size.Bytes - size.ArchiveBytes
}

// LackedVolumes implements ledger.Archive.
func (m *Machine) LackedVolumes() (volumes []uint32, lacking bool) {
	_, lacking = m.store.ArchiveLacks()
	return m.store.LackedVolumes(), lacking
}

// HasArchiveWithinReach implements ledger.Archive.
func (m *Machine) HasArchiveWithinReach() bool { return m.store.HasArchiveWithinReach() }

// NeedsWholeArchive implements ledger.Archive.
func (m *Machine) NeedsWholeArchive() bool { return m.store.NeedsWholeArchive() }

// SnapshotWithArchive implements ledger.Archive.
func (m *Machine) SnapshotWithArchive() (ledger.Mark, io.ReadCloser, error) {
	return m.snapshot(math.MaxInt64)
}

// BeginFetch implements ledger.Archive.
func (m *Machine) BeginFetch() (index uint64, took func(givers []string, all bool) error) {
	return m.store.NewArchiveFiller(storeAlone{m}).BeginFetch()
}

// GiveVolume implements ledger.Archive.
func (m *Machine) GiveVolume(volume uint32) (_ ledger.Mark, rows io.ReadCloser, err error) {
	var at state.Position
	err = m.Saved(func(s *state.Store) (err error) {
		at, rows, err = s.GiveVolume(volume)
		return err
	})
	return ledger.Mark(at), rows, err
}

// TakeVolume implements ledger.Archive.
func (m *Machine) TakeVolume(rows io.Reader, hasApplied func() bool) error {
	filler := m.store.NewArchiveFiller(storeAlone{m}) // first, so that what follows is true of its database
	if !hasApplied() {
		return errors.New("this node has not applied the entry at which the volume was read")
	}
	if err := m.Saved(func(*state.Store) error { return nil }); err != nil {
		return err
	}
	return filler.TakeVolume(rows)
}

// FinishArchive implements ledger.Archive.
func (m *Machine) FinishArchive(ctx context.Context) error {
	return m.store.NewArchiveFiller(storeAlone{m}).Finish(ctx)
}

// storeAlone keeps the store from being saved to or swapped.
type storeAlone struct{ m *Machine }

func (s storeAlone) Lock() {
	s.m.storeMu.RLock()
	s.m.saveMu.Lock()
}

func (s storeAlone) Unlock() {
	s.m.saveMu.Unlock()
	s.m.storeMu.RUnlock()
}
