package check

import (
	"math"
	"time"

	"github.com/lanternway/logitx/test/lab/history"
)

// clockDrift is how much faster a node's monotonic clock may run than a client's. Time daemons slew by up to 0.05% each way.
const clockDrift = 0.001

// generations bounds the exchange's generation at any moment, from both sides.
type generations struct {
	// reached is what reads of the generation, and of versions, have shown.
	reached *timeline
	// later holds each read's generation by when it was sent, both negated: the least generation read after a moment.
	later staircase[time.Duration, int64]
	// origin holds, for each read, when generation 0 would have begun had every one lasted exactly a period.
	origin staircase[time.Duration, float64]
	period float64
	slack  time.Duration
}

func newGenerations(r *history.Record, period time.Duration) *generations {
	g := &generations{reached: newTimeline(r), period: float64(period) * (1 - clockDrift), slack: r.Slack}
	for i := range r.Generations {
		if read := &r.Generations[i]; read.Outcome == history.OK {
			g.reached.saw(&read.Call, uint64(read.Generation))
			g.later.add(-read.Sent, -int64(read.Generation), &read.Call)
			// The generation that was read may have ended the moment that the read was sent.
			g.origin.add(read.Sent, float64(read.Sent)-(float64(read.Generation)+1)*g.period, &read.Call)
		}
	}
	for i := range r.Shards {
		for _, read := range r.Shards[i].Reads {
			if read.Outcome == history.OK {
				call := read.Call // a copy, since a shard's reads are sorted later
				g.reached.saw(&call, uint64(read.Generation))
			}
		}
	}
	g.reached.seal()
	g.later.seal()
	g.origin.seal()
	return g
}

// byPace is the highest generation that the period allows at t, and the read that it counts from.
func (g *generations) byPace(t time.Duration) (uint64, *history.Call) {
	t += g.slack
	if st, ok := g.origin.below(t); ok {
		return uint64((float64(t) - st.value) / g.period), st.by
	}
	return math.MaxUint32, nil
}

// atMost is the highest that the generation can have been at t.
func (g *generations) atMost(t time.Duration) uint64 {
	limit, _ := g.byPace(t)
	if st, ok := g.later.below(-(t + g.slack)); ok {
		limit = min(limit, uint64(-st.value))
	}
	return limit
}

func (c *run) checkGenerations(f *findings) {
	for i := range c.Generations {
		read := &c.Generations[i]
		c.outages.checkRead(f, "a read of the generation", &read.Call)
		if read.Outcome.Final() {
			f.violate(ruleJustified, "a read of the generation %v was refused as %v", when(read.Call), read.Outcome)
		}
		if read.Outcome != history.OK {
			continue
		}
		if seen, by := c.clock.reached.before(&read.Call); uint64(read.Generation) < seen {
			f.violate(ruleGenerationFell, "generation %d was read %v after %d had been seen %v", read.Generation, when(read.Call), seen, by)
		}
		if said, oldest := uint64(max(read.OldestAccepted, 1)), c.oldestAccepted(uint64(read.Generation)); said < oldest.least || said > oldest.most {
			f.violate(ruleGarbled, "at generation %d the oldest accepted is %d to %d, not %d %v", read.Generation, oldest.least, oldest.most, read.OldestAccepted, when(read.Call))
		}
	}
	for _, seen := range c.clock.reached.machines {
		for _, st := range seen.steps {
			if limit, from := c.clock.byPace(st.key); st.value > limit {
				f.violate(ruleGenerationPace, "generation %d was seen %v, when a period of %v allows at most %d after the read %v",
					st.value, when(*st.by), c.period.shortest, limit, when(*from))
			}
		}
	}
}
