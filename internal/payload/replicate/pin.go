package replicate

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// pinsLast is how long a peer keeps the pins of a node that has gone quiet.
const pinsLast = time.Minute

// NeedsPeers says whether this node cannot count on its own disk for these payloads of a group:
// it does not hold the group, or it lacks some, as it does while it lags or its disk is full.
func (c *Copies) NeedsPeers(group uint32, digests []wire.Digest) bool {
	return !c.cluster.Membership().HeldBy(c.self).Has(group) ||
		slices.ContainsFunc(digests, func(d wire.Digest) bool { return !c.store.Has(d) })
}

// PinAtPeers has the other holders of the groups keep these payloads, until unpin is called.
// It does not wait for them. A pin that is lost, as when a peer restarts, can only make a later View fail.
func (c *Copies) PinAtPeers(groups map[uint32][]wire.Digest, f payload.Firmness) (unpin func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var pinning sync.WaitGroup
	m := c.cluster.Membership()
	for i := range m.Members {
		if m.Members[i].Name == c.self {
			continue
		}
		var digests [][]wire.Digest // not copied, since a backup has millions for each peer
		theirs := m.Members[i].Held()
		for group, some := range groups {
			if theirs.Has(group) && len(some) > 0 {
				digests = append(digests, some)
			}
		}
		if len(digests) > 0 {
			l := c.linkTo(&m.Members[i])
			pinning.Go(func() {
				for l.pin(ctx, digests, f); pace.Sleep(ctx, dialEvery); {
					l.pin(ctx, digests, f)
				}
			})
		}
	}
	return func() {
		cancel()
		pinning.Wait()
	}
}

// pin holds the pins for as long as one connection lasts.
func (l *link) pin(ctx context.Context, lists [][]wire.Digest, f payload.Firmness) {
	conn, err := l.dial(ctx, pinService)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var request []byte
	send := func(digests []wire.Digest) bool {
		request = append(le.AppendUint32(request[:0], uint32(len(digests))), byte(f))
		for i := range digests {
			request = append(request, digests[i][:]...)
		}
		_, err := conn.Write(request)
		return err == nil
	}
	// Short lists go together, since the peer keeps some memory for each request.
	waiting := make([]wire.Digest, 0, maxFetchDigests)
	for _, list := range lists {
		for _, d := range list {
			if waiting = append(waiting, d); len(waiting) < maxFetchDigests {
				continue
			}
			if !send(waiting) {
				return
			}
			waiting = waiting[:0]
		}
	}
	if !send(waiting) {
		return
	}
	for pace.Sleep(ctx, heartbeat) && send(nil) {
	}
}

func (c *Copies) servePins(_ string, raw net.Conn) {
	defer context.AfterFunc(c.ctx, func() { _ = raw.Close() })()
	conn := &idleTimeoutConn{Conn: raw, idleTimeout: pinsLast}
	for header := make([]byte, 4+1); ; {
		if _, err := io.ReadFull(conn, header); err != nil {
			return
		}
		count, f := le.Uint32(header), payload.Firmness(header[4])
		if count > maxFetchDigests || f > payload.WhileRoom {
			return
		}
		digests := make([]wire.Digest, count)
		for i := range digests {
			if _, err := io.ReadFull(conn, digests[i][:]); err != nil {
				return
			}
		}
		if len(digests) > 0 {
			defer c.store.Pin(digests, f)()
		}
	}
}
