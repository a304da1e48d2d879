package torture

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// A challenge takes status at its word. It waits for some node to say that the cluster can survive a failure, inflicts
// as much of that failure as was claimed, and requires the cluster to go on. No other fault begins or ends meanwhile,
// so a cluster that stops is not rescued by luck.

const (
	// noticeTime is how long status has to notice a fault that raises no error, such as a hung disk.
	// docs/troubleshooting.md promises 3 s, and the rest allows for asking.
	noticeTime = 3500 * time.Millisecond
	// goOnWithin is how long the cluster has to show that it has survived. How soon receipts resume is the
	// business of Options.MaxGap; this only tells a cluster that goes on from one that does not.
	goOnWithin  = 20 * time.Second
	labelsGrace = 10 * time.Second
	// claimWait is how long a random schedule waits for a claim, and challengeTime how much longer its load lasts.
	claimWait     = 1500 * time.Millisecond
	challengeTime = 9 * time.Second
	// maxStops is how often a random schedule may stop to find that status claims nothing.
	maxStops = 2
)

// A claim is one of the numbers in wire.Tolerance, and the faults that put it to the test.
type claim struct {
	name      string
	tolerated func(wire.Tolerance) int
	faults    []cluster.Fault
	// comesBack is true if the claim is about the time after the fault, and not during it.
	comesBack bool
}

var (
	stops = claim{
		name:      "stops",
		tolerated: func(t wire.Tolerance) int { return t.Stops },
		faults:    []cluster.Fault{{Do: cluster.Kill}, {Do: cluster.PowerCut}, {Do: cluster.Pause}, {Do: cluster.Isolate}, {Do: cluster.Hang}},
	}
	diskLosses = claim{
		name:      "disk losses",
		tolerated: func(t wire.Tolerance) int { return t.DiskLosses },
		faults:    []cluster.Fault{{Do: cluster.Wipe}, {Do: cluster.Wipe, Reboot: true}},
	}
	reboots = claim{
		name:      "reboots",
		tolerated: func(t wire.Tolerance) int { return t.Reboots },
		faults:    []cluster.Fault{{Do: cluster.PowerCut}, {Do: cluster.PowerCut, Total: true}, {Do: cluster.CleanReboot}},
		comesBack: true,
	}
	allClaims = []claim{stops, diskLosses, reboots}
)

// challenge waits up to wait for status to make one of the claims, and tests the first that it makes. It strikes
// the nodes, or zones, in the order given, but those that no fault is troubling first. It returns what it inflicted,
// or nil if status claimed nothing.
func (s *stage) challenge(d dice, claims []claim, order []int, wait time.Duration) *cluster.Span {
	if s.broken != nil || s.disproved != nil {
		return nil
	}
	pace.Sleep(s.ctx, time.Until(s.noticedAt()))
	made := func(status wire.Status) int {
		return slices.IndexFunc(claims, func(c claim) bool { return c.tolerated(status.Tolerates) > 0 })
	}
	if s.misreport != nil { // the planted claim is sure to come, however late the first answer is
		wait = max(wait, drainTime/2)
	}
	waiting, stopWaiting := context.WithTimeout(s.ctx, wait)
	defer stopWaiting()
	status, found := s.firstStatus(waiting, func(status wire.Status) bool { return made(status) >= 0 })
	if !found {
		return nil
	}
	c := claims[made(status)]
	count := c.tolerated(status.Tolerates)
	victims := s.in(s.untroubledFirst(order)[:min(count, len(order))]...)
	fault := oneOf(d, c.faults...)
	s.locked(func() {
		s.challenges++
		if len(s.inForce) > 1 { // one is the delay on every sync
			s.challengesAmidFaults++
		}
	})

	lift := s.begin(fault, victims...)
	if c.comesBack {
		lift()
	} else {
		defer lift()
	}
	if err := s.goesOnInTime(); err != nil && s.ctx.Err() == nil {
		evidence := fmt.Sprintf("%s said that the cluster tolerates %d %s (%q), but after %s of %v, %v",
			status.Node, count, c.name, status.Summary, fault.Do, victims, err)
		s.locked(func() { s.disproved = append(s.disproved, evidence) })
	}
	return &cluster.Span{Fault: fault, Nodes: victims}
}

// lateLabels ends the evidence against a cluster that went on, and whose labels alone were late.
const lateLabels = "the labels came, but late"

// goesOnInTime requires receipts and labels within goOnWithin. It follows late labels for labelsGrace more,
// to tell them from labels that never come.
func (s *stage) goesOnInTime() error {
	began := time.Now()
	defer s.locked(func() { s.slowestChallenge = max(s.slowestChallenge, time.Since(began)) })
	ctx, cancel := context.WithTimeout(s.ctx, goOnWithin+s.labelsGrace)
	defer cancel()
	inTime, cancelInTime := context.WithTimeout(ctx, goOnWithin)
	defer cancelInTime()
	if err := s.canary.getsReceipts(inTime, s.cluster.Admin()); err != nil {
		return err
	}
	if err := s.canary.readsLabels(ctx, s.cluster.Admin()); err != nil {
		return err
	}
	if took := time.Since(began); took > goOnWithin {
		return fmt.Errorf("in %.1fs %s", took.Seconds(), lateLabels)
	}
	return nil
}

