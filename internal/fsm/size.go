package fsm

import "github.com/lanternway/logitx/internal/fsm/state"

// Size is how much of the disk the saved state took when its rows were last saved.
// It waits for nothing, so it can be asked while the disk hangs or a snapshot is being installed.
func (m *Machine) Size() state.Size {
	if size := m.size.Load(); size != nil {
		return *size
	}
	return state.Size{}
}

// measure keeps the last figures if it fails.
func (m *Machine) measure(store *state.Store) error {
	size, err := store.Size()
	if err == nil {
		m.size.Store(&size)
	}
	return err
}
