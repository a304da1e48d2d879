package replicate

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/payload"
)

// view requires that what View gives is right, and complete unless it fails.
func view(t *testing.T, n *node, items []payload.Item) error {
	t.Helper()
	asked, seen := slices.Clone(items), make([]int, len(items))
	for i := range asked {
		asked[i].Data = nil
	}
	err := n.View(t.Context(), asked, func(i int, data []byte) {
		if seen[i]++; seen[i] > 1 || !bytes.Equal(data, items[i].Data) {
			t.Errorf("item %d came twice, or wrong", i)
		}
	})
	if err == nil && slices.Contains(seen, 0) {
		t.Error("an item did not come")
	}
	return err
}

func TestViewGathersFromEveryNodeFencedOrNot(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := slices.Concat(newItems(3*maxFetchDigests+10, 20), newItems(1, 0), newItems(1, 4<<20))
	for i, n := range nodes {
		n.fenced.Store(true)
		must(t, n.store.Put(items[i*len(items)/3:(i+1)*len(items)/3], 1))
	}
	for _, n := range nodes {
		eventually(t, "a view", func() bool { return view(t, n, append(items, items[0])) == nil })
	}
}

func TestViewSaysWhyItFailed(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(2, 100)
	// A wrong copy with a valid checksum, such as bad memory would leave.
	must(t, nodes[1].store.Put([]payload.Item{items[0], {Digest: items[1].Digest, Data: items[0].Data}}, 1))
	eventually(t, "missing", func() bool { return errors.Is(view(t, nodes[0], items), payload.ErrMissing) })
	nodes[2].outages.Add(1)
	if err := view(t, nodes[0], items); !errors.Is(err, ErrUnreachable) {
		t.Fatal(err)
	} else if strings.Contains(err.Error(), items[1].Digest.String()[:8]) {
		t.Errorf("a reader would learn the digest of a site's upload: %v", err)
	}
}

func TestViewGoesRoundASilentPeer(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(5, 100)
	must(t, nodes[1].store.Put(items, 1))
	must(t, nodes[2].store.Put(items, 1))
	for range 4 {
		eventually(t, "a view", func() bool { return view(t, nodes[0], items) == nil })
		nodes[2].outages.Store(1)
	}
}

func TestRepairMakesAnEmptyNodeWhole(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(3000, 500)
	must(t, nodes[1].store.Put(items[:2000], 1))
	must(t, nodes[2].store.Put(items[1000:], 1))
	nodes[2].outages.Add(1)
	nodes[0].hold(items)
	eventually(t, "what can be had is fetched", func() bool { return nodes[0].store.Whole(2000) })
	eventually(t, "the peer is taken for silent", func() bool { _, all := nodes[0].sources(0); return !all })
	eventually(t, "the lag shows", func() bool { now, _ := nodes[0].RepairLag(); return now >= inFlightFor })
	if nodes[0].store.Whole(2001) {
		t.Fatal("whole while a silent peer has the rest")
	}
	nodes[2].outages.Add(1)
	eventually(t, "the rest is fetched", func() bool { return nodes[0].store.Whole(3000) })
	if now, longest := nodes[0].RepairLag(); !nodes[0].has(items) || now != 0 || longest < inFlightFor {
		t.Fatalf("wrong items, or a lag of %v and at most %v", now, longest)
	}
}

func TestAPayloadThatNoPeerGivesIsASuspectAndStaysMissing(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(1, 100)
	nodes[0].fenced.Store(true)
	nodes[0].hold(items)
	for range 2 { // the second comes after the first pass has wholly ended
		if suspects := <-nodes[0].Suspects(); len(suspects) != 1 || suspects[0] != items[0].Digest {
			t.Fatalf("the suspects are %v", suspects)
		}
	}
	if now, _ := nodes[0].RepairLag(); nodes[0].store.Whole(1) || now != 0 {
		t.Fatalf("whole without its payload, or a lag of %v while fenced", now)
	}
	must(t, nodes[1].store.Put(items, 1))
	eventually(t, "it is fetched after all", func() bool { return nodes[0].has(items) && nodes[0].store.Whole(1) })
}

func TestACutOffNodeHasNoRepairLag(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	nodes[0].outages.Add(1)
	nodes[0].hold(newItems(1, 100))
	eventually(t, "it notices", nodes[0].cutOff)
	if now, _ := nodes[0].RepairLag(); now != 0 || nodes[0].store.Whole(1) {
		t.Fatalf("a lag of %v, or whole without its payload", now)
	}
}

func FuzzPushReader(f *testing.F) {
	p, _ := newPush(newItems(3, 10), 5)
	f.Add(p.data)
	f.Fuzz(func(t *testing.T, b []byte) {
		reader := pushReader{r: bytes.NewReader(b)}
		items, stamp, err := reader.next()
		if err != nil {
			return
		}
		if again, err := newPush(items, stamp); err != nil || !bytes.HasPrefix(b, again.data) {
			t.Fatalf("decoded to something else: %v", err)
		}
	})
}

func TestANodeThatIsBehindLeavesReadsToAPeer(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	slow, items := nodes[0], newItems(2*behindBy, 20)
	must(t, nodes[1].store.Put(items, 1))
	if owner := slow.Owner(0); owner != nil {
		t.Errorf("a node that misses nothing turns to %s", owner.Name)
	}
	slow.stall.Lock()
	resume := sync.OnceFunc(slow.stall.Unlock)
	defer resume()
	for _, item := range items {
		slow.store.Hold(item.Digest, item.Group, 1)
	}
	eventually(t, "a peer is named", func() bool {
		owner := slow.Owner(0)
		return owner != nil && owner.Name != slow.self
	})
	resume()
	eventually(t, "it reads for itself again", func() bool { return slow.Owner(0) == nil })
}
