package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

// Span is a fault as it really happened.
type Span struct {
	Fault Fault
	Nodes []int
	// The fault had no effect before Began or after Ended, and was in force from InForce to Lifting.
	// At Ended a killed node has been started again, and is not yet healthy.
	Began, InForce, Lifting, Ended time.Time
	// Removed is set if the fault ended because the nodes left the cluster, so that nothing waits for their return.
	Removed bool
}

// Active is a fault that has begun.
type Active struct {
	Span
	nodes  []*node
	peers  []int
	ending sync.Once
	serial uint64
	// lifts has what lifts the fault from each of nodes, if it is a Starve, a Steal or one that fails reads.
	lifts []func()
}

// Begin puts a fault in force now, whatever its At, and until End, whatever its For.
func (c *Cluster) Begin(ctx context.Context, f Fault) (*Active, error) {
	return c.begin(ctx, f, c.begun.Add(1))
}

func (c *Cluster) begin(ctx context.Context, f Fault, serial uint64) (_ *Active, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s of %s: %w", f.Do, f.Target, err)
		}
	}()
	if hook := c.hooks.of(f.Do); hook != nil && !*hook {
		return nil, errors.New("the cluster's plan has no such fault, so its nodes lack the hook")
	}
	if f.Do == Throttle && f.Kbit <= 0 || f.Do == Starve && f.Cores <= 0 {
		return nil, errors.New("a throttle needs a speed, and a starve some cores")
	}
	if f.Do == Steal && (f.Percent < 1 || f.Percent > 99) {
		return nil, errors.New("a steal needs a percentage from 1 to 99")
	}
	a := &Active{Span: Span{Fault: f}, serial: serial}
	if a.nodes, err = c.pick(ctx, f.Target, rand.New(rand.NewPCG(c.options.Seed, serial<<8))); err != nil {
		return nil, err
	}
	for _, n := range a.nodes {
		a.Nodes = append(a.Nodes, n.number)
	}
	slices.Sort(a.Nodes)
	a.lifts = make([]func(), len(a.nodes))
	if err := a.findPeers(len(c.all())); err != nil {
		return nil, err
	}

	a.Began = time.Now()
	err = a.each(func(n *node) error {
		n.note("begins: %+v", f)
		return a.apply(n, 1)
	})
	a.InForce = time.Now()
	if err != nil {
		return nil, err
	}
	return a, a.each(func(n *node) error {
		return n.damage(f, a.Began, rand.New(rand.NewPCG(c.options.Seed, serial<<8+uint64(n.number))))
	})
}

// End lifts the fault. A node stays down or paused for as long as another fault holds it so.
func (a *Active) End() (err error) {
	a.ending.Do(func() {
		a.Lifting = time.Now()
		err = a.each(func(n *node) error {
			n.note("ends: %s", a.Fault.Do)
			return a.apply(n, -1)
		})
		a.Ended = time.Now()
	})
	return err
}

// each acts on all of the fault's nodes at once.
func (a *Active) each(do func(*node) error) error {
	errs := make([]error, len(a.nodes))
	var doing sync.WaitGroup
	for i, n := range a.nodes {
		doing.Go(func() { errs[i] = do(n) })
	}
	doing.Wait()
	return errors.Join(errs...)
}

// Play begins each fault At after start, and ends it For after it began. It returns those that happened, in the
// order that they began, once all have ended. If ctx ends, those in force end early and the rest are skipped.
func (c *Cluster) Play(ctx context.Context, start time.Time, plan []Fault) ([]Span, error) {
	spans, errs := make([]Span, len(plan)), make([]error, len(plan))
	first := c.begun.Add(uint64(len(plan))) - uint64(len(plan)) + 1
	var playing sync.WaitGroup
	for i, f := range plan {
		playing.Go(func() {
			if !pace.Sleep(ctx, time.Until(start.Add(f.At))) {
				return
			}
			a, err := c.begin(ctx, f, first+uint64(i))
			if a != nil {
				pace.Sleep(ctx, time.Until(a.Began.Add(f.For)))
				err = errors.Join(err, a.End())
				spans[i] = a.Span
			}
			if ctx.Err() == nil || !errors.Is(err, ctx.Err()) {
				errs[i] = err
			}
		})
	}
	playing.Wait()
	spans = slices.DeleteFunc(spans, func(s Span) bool { return s.Began.IsZero() })
	slices.SortFunc(spans, func(a, b Span) int { return a.Began.Compare(b.Began) })
	return spans, errors.Join(errs...)
}
