package replicate

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/payload/inquiry"
	"github.com/lanternway/logitx/internal/wire"
)

func digestsOf(items []payload.Item) (digests []wire.Digest) {
	for _, item := range items {
		digests = append(digests, item.Digest)
	}
	return digests
}

// askFirst begins a round that every member answers.
func askFirst(t *testing.T, n *node, items []payload.Item) (round *inquiry.Round, hearing *Hearing) {
	eventually(t, "every member answers", func() bool {
		round = inquiry.Begin(n.Membership(), digestsOf(items))
		hearing = n.Ask(t.Context(), round)
		t.Cleanup(hearing.Close)
		return len(round.Silent()) == 0
	})
	return round, hearing
}

func TestARoundFindsOnlyWhatEveryMemberHasLackedAllAlong(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(5, 100)
	nowhere, miscopied, there, arrivesHere, arrivesThere := items[0], items[1], items[2:3], items[3:4], items[4:5]
	must(t, nodes[1].store.Put([]payload.Item{{Digest: miscopied.Digest, Data: nowhere.Data}}, 1))
	must(t, nodes[2].store.Put(there, 1))
	nodes[2].fenced.Store(true)

	round, hearing := askFirst(t, nodes[0], items)
	if suspects := round.Suspects(); len(suspects) != 4 || slices.Contains(suspects, there[0].Digest) {
		t.Fatalf("%d suspects", len(suspects))
	}
	must(t, nodes[0].store.Put(arrivesHere, 1))
	must(t, nodes[1].store.Put(arrivesThere, 1))
	hearing.AskAgain(t.Context())
	if lost := round.Lost(); !slices.Equal(lost, []wire.Digest{nowhere.Digest, miscopied.Digest}) {
		t.Fatalf("%d payloads would be declared lost, and 2 are on no node", len(lost))
	}
}

func TestAWriteInFlightIsNotALack(t *testing.T) {
	t.Parallel()
	n, items := startNodes(t, 1, "")[0], newItems(1, 100)
	n.stall.Lock()
	resume := sync.OnceFunc(n.stall.Unlock)
	defer resume()
	must(t, n.store.Append(t.Context(), items, 1, func(error) {}))

	round, hearing := askFirst(t, n, items)
	briefly, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	hearing.AskAgain(briefly)
	if len(round.Lost()) > 0 {
		t.Fatal("lost while its sync is under way")
	}
	resume()
	hearing.AskAgain(t.Context())
	if len(round.Lost()) > 0 {
		t.Fatal("lost although it has been synced")
	}
}

func TestAReadErrorIsNotALack(t *testing.T) {
	t.Parallel()
	nodes, items := startNodes(t, 3, ""), newItems(2, 100)
	for i, n := range nodes[:2] { // the node that asks, and one that is asked
		must(t, n.store.Put(items[i:i+1], 1))
		n.readsFail.Store(true)
	}
	for range 2 { // by the second round the copies are known to be unreadable
		if round, _ := askFirst(t, nodes[0], items); len(round.Suspects()) > 0 {
			t.Fatal("a copy that could not be read was taken for a lack")
		}
	}
	if nodes[0].has(items[:1]) || nodes[1].has(items[1:]) {
		t.Fatal("the reads did not fail")
	}
}

func TestAMemberThatFallsSilentEndsTheRound(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	round, hearing := askFirst(t, nodes[0], newItems(1, 100))
	nodes[2].outages.Add(1)
	hearing.AskAgain(t.Context())
	if len(round.Lost()) > 0 {
		t.Fatal("silence was taken for a lack")
	}
}
