package torture

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/test/lab/cluster"
)

const (
	// readsStream is the stream of a seed's random numbers from which its errors of reading are drawn.
	readsStream = 7
	// quickScrub lets the scrub, and all that follows from what it finds, happen several times in one schedule.
	quickScrub = 2 * time.Second
)

var readKinds = []cluster.Kind{cluster.FailRead, cluster.FailRead, cluster.BadSector, cluster.BadSector, cluster.NoDescriptors}

// addReadErrors gives half of the random schedules errors of reading, and half a quick scrub. These have their own
// stream of random numbers, so they come on top of the faults that the seed has without them. They take no data from a
// node, so they may fall on any number of nodes.
func (s *Schedule) addReadErrors(nodes int) {
	d := dice{rand.New(rand.NewPCG(s.Seed, readsStream))}
	s.ScrubEvery = oneOf(d, 0, quickScrub)
	others := slices.Clone(s.Faults)
	for range oneOf(d, 0, 0, 0, 1, 3, 6) {
		f := d.fault(oneOf(d, readKinds...), nodes)
		f.At = d.between(time.Second/2, faultTime-time.Second)
		if other := oneOf(d, others...); d.IntN(2) == 0 {
			// Just before another fault ends, so that a node meets the errors as it starts.
			f.Target = other.Target
			f.At = min(other.At+other.For*3/4, faultTime-time.Second)
			f.For += other.For / 4
		}
		switch f.Do {
		case cluster.FailRead:
			f.In = oneOf(d, "", oneOf(d, dataDirs...))
			f.Percent = oneOf(d, 100, 100, 30, 3)
		case cluster.BadSector:
			f.In = oneOf(d, dataDirs...)
			f.For = faultTime
		}
		f.For = min(f.For, faultTime-f.At)
		s.Faults = append(s.Faults, f)
	}
	slices.SortStableFunc(s.Faults, func(a, b cluster.Fault) int { return cmp.Compare(a.At, b.At) })
}

// unreadable starts every node while no node can read its disk. None may take that for damage: once the errors pass,
// they must all resume with everything that they had.
func (s *stage) unreadable() {
	pace.Sleep(s.ctx, 2*time.Second)
	for _, in := range dataDirs {
		endErrors := s.begin(cluster.Fault{Do: cluster.FailRead, Target: cluster.All, In: in})
		pace.Sleep(s.ctx, time.Second/2)
		s.begin(cluster.Fault{Do: cluster.Kill, Target: cluster.All})()
		pace.Sleep(s.ctx, time.Second)
		endErrors()
		s.expect("the nodes resume once they can read their "+in, s.cluster.WaitHealthy)
	}
}
