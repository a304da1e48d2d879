package payload

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/wire"
)

// A read that hangs cannot be interrupted. So a reader that could turn to a peer has another goroutine read the files,
// and leaves that one behind once it has got nowhere for hungRead.

// SetHasPeers tells the store how to find out whether its readers could turn to a peer. Until then they cannot.
func (s *Store) SetHasPeers(has func() bool) { s.hasPeers.Store(&has) }

// ViewPromptly is ViewEarly, but fails with ErrUnreadable where that would wait for a disk that hangs, or would fail.
func (s *Store) ViewPromptly(d wire.Digest, use func(data []byte)) error {
	var unpacking error // only bad memory can give one
	if s.viewResident(d, func(stored []byte) { unpacking = Unpack(stored, use) }) && unpacking == nil {
		return nil
	}
	if b := s.readAside([]wire.Digest{d}); b != nil {
		defer b.Release()
		if b.contents[0] != nil && !b.checksums[0].broken() {
			use(b.contents[0])
			return nil
		}
	}
	return fmt.Errorf("%w promptly", ErrUnreadable)
}

// readAside returns nil if the disk hangs. It keeps the slice of digests.
func (s *Store) readAside(digests []wire.Digest) *Batch {
	b := newBatch(len(digests))
	b.digests = digests
	if has := s.hasPeers.Load(); has == nil || !(*has)() {
		for i, d := range digests {
			_ = s.readInto(b, i, d) // its content stays nil
		}
		return b
	}
	if s.hungReads.Load() > 0 { // each would take another thread, and make its reader wait again
		b.Release()
		return nil
	}
	var leftBehind atomic.Bool
	var panicked *panics.Error
	hung, done := time.NewTimer(hungRead), make(chan struct{})
	go func() {
		defer close(done)
		panicked = panics.Catch(func() {
			for i := 0; i < len(digests) && !leftBehind.Load(); i++ {
				_ = s.readInto(b, i, digests[i]) // as above
				hung.Reset(hungRead)
			}
		})
	}()
	select {
	case <-done:
		if panicked != nil {
			panic(panicked)
		}
		return b
	case <-hung.C:
		leftBehind.Store(true)
		s.hungReads.Add(1)
		go func() {
			<-done
			s.hungReads.Add(-1)
		}()
		return nil
	}
}
