package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/wire"
)

func TestOnlyAFewReadsAreHedgedWhileEveryNodeIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := New(wire.Credentials{Addresses: []string{"a", "b", "c"}}, Options{})
		c.readTime.note(time.Millisecond)
		const reads = 1000
		var tries atomic.Int32
		for range reads {
			_, _ = Along(t.Context(), c, c.ShardRoute(0, 0, NoNode), func(ctx context.Context, _ int) (bool, error) {
				tries.Add(1)
				return pace.Sleep(ctx, 500*time.Millisecond), nil
			})
		}
		if hedged := tries.Load() - reads; hedged < reads/readsPerHedge || hedged > reads/4 {
			t.Errorf("%d late reads had %d hedges", reads, hedged)
		}
	})
}