// noticedAt is when status must know of every fault that is in force. It must know at once of a node that does not answer.
func (s *stage) noticedAt() (at time.Time) {
	obvious := []cluster.Kind{cluster.Kill, cluster.PowerCut, cluster.CleanReboot, cluster.Wipe, cluster.Rollback, cluster.Pause, cluster.Skew}
	s.locked(func() {
		for a := range s.inForce {
			noticed := a.InForce.Add(noticeTime)
			if !slices.Contains(obvious, a.Fault.Do) && !harmless(a.Fault) && noticed.After(at) {
				at = noticed
			}
		}
	})
	return at
}

// harmless is true of a fault with which a node still does its part.
func harmless(f cluster.Fault) bool {
	return f.Do == cluster.Skew || f.Do == cluster.Throttle || f.Do == cluster.Starve || f.Do == cluster.Steal || f.Do == cluster.Slow && f.By < stall
}

// untroubledFirst sorts nodes, or zones. Striking one that is failing already would prove little.
func (s *stage) untroubledFirst(order []int) []int {
	troubles := map[int]int{}
	s.locked(func() {
		for a := range s.inForce {
			for _, node := range a.Nodes {
				if !harmless(a.Fault) {
					troubles[s.unitOf(node)]++
				}
			}
		}
	})
	sorted := slices.Clone(order)
	slices.SortStableFunc(sorted, func(a, b int) int { return troubles[a] - troubles[b] })
	return sorted
}

// firstStatus asks every node over and over, since any of them may be the one that lies, until one satisfies want.
func (s *stage) firstStatus(ctx context.Context, want func(wire.Status) bool) (wire.Status, bool) {
	admin, err := client.New(s.cluster.Admin(), client.Options{})
	if err != nil {
		s.fail(err)
		return wire.Status{}, false
	}
	defer admin.Close()
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan wire.Status, admin.Nodes())
	for node := range admin.Nodes() {
		asking.Go(func() {
			for pace.Sleep(ctx, 20*time.Millisecond) {
				status, err := admin.StatusAt(ctx, node)
				if s.misreport != nil {
					s.misreport(&status)
				}
				if err == nil && want(status) {
					found <- status
					return
				}
			}
		})
	}
	select {
	case status := <-found:
		return status, true
	case <-ctx.Done():
		return wire.Status{}, false
	}
}

// challengeAmidFaults stops the clock of a random schedule, with whatever faults are in force, for one challenge.
// If status claims nothing, the schedule goes on until it does, and is then stopped again. The result is the nodes
// that were wiped, which count as damaged.
func (s *stage) challengeAmidFaults(window context.Context, d dice) (wiped []int) {
	claims := slices.Clone(allClaims)
	d.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	claimsAnything := func(status wire.Status) bool { return status.Tolerates != wire.Tolerance{} }
	for range maxStops {
		over := true
		s.clock.stopFor(func() {
			if s.hasLatentDamage() {
				return
			}
			struck := s.challenge(d, claims, d.Perm(s.units()), claimWait)
			over = struck != nil
			if over && struck.Fault.Do == cluster.Wipe {
				wiped = struck.Nodes
				s.countDamaged(wiped)
			}
		})
		if over {
			break
		}
		if _, found := s.firstStatus(window, claimsAnything); !found {
			break
		}
	}
	return wiped
}

func (s *stage) countDamaged(nodes []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, node := range nodes {
		s.damaged[node]++
	}
}

// latent is true of a defect that shows only when the right place on a disk is read. Status cannot know of one before
// then, so its claims do not cover it. A disk on which every read fails is found by the node's own test.
func latent(f cluster.Fault) bool {
	someReadsFail := f.Do == cluster.FailRead && (f.In != "" || f.Percent < 100)
	return f.Do == cluster.FlipBit || f.Do == cluster.BadSector || someReadsFail
}

// hasLatentDamage says whether a latent fault is in force, or a bit has been flipped, which lasts.
func (s *stage) hasLatentDamage() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for a := range s.inForce {
		if latent(a.Fault) {
			return true
		}
	}
	return slices.ContainsFunc(s.spans, func(span cluster.Span) bool { return span.Fault.Do == cluster.FlipBit })
}

// A planClock is the time of a random schedule's plan. It stands still during a challenge.
type planClock struct {
	// mu is held for writing while the clock is stopped, and for reading while a fault begins or ends.
	mu    sync.RWMutex
	start time.Time
}

func (c *planClock) now() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return time.Since(c.start)
}

// sleepUntil returns false if ctx ends first.
func (c *planClock) sleepUntil(ctx context.Context, at time.Duration) bool {
	for left := at - c.now(); left > 0 && pace.Sleep(ctx, left); {
		left = at - c.now()
	}
	return ctx.Err() == nil
}

// whileRunning waits until the clock runs, and keeps it from being stopped during do.
func (c *planClock) whileRunning(do func()) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	do()
}

func (c *planClock) stopFor(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	stopped := time.Now()
	do()
	c.start = c.start.Add(time.Since(stopped))
}
