package copies

import (
	"fmt"
	"testing"
	"time"
)

// The repair backs off from a payload that no peer gives. That must not hold up the deferred ones, which a peer has.
func TestOnePayloadThatNoPeerGivesDoesNotSlowTheDeferred(t *testing.T) {
	for _, unobtainable := range []int{0, 1} {
		t.Run(fmt.Sprint(unobtainable, " unobtainable"), func(t *testing.T) {
			nodes := startNodes(t, 2, "")
			n := nodes[0]
			items := newItems(40_000, 16)
			must(t, nodes[1].store.Put(items, 1))
			n.hold(newItems(unobtainable, 16))
			time.Sleep(inFlightFor + 2*maxRepairPause) // the back-off is then at its longest

			n.store.AllowDeferringAfter(0)
			n.store.NoteStamp(1)
			for i, item := range items {
				n.store.Defer(func(uint32) bool { return true }) // each review ends it, since the node is not saturated
				n.store.Hold(item.Digest, item.Group, uint64(2+i))
			}
			if count := n.store.CountDeferred(); count < len(items)*99/100 {
				t.Fatalf("only %d are deferred", count)
			}
			began := time.Now()
			eventually(t, "the deferred are fetched", func() bool { return n.store.CountDeferred() == 0 })
			if took := time.Since(began); took > 5*time.Second {
				t.Errorf("an idle node took %v to write what it had deferred", took)
			}
		})
	}
}
