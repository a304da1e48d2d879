package cluster

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/test/lab/virtual"
)

const (
	// starvePeriod is how often a starved process gets a new allowance. It is the default of a container's CPU limit.
	starvePeriod = 100 * time.Millisecond
	starvePoll   = 2 * time.Millisecond
)

// coresPerNode is what each node is told that it has. It would otherwise take the whole machine for its own, and spend its
// idle cores looking for work. A plan that starves all nodes from its start stands for small machines, or for containers,
// whose limit Go finds by itself and rounds up in this way.
func (o *Options) coresPerNode() int {
	for _, f := range o.Plan {
		if f.Do == Starve && f.Target == All && f.At == 0 {
			return max(int(math.Ceil(f.Cores)), 2)
		}
	}
	return max(runtime.NumCPU()/(o.Nodes+1), min(runtime.NumCPU(), 8))
}

// starve holds the node's processes to so many cores until end is called.
//
// It does with signals what the kernel does for a container, and so needs no privileges: a process that has used its
// allowance is stopped until the next period. What it overdraws between two looks is taken from later periods.
//
// The node can read the quota, as it can that of a container. A Steal stops a node and tells it nothing.
//
// In virtual time the process counts as using one core whenever it runs. So it is stopped as often as a busy one, but does
// all its work in between. Only real processes show what starving does to a node.
func (n *node) starve(cores float64) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	allowance := time.Duration(cores * float64(starvePeriod))
	n.changeQuotas(func(quotas []time.Duration) []time.Duration { return append(quotas, allowance) })
	running.Go(func() {
		left := allowance
		refillAt := time.Now().Add(starvePeriod)
		meter := cpuMeter{node: n}
		stopped := false
		for pace.Sleep(ctx, starvePoll) {
			if !virtual.Active() {
				left -= meter.sinceLastLook()
			} else if !stopped {
				left -= starvePoll
			}
			for ; time.Now().After(refillAt); refillAt = refillAt.Add(starvePeriod) {
				left = min(left+allowance, allowance)
			}
			if spent := left <= 0; spent != stopped {
				stopped = spent
				n.holdForStarving(stopped)
			}
		}
		if stopped {
			n.holdForStarving(false)
		}
	})
	return func() {
		cancel()
		running.Wait()
		n.changeQuotas(func(quotas []time.Duration) []time.Duration {
			i := slices.Index(quotas, allowance)
			return slices.Delete(quotas, i, i+1)
		})
	}
}

// changeQuotas shows the node the smallest of the quotas that are in force.
func (n *node) changeQuotas(change func([]time.Duration) []time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.quotas = change(n.quotas)
	var least time.Duration
	if len(n.quotas) > 0 {
		least = slices.Min(n.quotas)
	}
	n.cluster.switches.quotaNanos[n.number].Store(int64(least))
}

func (s *switches) quota(node int) (cores float64) {
	if allowance := s.quotaNanos[node].Load(); allowance > 0 {
		return float64(allowance) / float64(starvePeriod)
	}
	return math.Inf(1)
}

func (n *node) holdForStarving(hold bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if hold {
		n.starved++
	} else {
		n.starved--
	}
	if n.process != nil {
		n.stopOrContinue()
	}
}

// cpuMeter follows the processor time of a node through its restarts.
type cpuMeter struct {
	node *node
	pid  int
	used time.Duration
}

func (m *cpuMeter) sinceLastLook() time.Duration {
	m.node.mu.Lock()
	process, running := m.node.process.(realProcess)
	m.node.mu.Unlock()
	if !running {
		return 0
	}
	used, ok := processCPU(process.Pid)
	if !ok {
		return 0
	}
	before := m.used
	if process.Pid != m.pid {
		before = used
	}
	m.pid = process.Pid
	m.used = used
	return used - before
}

// processCPU reads a process's CPU clock, which is far finer than the figures in /proc. It fails once the process has ended.
func processCPU(pid int) (used time.Duration, ok bool) {
	// This is the clock that clock_getcpuclockid(3) names.
	const kindBits, schedulerTime = 3, 2
	var now unix.Timespec
	err := unix.ClockGettime(int32(^pid<<kindBits|schedulerTime), &now)
	return time.Duration(now.Nano()), err == nil
}
