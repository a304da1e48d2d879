package fsm

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
)

// Restore implements ledger.Machine. A node has memory for one state, so it lets go of its own before it loads the snapshot's.
// It does that only once all the new rows are on its disk and have matched their checksum.
func (m *Machine) Restore(r io.Reader) (ledger.Mark, error) {
	m.storeMu.Lock()
	defer m.storeMu.Unlock()
	// The store can then keep all of its archive, and give this state back, unless that has changed in memory.
	if _, err := m.save(); errors.Is(err, state.ErrAbandoned) {
		return ledger.Mark{}, err
	}
	before, isSwapped := m.Mark(), false
	st, at, err := m.store.RestoreWith(unlockedReader{r, &m.storeMu}, func(load state.Loader) (*exchange.State, state.Position, error) {
		st, at, err := m.swap(load, before)
		isSwapped = err == nil
		return st, at, err
	})
	if err != nil && isSwapped {
		m.resets.Add(1) // the state goes back
		defer m.resets.Add(1)
		_, _, _ = m.swap(func() (*exchange.State, state.Position, error) { return nil, state.Position{}, err }, before)
	}
	if err != nil {
		return ledger.Mark{}, err
	}
	members, err := m.marks.Membership(ledger.Mark(at))
	if err == nil {
		m.uses.forgetReplaced(st, at.Index, members)
		err = m.adopt(st, at)
	}
	if err != nil {
		panic(fmt.Errorf("adopting a restored state: %w", err)) // the ledger has decoded the same mark
	}
	return m.Mark(), nil
}

// swap puts the state that load gives in the place of the present one. If load fails, it takes the store's again, which stands at saved.
//
// Whoever would look at the state waits meanwhile, since any stand-in could be taken for the truth. A node that needs another's
// state has no current answer to give anyway.
func (m *Machine) swap(load state.Loader, saved ledger.Mark) (*exchange.State, state.Position, error) {
	m.uses.counting.Wait()
	m.mu.Lock()
	m.state.LetGo()
	m.state = nil
	runtime.GC()
	st, at, err := load()
	m.state, m.mark = st, ledger.Mark(at)
	if err != nil {
		m.state, m.mark = m.loadAgain(saved), saved
	}
	m.mu.Unlock() // not after a panic, which ends the node
	return st, at, err
}

// loadAgain ends the node unless the store has the very state that was let go. A start deals with whatever it has instead.
func (m *Machine) loadAgain(saved ledger.Mark) *exchange.State {
	runtime.GC()
	st, at, err := m.store.Load()
	if err == nil && at.Index != saved.Index {
		err = fmt.Errorf("it stands at entry %d, and not at %d", at.Index, saved.Index)
	}
	if err != nil {
		panic(fmt.Errorf("loading the saved state again, after a snapshot has failed: %w", err))
	}
	return st
}

// unlockedReader gives up a lock while it waits for bytes. A snapshot can take twenty minutes to arrive, and only then takes
// the place of the store's contents. Whoever waited for the store so long would keep the node from stopping.
type unlockedReader struct {
	from io.Reader
	held sync.Locker
}

func (r unlockedReader) Read(b []byte) (int, error) {
	r.held.Unlock()
	defer r.held.Lock()
	return r.from.Read(b)
}
