package node

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// mostScoreBytesToSend bounds what the leader may have to send of the scores that are on their way, from all nodes and to all.
// That is about a quarter of a second of its link. Three nodes reach it only with thousands of sites.
const mostScoreBytesToSend = 128 << 20

// scoreQueue keeps a burst of scores at the nodes that took them, in order of arrival. In the log they would
// stand in front of every read, and of the uploads of the sites that have their scores already.
type scoreQueue struct {
	once sync.Once
	room *semaphore.Weighted
}

// enter waits until a score of so many bytes may be proposed, in a cluster of so many nodes. The caller calls leave once it is applied.
func (q *scoreQueue) enter(ctx context.Context, bytes, nodes int) (leave func(), err error) {
	q.once.Do(func() { q.room = semaphore.NewWeighted(mostScoreBytesToSend) })
	// Each node has an equal share, and each score goes to all but one. A few of the largest still go together.
	weight := min(int64(bytes)*int64(nodes)*int64(nodes-1), mostScoreBytesToSend/4)
	if q.room.Acquire(ctx, weight) != nil {
		return nil, refuseWaitingScore(ctx)
	}
	return func() { q.room.Release(weight) }, nil
}
