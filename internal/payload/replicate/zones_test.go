package replicate

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// startZones has n0, n1 and n2 hold the even groups, each in its zone, and n3, n4 and n5 the odd ones.
func startZones(t *testing.T) (nodes []*node, even, odd []payload.Item) {
	nodes = startNodes(t, 6, "")
	members := slices.Clone(nodes[0].Membership().Members)
	for i := range members {
		members[i].Zone = string(rune('a' + i%3))
	}
	m := roster.Found(members)
	for i := range members {
		m.Members[i].Replica = members[i].Replica
	}
	nodes[0].membership.Store(m)
	even, odd = newItems(3, 100), newItems(3, 100)
	for i := range even {
		even[i].Group, odd[i].Group = uint32(2*i), uint32(2*i+1)
	}
	return nodes, even, odd
}

func TestEachItemGoesToItsHoldersAlone(t *testing.T) {
	nodes, even, odd := startZones(t)
	all := slices.Concat(even, odd)
	_, err := nodes[0].save(t.Context(), all)
	must(t, err)
	for i, n := range nodes {
		own, others := even, odd
		if i >= 3 {
			own, others = odd, even
		}
		n.hold(own)
		eventually(t, "a holder has its items", func() bool { return n.has(own) })
		if n.has(others[:1]) {
			t.Errorf("n%d was sent what it does not hold", i)
		}
	}
	seen := 0
	if must(t, nodes[1].View(t.Context(), all, func(int, []byte) { seen++ })); seen != len(all) {
		t.Errorf("saw %d of %d", seen, len(all))
	}
}

func TestAMajorityOfNodesIsNoMajorityOfZones(t *testing.T) {
	nodes, even, odd := startZones(t)
	nodes[4].fenced.Store(true)
	nodes[5].fenced.Store(true)
	_, err := nodes[0].save(t.Context(), even)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if replicas, err := nodes[0].save(ctx, slices.Concat(even, odd)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("saved on %v: %v", replicas, err)
	}
	nodes[4].outages.Add(1)
	nodes[5].outages.Add(1)
	if _, err := nodes[0].save(t.Context(), odd); !errors.Is(err, ErrBeyondReach) {
		t.Error(err)
	}
	eventually(t, "the odd groups alone are beyond reach", func() bool {
		beyond := nodes[0].BeyondReach()
		return beyond.Has(1) && !beyond.Has(0)
	})
}

func TestPinsAtPeersKeepWhatNoReceiptUses(t *testing.T) {
	nodes, _, _ := startZones(t)
	pinsOutlastReceipts(t, nodes[0], nodes[3])
}

// A node whose disk is full holds every group, and lacks what came since.
func TestANodePinsAtPeersWhatItShouldHaveAndLacks(t *testing.T) {
	nodes := startNodes(t, 3, "")
	items := newItems(2, 100)
	must(t, nodes[0].store.Put(items[:1], 1))
	here, absent := items[0].Digest, items[1].Digest
	if nodes[0].NeedsPeers(1, []wire.Digest{here}) || !nodes[0].NeedsPeers(1, []wire.Digest{here, absent}) {
		t.Error("it needs its peers just when it lacks a payload")
	}
	pinsOutlastReceipts(t, nodes[0], nodes[1])
}

func pinsOutlastReceipts(t *testing.T, asker, holder *node) {
	holder.store.Collect(1000)
	// Nothing says when a pin has arrived, so a try in which it came too late is repeated.
	eventually(t, "a pinned payload outlasts another", func() bool {
		items := newItems(2, 100)
		holder.hold(items)
		must(t, holder.store.Put(items, 1))
		unpin := asker.PinAtPeers(map[uint32][]wire.Digest{1: {items[0].Digest}}, payload.Firm)
		defer unpin()
		time.Sleep(100 * time.Millisecond)
		holder.store.Release(items[0].Digest, 1)
		holder.store.Release(items[1].Digest, 1)
		eventually(t, "the other is collected", func() bool { return !holder.has(items[1:]) })
		kept := holder.has(items[:1])
		unpin()
		eventually(t, "the pin has gone", func() bool { return !holder.has(items[:1]) })
		return kept
	})
}

func TestAPeerThatIsShortOfRoomKeepsOnlyWhatIsFirmlyPinned(t *testing.T) {
	nodes, items := startNodes(t, 3, ""), newItems(3, 100)
	asker, holder := nodes[0], nodes[1]
	holder.store.Collect(1000)
	// Nothing says when a pin has arrived, so a try in which it came too late is repeated.
	eventually(t, "two pinned payloads outlast another", func() bool {
		items = newItems(3, 100)
		holder.hold(items)
		must(t, holder.store.Put(items, 1))
		t.Cleanup(asker.PinAtPeers(map[uint32][]wire.Digest{1: {items[0].Digest}}, payload.Firm))
		t.Cleanup(asker.PinAtPeers(map[uint32][]wire.Digest{1: {items[1].Digest}}, payload.WhileRoom))
		time.Sleep(100 * time.Millisecond)
		for _, item := range items {
			holder.store.Release(item.Digest, 1)
		}
		eventually(t, "the other is collected", func() bool { return !holder.has(items[2:]) })
		return holder.has(items[:2])
	})
	holder.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1500 << 20}) // below the reserve
	eventually(t, "the pin that is not firm gives way", func() bool { return !holder.has(items[1:2]) })
	if !holder.has(items[:1]) {
		t.Error("a firm pin has given way too")
	}
}
