package link

import (
	"math"
	"time"
)

// cubic is a congestion window, in segments, as RFC 9438 has it: the default of Linux, Windows and macOS.
type cubic struct {
	window, limit float64
	// threshold ends slow start.
	threshold float64
	// peak is the window at which the last loss came, and cutAt is when the sender noticed.
	peak  float64
	cutAt instant
	// reno is what the older algorithm's window would be. It is the larger on short round trips.
	reno float64
}

const (
	cubicScale = 0.4
	cubicKeep  = 0.7
	renoGain   = 3 * (1 - cubicKeep) / (1 + cubicKeep)
)

func newCubic(limit float64) cubic {
	return cubic{window: firstWindow, limit: limit, threshold: limit}
}

func (c *cubic) size() int { return int(c.window) }

func (c *cubic) acknowledge(sent, t instant, rtt time.Duration) {
	if sent <= c.cutAt {
		return // the window stands still until the loss is repaired
	}
	if c.window < c.threshold {
		c.window = min(c.window+1, c.limit)
		return
	}
	toPeak := math.Cbrt(max(0, c.peak-c.threshold) / cubicScale)
	d := (t + rtt - c.cutAt).Seconds() - toPeak
	target := min(max(c.peak+cubicScale*d*d*d, c.window), 1.5*c.window)
	c.reno += renoGain / c.window
	c.window = min(max(c.window+(target-c.window)/c.window, c.reno), c.limit)
}

// lose shrinks the window, once for all that was in flight together.
func (c *cubic) lose(sent, noticed instant) {
	if sent < c.cutAt {
		return
	}
	if c.window < c.peak {
		c.peak = c.window * (1 + cubicKeep) / 2
	} else {
		c.peak = c.window
	}
	c.window = max(2, c.window*cubicKeep)
	c.threshold, c.reno, c.cutAt = c.window, c.window, noticed
}

// idle halves the window for each time-out's length that the connection has been silent.
func (c *cubic) idle(timeouts int) {
	c.window = max(math.Ldexp(c.window, -min(timeouts, 16)), min(c.window, firstWindow))
}
