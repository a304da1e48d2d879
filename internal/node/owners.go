package node

import (
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

const (
	// blockedFor is how long a group stays blocked after a stalled save has ended. It is long enough for
	// the next save to show whether the owners are still stalled, before any upload waits for them again.
	blockedFor = 2 * health.StalledAfter
	// maxDetachedBytes bounds the refused uploads that one group of owners is still being given. The batch
	// that passes the bound is the last, so an upload of any size can have its turn.
	maxDetachedBytes = 2 << 20
	// longestPause leaves most of the time that admission allows an upload to its save and its commit.
	longestPause = timing.QueueAim / 4
)

// An ownerGroup is the shards whose payloads are counted on the same nodes. A cluster without zones has one.
//
// A batch never mixes groups, and waits only for the earlier batches of its own group. So when too many of one
// group's owners fail, the other groups go on, and a site's revisions of one shard still keep their order.
//
// That is not enough by itself, since an upload that waits also holds room in the node, and holds back the answers
// to the frames behind it in its request. So nothing waits for a group whose owners have stalled. Its uploads are refused
// at once, which tells the site nothing about whether they counted, and a few are detached: copied, and saved
// with nobody waiting. Those show when the owners are back. If the owners are merely very slow,
// a detached upload counts in the end, and the site's retry finds its receipt.
type ownerGroup struct {
	// alone is true of a group that has every shard. It holds up no other, so it is never blocked.
	alone bool
	line  line

	mu            sync.Mutex
	stalled       int // saves in progress that have stalled
	blockedUntil  time.Time
	detachedBytes int
}

func (g *ownerGroup) blocked() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stalled > 0 || time.Now().Before(g.blockedUntil)
}

// block notes that a stalled save has been given up.
func (g *ownerGroup) block() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.blockedUntil = time.Now().Add(blockedFor)
}

// detachedStalled keeps the group blocked until the save of detached uploads has ended.
func (g *ownerGroup) detachedStalled() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stalled++
}

// detachedEnded lets the group go on, unless that save had stalled. If it ended by learning why
// it cannot succeed, it is explained: the next will learn that at once, so the group need not stay blocked.
func (g *ownerGroup) detachedEnded(hadStalled, explained bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if hadStalled {
		g.stalled--
	}
	if hadStalled && !explained {
		g.blockedUntil = time.Now().Add(blockedFor)
	} else {
		g.blockedUntil = time.Time{}
	}
}

// reserve takes room for a detached upload, if there is any left.
func (g *ownerGroup) reserve(bytes int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.detachedBytes >= maxDetachedBytes {
		return false
	}
	g.detachedBytes += bytes
	return true
}

func (g *ownerGroup) release(bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.detachedBytes -= bytes
}

// ownerGroups finds the group of each shard. It belongs to Node.gather.
type ownerGroups struct {
	members *ledger.Membership
	// byPartitions lets a group outlive a change of the membership that leaves its shards together.
	byPartitions map[ledger.Partitions]*ownerGroup
	ofPartition  [roster.PartitionCount]*ownerGroup
}

// split deals uploads into their groups, and keeps their order within each.
func (gs *ownerGroups) split(members *ledger.Membership, uploads []*Upload) map[*ownerGroup][]*Upload {
	if members != gs.members {
		gs.regroup(members)
	}
	if first := gs.ofPartition[0]; first.alone {
		return map[*ownerGroup][]*Upload{first: uploads}
	}
	dealt := make(map[*ownerGroup][]*Upload, len(gs.byPartitions))
	for _, u := range uploads {
		g := gs.ofPartition[u.record.Shard%roster.PartitionCount]
		dealt[g] = append(dealt[g], u)
	}
	return dealt
}

// pause is how long uploads gather, given how long they would without zones. A node has a smaller part of the uploads
// the more nodes there are, and cuts it into more batches. Each batch costs its owners and the ledger the same whatever its size.
func (gs *ownerGroups) pause(withoutZones time.Duration) time.Duration {
	return max(withoutZones, min(withoutZones*time.Duration(len(gs.byPartitions)), longestPause))
}

func (gs *ownerGroups) regroup(members *ledger.Membership) {
	before := gs.byPartitions
	gs.members = members
	gs.byPartitions = map[ledger.Partitions]*ownerGroup{}
	for _, set := range partitionsByOwners(members) {
		g := before[set]
		if g == nil {
			g = &ownerGroup{alone: set == roster.Everything}
		}
		gs.byPartitions[set] = g
		for partition := range set.All() {
			gs.ofPartition[partition] = g
		}
	}
}

// partitionsByOwners cuts the partitions into the fewest sets of which each member keeps all or nothing.
func partitionsByOwners(members *ledger.Membership) []ledger.Partitions {
	sets := []ledger.Partitions{roster.Everything}
	for i := range members.Members {
		kept := members.Members[i].Kept()
		var finer []ledger.Partitions
		for _, set := range sets {
			for _, part := range []ledger.Partitions{set.And(kept), set.Without(kept)} {
				if !part.IsZero() {
					finer = append(finer, part)
				}
			}
		}
		sets = finer
	}
	return sets
}
