package replicate

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/wire"
)

// trickling is a connection that lets out one small payload's worth at a time, often enough never to seem silent.
type trickling struct {
	net.Conn
	begun func()
}

func (c trickling) Write(b []byte) (written int, err error) {
	const pieceBytes = 200
	c.begun()
	for written < len(b) && err == nil {
		time.Sleep(viewHedgeAfter / 15)
		var n int
		n, err = c.Conn.Write(b[written:min(written+pieceBytes, len(b))])
		written += n
	}
	return written, err
}

// A node that has just started knows nothing against any peer, and may begin to fetch from one with a narrow link.
func TestAFetchGoesRoundAPeerThatTurnsOutToBeLagging(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(20_000, 100) // which would trickle for over a minute
	must(t, nodes[1].store.Put(items, 1))
	must(t, nodes[2].store.Put(items, 1))
	narrow := nodes[1]
	// A push that is never answered makes the peer lag, a moment after the fetch from it has begun.
	lag := sync.OnceFunc(func() { nodes[0].health.Peer(narrow.self).Pushes.Begin() })
	narrow.network.Handle(fetchService, func(from string, raw net.Conn) { narrow.serveFetches(from, trickling{raw, lag}) })

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for range 2 { // the peers take turns to be asked first
		must(t, nodes[0].View(ctx, items, func(int, []byte) {}))
	}
}

// A node that replays its log asks for payloads that every peer has dropped since. Its repair must not wait on those
// for a peer with which no handshake finishes, as on a path that loses large packets.
func TestAFetchDoesNotWaitOutTheDialOfASilentPeer(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	nodes[2].outages.Add(1)
	err := nodes[0].View(t.Context(), newItems(1, 100), func(int, []byte) {})
	// A node would take a cancelled context for its own loss of the majority, and tell its reader so.
	if !errors.Is(err, ErrUnreachable) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v", err)
	}
}

// A node that replays its log holds payloads that every peer has dropped, and then drops them too.
func TestARepairDoesNotWaitForANarrowPeerToDenyWhatIsNoLongerMissing(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	dropped, live := newItems(repairBatchItems, 100), newItems(1, 100)
	must(t, nodes[1].store.Put(live, 1))
	asked := make(chan struct{})
	noteQuestion := sync.OnceFunc(func() { close(asked) })
	nodes[2].network.Handle(fetchService, func(_ string, conn net.Conn) {
		noteQuestion()
		for reply := le.AppendUint32(nil, absent); pace.Sleep(t.Context(), silenceTimeout/4); { // which takes over a minute and a half
			if _, err := conn.Write(reply); err != nil {
				return
			}
		}
	})
	nodes[0].hold(dropped)
	<-asked
	for _, item := range dropped {
		nodes[0].store.Release(item.Digest, 0)
	}
	nodes[0].hold(live)
	eventually(t, "the repair goes on to the next payload", func() bool { return nodes[0].has(live) })
}

// The slow peer never falls silent, and does not say that it is slow, as when every receipt needs it.
func TestARepairDoesNotWaitForAPeerThatTricklesWhileAnotherHasThePayloads(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(4*repairBatchItems, 100) // the batches take turns at the peers
	for _, n := range nodes[1:] {
		must(t, n.store.Put(items, 1))
	}
	nodes[2].network.Handle(fetchService, func(_ string, conn net.Conn) {
		request := make([]byte, 4+repairBatchItems*len(wire.Digest{}))
		if _, err := io.ReadFull(conn, request[:4]); err != nil {
			return
		}
		digests := request[4:][:int(le.Uint32(request))*len(wire.Digest{})]
		if _, err := io.ReadFull(conn, digests); err != nil {
			return
		}
		for d := range slices.Chunk(digests, len(wire.Digest{})) { // a whole batch takes over a minute
			err := nodes[2].store.ViewStored(wire.Digest(d), func(data []byte) {
				_, _ = conn.Write(append(le.AppendUint32(nil, uint32(len(data))), data...))
			})
			if err != nil || !pace.Sleep(t.Context(), repairHedgeAfter/3) {
				return
			}
		}
	})
	nodes[0].hold(items)
	eventually(t, "the repair is done", func() bool { return nodes[0].has(items) })
}

// One quick try is proof enough, so a busy machine only takes more of them.
func TestANodeThatCatchesUpDoesNotWaitOutItsPatienceAtANarrowPeer(t *testing.T) {
	t.Parallel()
	eventually(t, "a batch leaves the narrow peer early", func() bool {
		nodes, items := startNodes(t, 3, ""), newItems(1, 100)
		nodes[0].fenced.Store(true)
		must(t, nodes[1].store.Put(items, 1))
		var asked atomic.Bool
		nodes[2].network.Handle(fetchService, func(_ string, conn net.Conn) {
			asked.Store(true)
			_, _ = io.Copy(io.Discard, conn)
		})
		began := time.Now()
		for range 2 { // the batches take turns at the peers
			if rest, _ := nodes[0].gather(t.Context(), items, []int{0}, forRepair, func(int, []byte) bool { return true }); len(rest) > 0 {
				return false
			}
		}
		return asked.Load() && time.Since(began) < repairHedgeAfter
	})
}
