package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// Reads queue at the nearest owner, which does not call itself slow. The other two owners are idle.
func TestVirtualReadsLeaveAnOwnerAtWhichTheyKeepTimingOut(t *testing.T) {
	t.Parallel()
	if knownbug.Expect(t, "NAT-204", "still waited for the busy owner") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		const reads, prompt, ceiling = 10, 500 * time.Millisecond, 3 * time.Second
		stranger, owners, shard := zonedCrowd(t)
		defer owners[0].TakeTurn(crowdExchange, shard)()
		var took time.Duration
		for range reads {
			began := time.Now()
			stranger.mustRead(node.Query{Shard: shard, Labels: wire.ExactLabels})
			took = time.Since(began)
		}
		if took > ceiling {
			t.Errorf("a read took %v, which is more than one time-out explains", took)
		} else if took > prompt {
			t.Errorf("the last of %d reads still waited for the busy owner, and took %v", reads, took)
		}
	})
}
