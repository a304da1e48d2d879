package payload

import (
	"context"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Watch notices the arrival of some payloads, even of one that is gone again before anyone looks.
type Watch struct {
	store   *Store
	digests []wire.Digest
	// arrived has an element for each digest, which the lock of that digest's part guards.
	arrived []bool
}

// Watch begins to watch for payloads. The caller must call Stop.
func (s *Store) Watch(digests []wire.Digest) *Watch {
	w := &Watch{store: s, digests: digests, arrived: make([]bool, len(digests))}
	for i := range digests {
		p := s.table.lock(&digests[i])
		if p.watched == nil {
			p.watched = map[wire.Digest][]*bool{}
		}
		p.watched[digests[i]] = append(p.watched[digests[i]], &w.arrived[i])
		p.mu.Unlock()
	}
	return w
}

// Arrived says whether a copy of payload i has been synced since the watch began.
func (w *Watch) Arrived(i int) bool {
	p := w.store.table.lock(&w.digests[i])
	defer p.mu.Unlock()
	return w.arrived[i]
}

// Stop ends the watch.
func (w *Watch) Stop() {
	for i, d := range w.digests {
		p := w.store.table.lock(&d)
		others := slices.DeleteFunc(p.watched[d], func(arrived *bool) bool { return arrived == &w.arrived[i] })
		if len(others) > 0 {
			p.watched[d] = others
		} else {
			delete(p.watched, d)
		}
		if len(p.watched) == 0 {
			p.watched = nil
		}
		p.mu.Unlock()
	}
}

// noteArrival needs the part's lock. There is hardly ever a watch, and then it costs one comparison.
func (p *part) noteArrival(d *wire.Digest) {
	if p.watched == nil {
		return
	}
	for _, arrived := range p.watched[*d] {
		*arrived = true
	}
}

// AwaitWrites returns once every write that had begun before the call has been synced or has failed.
// Later writes wait meanwhile, so it is for rare occasions.
func (s *Store) AwaitWrites(ctx context.Context) error {
	if err := s.queue.room.Acquire(ctx, backlogBytes); err != nil {
		return err
	}
	s.queue.room.Release(backlogBytes)
	return s.failed() // after a failed sync, nobody knows what the disk holds
}
