package admission

import "github.com/lanternway/logitx/internal/ledger/timing"

// A node under a small quota runs once in a period, so each step of a receipt takes that long however little is in flight.
// It needs batches, but the usual floor would be seconds of its time, and so would the windows that follow from it.
const (
	starvedBytes  = 256 << 10
	starvedTarget = timing.Stalled
)

// WatchStarvation must be called before the first upload. starved says whether a quota holds this node, or one that
// every receipt needs, to a fraction of a core. It must not block.
func (g *Gate) WatchStarvation(starved func() bool) { g.room.starved = starved }

// noteStarved cuts the limit as soon as a starvation begins. The first answers that could show it are a second away.
func (c *controller) noteStarved(starved bool) {
	if starved && !c.starved {
		c.resize(starvedBytes)
	}
	c.starved = starved
	c.allowForStarvation()
}

func (c *controller) allowForStarvation() {
	if c.starved {
		c.floorBytes = min(c.floorBytes, starvedBytes)
		c.target = max(c.target, starvedTarget)
	}
}
