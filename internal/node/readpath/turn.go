package readpath

// A shard has a turn under each of its keys, and they are of two kinds:
//
//   - The turn of the newest version (forLabels, forListAlone) lets this node's readers, and its peers', share one result.
//     Its holder may wait for a turn of the second kind, if the shard is divided.
//   - The turn of the given lists (forGivenLists, forLateLists) guards sums that any version may use. Its holder waits for no other.
//
// A read holds neither while it is passed to a peer, so no circle of waits can form.

// tryTurn takes the turn if it is free.
func (s *cachedShard) tryTurn() bool {
	select {
	case s.turn <- struct{}{}:
		return true
	default:
		return false
	}
}

// awaitTurn returns once the caller holds the shard's turn, which it must then end.
// After a wait it holds no permit, so that one who finds the work done does not keep the turn while it queues for a processor.
func (r *reader) awaitTurn(s *cachedShard) error {
	if s.tryTurn() {
		return nil
	}
	r.lease.yield()
	ctx, cancel := r.waitContext()
	defer cancel()
	select {
	case s.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *cachedShard) endTurn() { <-s.turn }
