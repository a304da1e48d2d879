package ledger_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger"
)

// machine gives each distinct command a receipt: the index at which it was first applied.
// It is durable only at a checkpoint.
type machine struct {
	fs vfs.FS
	// lacking makes Whole false. Holding stall holds up Apply.
	lacking   *atomic.Bool
	stall     sync.Mutex
	restores  atomic.Int32
	replaying uint64
	replayEnd atomic.Uint64
	// damaged says that its files are bad, until it is restored. forked makes its snapshots seem to be of another log.
	damaged, forked atomic.Bool
	snapshots       atomic.Int32
	// applyTime is what each command takes, and saved the index of the last checkpoint.
	applyTime atomic.Int64
	saved     atomic.Uint64
	// Holding noRoom holds up Snapshot, as a save that waits for room does.
	noRoom sync.Mutex

	mu    sync.Mutex
	state machineState
}

type machineState struct {
	Mark     ledger.Mark
	Receipts map[string]uint64
}

const machineFile = "/data/machine"

func openMachine(fs vfs.FS, lacking *atomic.Bool) (*machine, error) {
	m := &machine{fs: fs, lacking: lacking, state: machineState{Receipts: map[string]uint64{}}}
	f, err := fs.Open(machineFile)
	if err != nil {
		return m, fs.MkdirAll("/data", 0o700)
	}
	return m, errors.Join(json.NewDecoder(f).Decode(&m.state), f.Close())
}

func (m *machine) Mark() ledger.Mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state.Mark
}

func (m *machine) Replaying(last uint64) { m.replaying = last }

func (m *machine) ReplayEndsAt(last uint64) { m.replayEnd.Store(last) }

func (m *machine) Apply(entries []ledger.Entry, mark ledger.Mark) {
	m.stall.Lock()
	defer m.stall.Unlock()
	time.Sleep(time.Duration(m.applyTime.Load() * int64(len(entries))))
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, e := range entries {
		if m.state.Receipts[string(e.Command)] == 0 {
			m.state.Receipts[string(e.Command)] = e.Index
		}
		entries[i].Result = m.state.Receipts[string(e.Command)]
	}
	m.state.Mark = mark
}

func (m *machine) receipt(command string) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state.Receipts[command]
}

func (m *machine) receipts() map[string]uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.state.Receipts)
}

func (m *machine) Checkpoint() (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.saved.Store(m.state.Mark.Index)
	return m.state.Mark.Index, m.save()
}

func (m *machine) save() error {
	f, err := m.fs.Create(machineFile+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(m.state), f.Sync(), f.Close(), m.fs.Rename(machineFile+".new", machineFile)); err != nil {
		return err
	}
	dir, err := m.fs.OpenDir("/data")
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (m *machine) Snapshot() (ledger.Mark, io.ReadCloser, error) {
	m.noRoom.Lock()
	defer m.noRoom.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.snapshots.Add(1)
	state := m.state
	if m.forked.Load() {
		state.Mark = ofAnotherLog(state.Mark)
	}
	data, err := json.Marshal(state)
	return state.Mark, io.NopCloser(bytes.NewReader(data)), err
}

func (m *machine) damage() error {
	if m.damaged.Load() {
		return errors.New("a bad file")
	}
	return nil
}

func (m *machine) Restore(r io.Reader) (ledger.Mark, error) {
	var state machineState
	if data, err := io.ReadAll(r); err != nil {
		return ledger.Mark{}, err
	} else if err := json.Unmarshal(data, &state); err != nil {
		return ledger.Mark{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = state
	m.damaged.Store(false)
	m.restores.Add(1)
	return state.Mark, m.save()
}

func (m *machine) Reset() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = machineState{Receipts: map[string]uint64{}}
	return m.save()
}

func (m *machine) Whole(uint64) bool { return !m.lacking.Load() }

func (m *machine) HasAllWithinReach(index uint64) bool { return m.Whole(index) }

func (m *machine) TakeChecks() []ledger.Check { return nil }
