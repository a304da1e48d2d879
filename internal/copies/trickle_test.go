package copies

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/peer"
)

// trickling is a request whose answer lets out one small payload's worth at a time, often enough never to seem silent.
type trickling struct {
	*peer.Request
	begun func()
}

func (c trickling) Write(b []byte) (written int, err error) {
	const pieceBytes = 200
	c.begun()
	for written < len(b) && err == nil {
		time.Sleep(viewPatience / 15)
		var n int
		n, err = c.Request.Write(b[written:min(written+pieceBytes, len(b))])
		written += n
		if err == nil {
			err = c.Flush()
		}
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
	narrow.network.Answer(narrow.ctx, fetchEndpoint, func(r *peer.Request) error { return narrow.serveFetch(r.From, trickling{r, lag}) })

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
	began := time.Now()
	err := nodes[0].View(t.Context(), newItems(1, 100), func(int, []byte) {})
	if took := time.Since(began); !errors.Is(err, ErrUnreachable) || took > 4*time.Second {
		t.Errorf("after %v, the error is %v", took, err)
	}
}

// A node takes a cancelled context for its own loss of the majority, and would tell its reader so.
func TestAFetchThatIsGivenUpDoesNotPassForACancelledRequest(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	nodes[2].outages.Add(1)
	err := nodes[0].View(t.Context(), newItems(1, 100), func(int, []byte) {})
	if !errors.Is(err, ErrUnreachable) || errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v", err)
	}
}
