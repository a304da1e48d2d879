package torture

import (
	"math/rand/v2"
	"time"
)

// deferralStream is the stream of a seed's random numbers from which its thresholds for deferring copies are drawn.
const deferralStream = 24

// lowerDeferralThresholds has the nodes of half of the schedules take any write as a sign of saturation. Most payloads
// are then on a bare majority when the faults strike. With a short limit, a node also fetches while it defers.
func (s *Schedule) lowerDeferralThresholds() {
	d := dice{rand.New(rand.NewPCG(s.Seed, deferralStream))}
	if d.IntN(2) == 0 {
		s.Deferral.SaturatedAfter = time.Nanosecond
		s.Deferral.Limit = oneOf(d, 3*time.Second, 0, 0)
	}
}
