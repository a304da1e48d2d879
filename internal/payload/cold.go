package payload

import (
	"context"
	"time"
)

// A disk serves its requests roughly in turn. On a store that is larger than memory, hundreds of readers may each be
// waiting for it, and every step of every sync would then wait for all of them. So reads that are likely to need a busy
// disk queue here instead, where writes pass them by. Reads from the page cache, or from a disk that keeps up, do not.
const (
	// maxColdReads keep a disk busy, and take one of 3,000 operations a second 5 ms.
	maxColdReads = 16
	// A segment is cold from a read that has taken slowRead, until quickReadsToWarm in a row have not.
	slowRead         = time.Millisecond
	quickReadsToWarm = 64
	// hungRead is far longer than any working disk takes for maxColdReads. A read that has taken so long makes way for another.
	hungRead = 500 * time.Millisecond
)

// inTurn runs a read of the segment g, unless the store closes while it waits.
func (s *Store) inTurn(g *segment, read func()) { g.inTurn(s.ctx, g.coldReads, s.coldReads, read) }

// inTurn waits for a place of the segment's and one of the store's if the segment is cold, and runs the read unless ctx has ended first.
//
// A read keeps its place at the segment even if it hangs. So the other readers of a hung file wait there, and not in the store's queue.
func (g *segment) inTurn(ctx context.Context, ownPlaces, places chan struct{}, read func()) {
	cold := g.coldness.Load() > 0
	if cold {
		if !takePlace(ctx, ownPlaces) {
			return
		}
		defer func() { <-ownPlaces }()
		if !takePlace(ctx, places) {
			return
		}
		makeWay := time.AfterFunc(hungRead, func() { <-places })
		defer func() {
			if makeWay.Stop() {
				<-places
			}
		}()
	}
	began := time.Now()
	read()
	if time.Since(began) >= slowRead {
		g.coldness.Store(quickReadsToWarm)
	} else if cold {
		g.coldness.Add(-1)
	}
}

// takePlace fails if ctx ends first.
func takePlace(ctx context.Context, places chan<- struct{}) bool {
	select {
	case places <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
