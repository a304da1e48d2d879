package torture

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/logitx/test/lab/cluster"
)

// slownessStream is the stream of a seed's random numbers from which its throttles and starves are drawn.
const slownessStream = 9

// addSlowNodes gives half of the random schedules narrow links and starved processors. These have their own stream of
// random numbers, so they come on top of the faults that the seed has without them.
//
// Neither kind excuses a gap, so they are no worse than a node can bear that is needed for a majority: they slow it, and
// its peers notice under the heavier workloads, but it still carries a schedule's load.
func (s *Schedule) addSlowNodes(nodes int) {
	d := dice{rand.New(rand.NewPCG(s.Seed, slownessStream))}
	for range oneOf(d, 0, 0, 1, 2) {
		f := d.fault(oneOf(d, cluster.Throttle, cluster.Starve), nodes)
		f.At = d.between(time.Second/2, faultTime-time.Second)
		f.For = min(d.between(2*time.Second, 8*time.Second), faultTime-f.At)
		if f.Do == cluster.Throttle {
			f.Kbit = oneOf[float64](d, 20_000, 50_000)
		} else {
			f.Cores = oneOf(d, 0.15, 0.3)
		}
		s.Faults = append(s.Faults, f)
	}
	slices.SortStableFunc(s.Faults, func(a, b cluster.Fault) int { return cmp.Compare(a.At, b.At) })
}

// blackHolesStream is the stream from which a seed's losses of large packets are drawn.
const blackHolesStream = 23

// addBlackHoles gives a third of the random schedules a node whose large packets are lost. It lasts long enough for
// a leader that did not give up the lead to cause a gap. Like the slow nodes, it comes on top of the seed's other faults.
func (s *Schedule) addBlackHoles(nodes int) {
	d := dice{rand.New(rand.NewPCG(s.Seed, blackHolesStream))}
	if d.IntN(3) != 0 {
		return
	}
	f := d.fault(cluster.BlackHole, nodes)
	f.Peer = oneOf(d, "", "", cluster.All, strconv.Itoa(1+d.IntN(nodes)))
	f.At = d.between(time.Second/2, faultTime/2)
	f.For = min(d.between(4*time.Second, 8*time.Second), faultTime-f.At)
	s.Faults = append(s.Faults, f)
	slices.SortStableFunc(s.Faults, func(a, b cluster.Fault) int { return cmp.Compare(a.At, b.At) })
}
