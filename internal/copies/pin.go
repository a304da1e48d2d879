package copies

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/pace"
	"github.com/lanternway/logitx/internal/peer"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// pinsLast is how long a peer keeps the pins of a node that has gone quiet.
	pinsLast = time.Minute
	// pinAgainAfter is the pause after the pins at a peer have been lost, or could not be set.
	pinAgainAfter = 500 * time.Millisecond
)

// NeedsPeers says whether this node cannot count on its own disk for these payloads of a group:
// it does not hold the group, or it lacks some, as it does while it lags or its disk is full.
func (c *Copies) NeedsPeers(group uint32, digests []wire.Digest) bool {
	return !c.cluster.Membership().HeldBy(c.self).Has(group) ||
		slices.ContainsFunc(digests, func(d wire.Digest) bool { return !c.store.Has(d) })
}

// PinAtPeers has the other holders of the groups keep these payloads, until unpin is called.
// It does not wait for them. A pin that is lost, as when a peer restarts, can only make a later View fail.
func (c *Copies) PinAtPeers(groups map[uint32][]wire.Digest) (unpin func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var pinning sync.WaitGroup
	m := c.cluster.Membership()
	for i := range m.Members {
		if m.Members[i].Name == c.self {
			continue
		}
		var digests []wire.Digest
		theirs := m.Members[i].Held()
		for group, some := range groups {
			if theirs.Has(group) {
				digests = append(digests, some...)
			}
		}
		if len(digests) > 0 {
			l := c.linkTo(&m.Members[i])
			pinning.Go(func() {
				for l.pin(ctx, digests); pace.Sleep(ctx, pinAgainAfter); {
					l.pin(ctx, digests)
				}
			})
		}
	}
	return func() {
		cancel()
		pinning.Wait()
	}
}

// pin holds the pins for as long as one stream lasts.
func (l *link) pin(ctx context.Context, digests []wire.Digest) {
	stream, err := l.network.Open(ctx, l.to, pinEndpoint)
	if err != nil {
		return
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	send := func(digests []wire.Digest) bool {
		_, err := stream.Write(appendList(nil, digests))
		return err == nil
	}
	for some := range slices.Chunk(digests, maxFetchDigests) {
		if !send(some) {
			return
		}
	}
	for pace.Sleep(ctx, heartbeat) && send(nil) {
	}
}

// servePins keeps payloads until the request is cut off or falls silent.
func (c *Copies) servePins(request *peer.Request) error {
	for {
		digests, err := readList(request, maxFetchDigests)
		if err != nil {
			return err
		}
		if len(digests) > 0 {
			defer c.store.Pin(digests)()
		}
	}
}
