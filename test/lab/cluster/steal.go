package cluster

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

// A hypervisor gives a machine's cores to its neighbours in turns of some tens of milliseconds.
const shortestStealPeriod, longestStealPeriod = 20 * time.Millisecond, 80 * time.Millisecond

// steal stops the node for a share of each period until end is called, however little it is doing.
// The periods are of random length, so that no timer of the node falls into step with them.
func (n *node) steal(percent int, random *rand.Rand) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			period := shortestStealPeriod + time.Duration(random.Int64N(int64(longestStealPeriod-shortestStealPeriod)))
			stolen := period * time.Duration(percent) / 100
			n.holdForStarving(true)
			pace.Sleep(ctx, stolen)
			n.holdForStarving(false)
			pace.Sleep(ctx, period-stolen)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
