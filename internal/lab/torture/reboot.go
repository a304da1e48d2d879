package torture

import (
	"time"

	"github.com/lanternway/logitx/internal/lab/cluster"
	"github.com/lanternway/logitx/internal/pace"
)

// onDevice is part of the name of each scenario whose nodes keep their rollback markers on second devices.
const onDevice = "device/"

// powerCutBesideDead cuts the power of one node, and then of all, while a minority is dead.
// With the markers on devices, that must not need the dead.
func (s *stage) powerCutBesideDead() {
	dead, rest := s.cast()
	pace.Sleep(s.ctx, 2*time.Second)
	revive := s.begin(cluster.Fault{Do: cluster.PowerCut}, dead...)
	defer revive()
	for _, cut := range [][]int{rest[:1], rest} {
		pace.Sleep(s.ctx, 2*time.Second)
		restart := s.begin(cluster.Fault{Do: cluster.PowerCut, Total: s.random.IntN(2) == 0}, cut...)
		restart()
		s.expect("nodes that lost power serve beside dead ones", s.cluster.WaitSound)
	}
	pace.Sleep(s.ctx, time.Second)
}
