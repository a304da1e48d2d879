package payload

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// A node that is behind its earlier self collects nothing, since a later entry may use a payload that looks dead.
// If it has no room for those entries, it frees the payloads that nodes which have applied them do not need either.

// HoldBack takes the place of Collect for such a node. Its cutoff counts only for ForgetUnneeded.
func (s *Store) HoldBack(cutoff uint64) { s.heldBack.Store(cutoff) }

func (s *Store) safeHeldBackCutoff() uint64 { return s.safe(&s.heldBack) }

// ForgetUnneeded lets the background reclaim the payloads that look dead, and that unneeded gives back.
// That is called for each file that has any, until it fails.
func (s *Store) ForgetUnneeded(unneeded func([]wire.Digest) ([]wire.Digest, error)) (forgotten int) {
	for _, g := range s.segments.all() {
		digests := s.lookingDead(g)
		if len(digests) == 0 {
			continue
		}
		digests, err := unneeded(digests)
		if err != nil {
			break
		}
		s.reclaiming.Lock()
		for i := range digests {
			if s.forgetIfDeadBy(s.safeHeldBackCutoff, g, &digests[i]) {
				forgotten++
			}
		}
		s.reclaiming.Unlock()
	}
	return forgotten
}

func (s *Store) lookingDead(g *segment) (digests []wire.Digest) {
	s.reclaiming.Lock()
	defer s.reclaiming.Unlock()
	cutoff := s.safeHeldBackCutoff()
	if !g.sealed.Load() || cutoff <= g.oldest || g.placedBytes.Load() <= g.heldBytes.Load() {
		return nil
	}
	for _, r := range s.recordsOf(g) {
		if e := s.table.get(&r.digest); e.isDeadIn(g, cutoff) {
			digests = append(digests, r.digest)
		}
	}
	return digests
}

// Referenced says of each payload whether it has a reference. While the references are incomplete, all have.
func (s *Store) Referenced(digests []wire.Digest) []bool {
	recounts, counted := s.recounts.Load(), s.counted.Load()
	referenced := make([]bool, len(digests))
	for i := range digests {
		e := s.table.get(&digests[i])
		referenced[i] = e.references > 0 || e.recounted > 0
	}
	if !counted || !s.counted.Load() || s.recounts.Load() != recounts {
		return slices.Repeat([]bool{true}, len(digests))
	}
	return referenced
}
