package torture

import (
	"strconv"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/history"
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
		s.expect("nodes that lost power serve beside dead ones", s.cluster.WaitHealthy)
	}
	pace.Sleep(s.ctx, time.Second)
}

// rebootBesideDead reboots every living node, or zone, in turn while a largest minority is dead.
func (s *stage) rebootBesideDead() {
	units := s.random.Perm(s.units())
	dead, living := units[:len(units)/2], units[len(units)/2:]
	var turns [][]int
	for _, unit := range living {
		turns = append(turns, s.in(unit))
	}
	s.rebootInTurn(s.in(dead...), turns...)
}

// rebootTwoBesideDead reboots two of five nodes together while one is dead, and then the other two.
func (s *stage) rebootTwoBesideDead() {
	units := s.random.Perm(s.units())
	s.rebootInTurn(s.in(units[0]), s.in(units[1:3]...), s.in(units[3:]...))
}

// rebootInTurn requires that the cluster serves again after each turn, without the dead and without an operator.
func (s *stage) rebootInTurn(dead []int, turns ...[]int) {
	pace.Sleep(s.ctx, time.Second)
	revive := s.begin(cluster.Fault{Do: cluster.PowerCut}, dead...)
	defer revive()
	for _, nodes := range turns {
		pace.Sleep(s.ctx, 1500*time.Millisecond)
		boot := s.begin(cluster.Fault{Do: cluster.CleanReboot}, nodes...)
		// Either the others still have their leader when the nodes return, or they have given it up.
		pace.Sleep(s.ctx, oneOf(dice{s.random}, 0, time.Second))
		boot()
		s.expect("rebooted nodes serve beside dead ones", s.cluster.WaitHealthy)
	}
}

// restoreImageOfAReboot is the case that a deposited marker must not be fooled by. A reboots, and leaves its marker
// with C. A and B then issue receipts while C is cut off. A is put back to its disk as it was during the reboot,
// which that marker matches, while B is away. A and C must answer nothing until B is back.
func (s *stage) restoreImageOfAReboot() {
	const off = 600 * time.Millisecond
	units := s.random.Perm(s.units())
	minority := len(units) / 2
	a, b, c := s.in(units[minority]), s.in(units[minority+1:]...), s.in(units[:minority]...)
	pace.Sleep(s.ctx, time.Second)

	var heals []func()
	for _, node := range b { // so that only C's offer to hold the marker arrives
		heals = append(heals, s.begin(cluster.Fault{Do: cluster.Cut, Peer: strconv.Itoa(node)}, a...))
	}
	boot := s.begin(cluster.Fault{Do: cluster.CleanReboot}, a...)
	imagedAt := time.Now().Add(off / 2)
	for _, heal := range heals {
		heal()
	}
	pace.Sleep(s.ctx, off)
	boot()
	s.expect("a rebooted node rejoins", s.cluster.WaitHealthy)

	healC := s.begin(cluster.Fault{Do: cluster.Isolate}, c...)
	pace.Sleep(s.ctx, 3*time.Second) // for an election, and some receipts
	returnB := s.begin(cluster.Fault{Do: cluster.Pause}, b...)
	restartA := s.begin(cluster.Fault{Do: cluster.Rollback, Reboot: true, Age: min(time.Since(imagedAt), maxAge)}, a...)
	lostAt := time.Now()
	healC()
	restartA()
	pace.Sleep(s.ctx, 5*time.Second) // several elections' time
	s.note(history.Unhealthy, lostAt, a...)
	returnB()
}
