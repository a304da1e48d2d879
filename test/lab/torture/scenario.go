package torture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/history"
)

// scenario is a sequence of faults that chance would seldom find.
type scenario struct {
	name   string
	nodes  int
	script func(*stage)
	// narrow makes copying a node's payloads take seconds, so that a node which does not wait for them is found out.
	narrow bool
}

func scenarios() (all []scenario) {
	for _, nodes := range []int{3, 5} {
		add := func(name string, script func(*stage)) {
			all = append(all, scenario{fmt.Sprintf("%s/%d", name, nodes), nodes, script, false})
		}
		for _, loss := range []cluster.Kind{cluster.Wipe, cluster.Rollback} {
			for _, reboot := range []bool{false, true} {
				for _, away := range []cluster.Kind{cluster.Pause, cluster.PowerCut} {
					name := fmt.Sprintf("fence/%s%s/%s", loss, map[bool]string{true: "+reboot"}[reboot], away)
					add(name, func(s *stage) { s.fence(cluster.Fault{Do: loss, Reboot: reboot}, away) })
				}
			}
		}
		add("blackout", (*stage).blackout)
		add("restart-beside-dead", (*stage).restartBesideDead)
		add("reboot/beside-dead", (*stage).rebootBesideDead)
		add("reboot/image", (*stage).restoreImageOfAReboot)
		add(onDevice+"power-cut-beside-dead", (*stage).powerCutBesideDead)
		add(onDevice+"fence", func(s *stage) { s.fence(cluster.Fault{Do: cluster.Rollback, Reboot: true}, cluster.PowerCut) })
	}
	all = slices.Concat(all, claimScenarios(), catchUpScenarios())
	return append(all,
		scenario{"grow/3", 3, (*stage).grow, true},
		scenario{"reboot/two-together/5", 5, (*stage).rebootTwoBesideDead, false},
		scenario{"swap/3", 3, (*stage).swap, false},
		scenario{fullDisks + "/3", 3, (*stage).fillDisks, false},
		scenario{"rot/3", 3, (*stage).rot, false},
		scenario{"relay/3", 3, (*stage).relay, true},
		scenario{"unreadable/3", 3, (*stage).unreadable, false},
	)
}

// cast deals the nodes into a largest minority and the rest, in random order. The nodes of a zone stay together.
func (s *stage) cast() (minority, majority []int) {
	units := s.random.Perm(s.units())
	return s.in(units[:len(units)/2]...), s.in(units[len(units)/2:]...)
}

// leaveBehind cuts a minority off, and returns once the others have issued receipts that it lacks.
func (s *stage) leaveBehind(minority []int) (heal func()) {
	pace.Sleep(s.ctx, 2*time.Second)
	heal = s.begin(cluster.Fault{Do: cluster.Isolate}, minority...)
	s.expect("the majority elects a leader", func(ctx context.Context) error {
		for {
			if leader, err := s.cluster.Leader(ctx); err != nil || !slices.Contains(minority, leader) {
				return err
			}
			pace.Sleep(ctx, 50*time.Millisecond)
		}
	})
	pace.Sleep(s.ctx, 2*time.Second)
	return heal
}

// fence is the case that the fence exists for. C is cut off, and A and B issue receipts. A returns without them while
// B is away. A and C are a majority, but must answer nothing until B is back; the checker holds them to that.
func (s *stage) fence(loss cluster.Fault, away cluster.Kind) {
	c, majority := s.cast()
	lost := 1 + s.random.IntN(len(c))
	s.fenceWith(majority[:lost], majority[lost:], c, loss, away)
}

func (s *stage) fenceWith(a, b, c []int, loss cluster.Fault, away cluster.Kind) {
	began := time.Now()
	healC := s.leaveBehind(c)
	returnB := s.begin(cluster.Fault{Do: away}, b...)
	if loss.Do == cluster.Rollback {
		// To just before C was cut off, so that A and C agree with each other.
		loss.Age = min(time.Since(began)-1500*time.Millisecond, maxAge)
	}
	restartA := s.begin(loss, a...)
	lostAt := time.Now()
	healC()
	restartA()
	pace.Sleep(s.ctx, 6*time.Second) // several elections' time
	s.note(history.Unhealthy, lostAt, a...)
	returnB()
}

// blackout cuts every node's power while some lag, and brings those back first.
func (s *stage) blackout() {
	behind, ahead := s.cast()
	heal := s.leaveBehind(behind)
	restartAll := s.begin(cluster.Fault{Do: cluster.PowerCut, Target: cluster.All})
	restartLast := s.begin(cluster.Fault{Do: cluster.Kill}, ahead[1:]...)
	heal()
	restartAll()
	pace.Sleep(s.ctx, 3*time.Second)
	restartLast()
}

// restartBesideDead restarts processes while a minority is dead. That must not need the dead, nor an operator.
func (s *stage) restartBesideDead() {
	dead, rest := s.cast()
	pace.Sleep(s.ctx, 2*time.Second)
	revive := s.begin(cluster.Fault{Do: cluster.PowerCut}, dead...)
	defer revive()
	for _, restarted := range [][]int{rest[:1], rest} {
		pace.Sleep(s.ctx, 2*time.Second)
		s.begin(cluster.Fault{Do: cluster.Kill}, restarted...)()
		s.expect("restarted nodes serve beside dead ones", s.cluster.WaitHealthy)
	}
	pace.Sleep(s.ctx, time.Second)
}

// rot keeps flipping bits anywhere on one node's disk, and restarting it. It must rejoin each time, and the cluster lean on it.
func (s *stage) rot() {
	rotting, others := s.cast()
	d := dice{s.random}
	for time.Since(s.start) < faultTime-3*time.Second && s.broken == nil && pace.Sleep(s.ctx, d.between(time.Second/2, 2*time.Second)) {
		restart := s.begin(cluster.Fault{Do: oneOf(d, cluster.Kill, cluster.PowerCut)}, rotting...)
		flip := cluster.Fault{Do: cluster.FlipBit, In: oneOf(d, dataDirs...)}
		for range oneOf(d, 1, 3, 20) {
			s.begin(flip, rotting...)()
		}
		restart()
		s.expect("a node with a damaged disk rejoins", s.cluster.WaitHealthy)
	}
	defer s.begin(cluster.Fault{Do: cluster.Pause}, others[0])()
	pace.Sleep(s.ctx, 2*time.Second)
}

// relay wipes every node, each as soon as the one before says that it is healthy.
func (s *stage) relay() {
	pace.Sleep(s.ctx, 2*time.Second)
	for _, i := range s.random.Perm(s.nodes) {
		if s.broken != nil {
			return
		}
		s.begin(cluster.Fault{Do: cluster.Wipe, Reboot: true}, i+1)()
		s.expect("a wiped node rejoins", func(ctx context.Context) error { return s.cluster.WaitNode(ctx, i+1, healthy) })
	}
}
