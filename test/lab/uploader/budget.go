package uploader

import (
	"math/rand/v2"
	"time"
)

const (
	// A site may leave freeMoves nodes for their silence in quick succession, and then one in about moveEvery.
	// Faults do not come faster. Silence that does is a cluster's that is too busy, and the handshakes would keep it so.
	freeMoves = 4
	moveEvery = 8 * time.Second
)

// A budget limits how often a site gives up a connection that has not failed. All others that it opens are kept, so this
// also bounds its handshakes.
type budget struct{ repaidAt time.Time }

// spend is jittered, so that sites which ran out together do not dial together.
func (b *budget) spend(now time.Time) {
	b.repaidAt = now.Add(max(b.repaidAt.Sub(now), 0) + moveEvery/2 + rand.N(moveEvery/2))
}

// allowsAt is when the site may next move.
func (b *budget) allowsAt() time.Time { return b.repaidAt.Add(-(freeMoves - 1) * moveEvery) }

// isOwing is true after several moves in quick succession. The site then does not go home, which is one more.
func (b *budget) isOwing(now time.Time) bool { return b.repaidAt.Sub(now) > moveEvery }
