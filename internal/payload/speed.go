package payload

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

// speed is what the store has measured of its disk, for admission to steer by.
type speed struct {
	perMiB, sync pace.Quickest
	// writing counts the writes that are under way, and wroteAt is when one last ended.
	writing atomic.Int32
	wroteAt atomic.Pointer[time.Time]
}

func (sp *speed) endWrite() {
	sp.wroteAt.Store(new(time.Now()))
	sp.writing.Add(-1)
}

// TimePerMiB is the best that the recent commits have done. Small ones understate the disk's speed.
func (s *Store) TimePerMiB() time.Duration { return s.speed.perMiB.Get() }

// SyncTime is how long the disk takes for a sync that carries nothing and meets no queue.
func (s *Store) SyncTime() time.Duration { return s.speed.sync.Get() }

// NoteEmptySync takes such a sync of another file on this disk, which has just ended.
//
// One that payloads may have held up can only lower the SyncTime. Otherwise a queue would pass for slow syncs, and admission
// would answer with a longer queue. If syncs are really slow, the store soon falls idle while its uploads wait for the ledger.
func (s *Store) NoteEmptySync(began time.Time) {
	sp, took := &s.speed, time.Since(began)
	besideWrites := sp.writing.Load() > 0
	if at := sp.wroteAt.Load(); at != nil && at.After(began) {
		besideWrites = true
	}
	if !besideWrites || took < sp.sync.Get() {
		sp.sync.Add(took)
	}
}
