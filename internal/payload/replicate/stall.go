package replicate

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/health"
)

// ErrStalled means that a save was given up because too many of its owners had stopped syncing anything.
var ErrStalled = errors.New("too many owners of some payloads have stopped storing")

// looksStalled says whether the save cannot succeed even with every owner that is making progress.
//
// An owner behind a crowded link or disk is slow but makes progress, and must be waited for. Refusing then
// would only have the sites send their uploads again, and crowd it further.
func (s *saving) looksStalled(m *ledger.Membership, synced []uint64) bool {
	if time.Since(s.began) < health.StalledAfter {
		return false
	}
	able := slices.Clone(synced)
	for _, h := range s.holders {
		if s.health.Peer(h.Name).Stores() && !slices.Contains(able, h.Replica) {
			able = append(able, h.Replica)
		}
	}
	return !m.Covers(able, s.partitions)
}
