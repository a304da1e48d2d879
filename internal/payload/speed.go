package payload

import (
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

// slowestBytesPerS is the slowest disk whose queue is told from slow syncs.
const slowestBytesPerS = 4e6

// speed is what the store has measured of its disk, for admission to steer by.
type speed struct{ perMiB, sync pace.Quickest }

// TimePerMiB is the best that the recent commits have done. Small ones understate the disk's speed.
func (s *Store) TimePerMiB() time.Duration { return s.speed.perMiB.Get() }

// SyncTime is how long the disk takes for a sync that carries nothing and meets no queue.
func (s *Store) SyncTime() time.Duration { return s.speed.sync.Get() }

// TimeEmptySync times such a sync of another file on this disk.
//
// The SyncTime rises only by what the payloads that were written meanwhile cannot explain. Otherwise a queue would pass
// for slow syncs, and admission would answer with a longer queue.
func (s *Store) TimeEmptySync() (ended func()) {
	began, ahead := time.Now(), s.space.promisedBytes.Load()-s.writtenBytes.Load()
	return func() {
		took, known := time.Since(began), s.SyncTime()
		longestQueue := time.Duration(float64(ahead+s.writtenBytes.Load()) / slowestBytesPerS * float64(time.Second))
		if took <= known {
			s.speed.sync.Add(took)
		} else if took-longestQueue >= known {
			s.speed.sync.Add(took - longestQueue)
		}
	}
}
