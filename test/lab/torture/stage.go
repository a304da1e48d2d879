package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// stage plays faults on one cluster, and keeps them within what the promises cover.
type stage struct {
	ctx     context.Context
	cluster *cluster.Cluster
	nodes   int
	zones   int // or 0
	random  *rand.Rand
	start   time.Time
	clock   planClock
	canary  canary
	// misreport, if set, falsifies each status that a challenge sees, to show that a challenge can fail.
	misreport func(*wire.Status)
	// labelsGrace is how long a challenge follows labels that are late.
	labelsGrace time.Duration

	mu sync.Mutex
	// spans are the faults that have ended.
	spans   []cluster.Span
	inForce map[*cluster.Active]bool
	// damaged counts, by node, the faults that took data from it and that it has not yet made good.
	damaged map[int]int
	// members holds the nodes that must be whole in the end.
	members []int
	// skipped lists the faults that were left out, and broken what a script expected in vain.
	skipped []cluster.Fault
	broken  []string
	// disproved has the claims of status that proved false.
	disproved                        []string
	challenges, challengesAmidFaults int
	slowestChallenge                 time.Duration
	err                              error
}

func (s *stage) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *stage) fail(err error) {
	if err != nil && s.ctx.Err() == nil {
		s.locked(func() { s.err = errors.Join(s.err, err) })
	}
}

// begin puts a fault in force on the given nodes, or with none on its own target. The result lifts it.
func (s *stage) begin(f cluster.Fault, nodes ...int) (end func()) {
	if len(nodes) > 0 {
		f.Target = cluster.Several(nodes...)
	}
	a, err := s.cluster.Begin(s.ctx, f)
	if s.fail(err); a == nil {
		return func() {}
	}
	s.locked(func() { s.inForce[a] = true })
	return func() {
		s.fail(a.End())
		s.locked(func() {
			delete(s.inForce, a)
			s.spans = append(s.spans, a.Span)
		})
	}
}

// note adds to the record something that has been true of nodes from then until now.
func (s *stage) note(what cluster.Kind, from time.Time, nodes ...int) {
	s.locked(func() { s.spans = append(s.spans, spanSince(what, from, nodes)) })
}

func spanSince(what cluster.Kind, from time.Time, nodes []int) cluster.Span {
	now := time.Now()
	return cluster.Span{Fault: cluster.Fault{Do: what}, Nodes: nodes, Began: from, InForce: from, Lifting: now, Ended: now}
}

// play plays a plan, with a challenge at challengeAt unless that is 0, and returns once all of it is lifted.
func (s *stage) play(plan []cluster.Fault, challengeAt time.Duration) {
	window, closeWindow := context.WithCancel(s.ctx)
	defer closeWindow()
	go func() {
		s.clock.sleepUntil(window, faultTime)
		closeWindow()
	}()
	var playing sync.WaitGroup
	defer playing.Wait()
	awaitRepair := func(nodes []int) {
		for _, node := range nodes {
			playing.Go(func() {
				if s.cluster.WaitNode(window, node, healthy) == nil {
					s.locked(func() { s.damaged[node]-- })
				}
			})
		}
	}
	for _, f := range plan {
		order := s.random.Perm(s.nodes)
		playing.Go(func() {
			if !s.clock.sleepUntil(window, f.At) {
				return
			}
			nodes := s.pick(window, f.Target, order)
			end := s.beginOnceCovered(window, f, nodes)
			if end == nil {
				s.locked(func() { s.skipped = append(s.skipped, f) })
				return
			}
			s.clock.sleepUntil(window, s.clock.now()+f.For)
			s.clock.whileRunning(end)
			// Nobody can tell when a flipped bit has been found, so that node stays damaged.
			if destroys(f) && f.Do != cluster.FlipBit {
				awaitRepair(nodes)
			}
		})
	}
	if challengeAt != 0 && s.clock.sleepUntil(window, challengeAt) {
		awaitRepair(s.challengeAmidFaults(window, dice{s.random}))
	}
}

func destroys(f cluster.Fault) bool {
	return f.Do == cluster.Wipe || f.Do == cluster.Rollback || f.Do == cluster.FlipBit
}

// beginOnceCovered begins a fault as soon as the promises cover it. It returns nil if ctx ends first.
func (s *stage) beginOnceCovered(ctx context.Context, f cluster.Fault, nodes []int) (end func()) {
	for {
		s.clock.whileRunning(func() {
			if !destroys(f) || ctx.Err() == nil && s.takeRoomForDamage(nodes) {
				end = s.begin(f, nodes...)
			}
		})
		if end != nil || !pace.Sleep(ctx, 10*time.Millisecond) {
			return end
		}
	}
}

func healthy(n wire.NodeStatus) bool { return n.Serves() }

func whole(n wire.NodeStatus) bool {
	return healthy(n) && n.MissingPayloads == 0 && n.LostPayloads == 0
}

// pick turns a target into nodes, taking random ones in the given order. It returns none for all.
func (s *stage) pick(ctx context.Context, target string, order []int) (nodes []int) {
	count := 1
	switch target {
	case cluster.All:
		return nil
	case cluster.Minority:
		if count = (s.units() - 1) / 2; s.zones > 0 {
			return s.in(s.unitOf(order[0] + 1))
		}
	case cluster.Leader:
		// Waiting a little makes it likely to hit a leader that has only just been elected.
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		if leader, err := s.cluster.Leader(ctx); err == nil {
			return []int{leader}
		}
	default:
		node, _ := strconv.Atoi(target)
		return []int{node}
	}
	for _, i := range order[:count] {
		nodes = append(nodes, i+1)
	}
	return nodes
}

// takeRoomForDamage counts the nodes as damaged, if that leaves the damaged ones, or their zones, a minority.
// A node is damaged until it says that it is healthy, so one that says so too early is soon found out.
func (s *stage) takeRoomForDamage(nodes []int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	damaged := map[int]bool{}
	for node := 1; node <= s.nodes; node++ {
		if s.damaged[node] > 0 || slices.Contains(nodes, node) {
			damaged[s.unitOf(node)] = true
		}
	}
	if 2*len(damaged) >= s.units() {
		return false
	}
	for _, node := range nodes {
		s.damaged[node]++
	}
	return true
}

// expect waits for something that must come about with no operator.
func (s *stage) expect(what string, wait func(context.Context) error) {
	ctx, cancel := context.WithTimeout(s.ctx, drainTime/2)
	defer cancel()
	if err := wait(ctx); err != nil {
		s.locked(func() { s.broken = append(s.broken, fmt.Sprintf("%s: %v", what, err)) })
	}
}
