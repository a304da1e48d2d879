package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestABurstOfScoresWaitsAtItsNodeOnlyInALargeCluster(t *testing.T) {
	for _, c := range []struct{ nodes, bytes, atOnce int }{{3, 28_000, 798}, {15, 4088, 156}, {15, 8 << 20, 4}} {
		synctest.Test(t, func(t *testing.T) {
			var q scoreQueue
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var leaves []func()
			leave, err := q.enter(ctx, c.bytes, c.nodes)
			for ; err == nil; leave, err = q.enter(ctx, c.bytes, c.nodes) {
				leaves = append(leaves, leave)
			}
			if refusal := wire.AsRefusal(err); len(leaves) != c.atOnce || refusal == nil || refusal.Reason != wire.Overloaded {
				t.Fatalf("%+v: %d went at once, and the next got %v", c, len(leaves), err)
			}
			time.AfterFunc(time.Minute, leaves[0])
			if _, err := q.enter(t.Context(), c.bytes, c.nodes); err != nil {
				t.Fatal(err)
			}
		})
	}
}
