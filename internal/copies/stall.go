package copies

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
)

// ErrStalled means that a save was given up because too many of its owners had stopped syncing anything.
var ErrStalled = errors.New("too many owners of some payloads have stopped storing")

// StalledAfter is how long an owner may sync nothing that this node has sent, while a save waits for it,
// before it counts as stalled. A client that has heard nothing for this long tries another node in any case.
const StalledAfter = time.Second

// processStart lets a reading of the monotonic clock be kept in an atomic integer.
var processStart = time.Now()

// progress is when a node last synced, and could be counted for, anything that this node gave it.
type progress struct{ at atomic.Int64 }

func (p *progress) note(o outcome) {
	if o == synced {
		p.at.Store(int64(time.Since(processStart)))
	}
}

func (p *progress) isRecent() bool {
	return time.Since(processStart)-time.Duration(p.at.Load()) < StalledAfter
}

// looksStalled says whether the save cannot succeed even with every owner that is making progress.
//
// An owner behind a crowded link or disk is slow but makes progress, and must be waited for. Refusing then
// would only have the sites send their uploads again, and crowd it further.
func (s *saving) looksStalled(m *ledger.Membership, synced []uint64) bool {
	if time.Since(s.began) < StalledAfter {
		return false
	}
	able := slices.Clone(synced)
	for _, h := range s.holders {
		p := &s.ownProgress
		if h.Name != s.self {
			p = &s.linkTo(h.Member).progress
		}
		if p.isRecent() && !slices.Contains(able, h.Replica) {
			able = append(able, h.Replica)
		}
	}
	return !m.Covers(able, s.slices)
}
