package sched

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// core simulates one processor. While it is flooded, uploads use all the time that is yielded to them.
type core struct {
	flooded bool
	busy    chan struct{}
	total   atomic.Int64
	// metered carries a piece's cost to its Release.
	metered chan time.Duration
}

func simulate(flooded, late bool) (*Scheduler, *core) {
	c := &core{flooded: flooded, busy: make(chan struct{}, 1), metered: make(chan time.Duration, 1)}
	return newScheduler(c, 1, func() bool { return late }), c
}

func (c *core) run(d time.Duration) {
	for ; d > 0; d -= time.Millisecond {
		c.busy <- struct{}{}
		time.Sleep(time.Millisecond)
		c.total.Add(int64(time.Millisecond))
		<-c.busy
	}
}

func (c *core) finish(p *Permit, cost time.Duration) {
	c.run(cost)
	c.metered <- cost
	p.Release()
}

func (c *core) used() time.Duration       { return time.Duration(c.total.Load()) }
func (c *core) startMeter() time.Duration { return 0 }
func (c *core) stopMeter() time.Duration  { return <-c.metered }

func (c *core) yield() bool {
	if c.flooded {
		c.run(30 * time.Millisecond)
	}
	return !c.flooded
}

func take(s *Scheduler, of Class, caller Caller) *Permit {
	p, _ := s.Continue(context.Background(), of, caller)
	return p
}

type greedy struct {
	class   Class
	caller  Caller
	atOnce  int
	cost    time.Duration
	percent float64 // of the core, which it should get
}

func TestShares(t *testing.T) {
	const ms, span = time.Millisecond, 20 * time.Second
	for name, test := range map[string]struct {
		flooded, late bool
		users         []greedy
	}{
		"an idle core goes to whoever wants it": {false, false, []greedy{{Checks, Caller{}, 1, ms, 100}}},
		"beside a flood of uploads each class gets its share and no more": {true, false, []greedy{
			{Reads, Caller{}, 50, 2 * ms, 35}, {Receipts, Caller{}, 5, 10 * ms, 12}, {Checks, Caller{}, 8, ms, 5},
		}},
		"reads keep to their share while receipts are late": {true, true, []greedy{{Reads, Caller{}, 50, 2 * ms, 35}}},
		"more and costlier requests gain a caller nothing": {false, false, []greedy{
			{Reads, Caller{ID: 1}, 30, 20 * ms, 50}, {Reads, Caller{ID: 2}, 3, ms, 50},
		}},
		"more callers gain an exchange nothing": {false, false, []greedy{
			{Reads, Caller{ID: 1}, 9, ms, 25}, {Reads, Caller{ID: 2}, 9, ms, 25}, {Reads, Caller{Exchange: 1}, 3, ms, 50},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, c := simulate(test.flooded, test.late)
				began := time.Now()
				got := make([]atomic.Int64, len(test.users))
				var users sync.WaitGroup
				for i, u := range test.users {
					for range u.atOnce {
						users.Go(func() {
							for time.Since(began) < span {
								c.finish(take(s, u.class, u.caller), u.cost)
								got[i].Add(int64(u.cost))
							}
						})
					}
				}
				users.Wait()
				for i, u := range test.users {
					percent := 100 * float64(got[i].Load()) / float64(time.Since(began))
					if percent < 0.85*u.percent || percent > 1.15*u.percent {
						t.Errorf("%+v got %.1f%%", u, percent)
					}
				}
				time.Sleep(2 * tick)
			})
		})
	}
}

func TestAFloodOfReadsDelaysAnotherTokenLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := simulate(false, false)
		var flood sync.WaitGroup
		for range 1000 {
			flood.Go(func() { c.finish(take(s, Reads, Caller{ID: 1}), time.Millisecond) })
		}
		for range 20 {
			synctest.Wait()
			began := time.Now()
			c.finish(take(s, Reads, Caller{ID: 2}), time.Millisecond)
			if took := time.Since(began); took > 3*time.Millisecond {
				t.Errorf("another token's read took %v", took)
			}
			time.Sleep(20 * time.Millisecond)
		}
		flood.Wait()
		time.Sleep(2 * tick)
	})
}

func TestANodeWithLateReceiptsAndNoTimeInspectsSeldomButNeverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const look = 2 * time.Millisecond
		s, c := simulate(true, true)
		var worked time.Duration
		for began := time.Now(); time.Since(began) < time.Minute; worked += look {
			asked := time.Now()
			c.finish(take(s, Checks, Caller{}), look)
			if took := time.Since(asked); took > time.Second {
				t.Fatalf("one look took %v", took)
			}
		}
		if worked < time.Minute*4/100 || worked > time.Minute*6/100 {
			t.Errorf("it inspected for %v of a minute", worked)
		}
		time.Sleep(2 * tick)
	})
}

func TestChecksKeepToTheirShareOfANodeThatIsBusyInBursts(t *testing.T) {
	const ms, span = time.Millisecond, 20 * time.Second
	for _, test := range []struct{ burst, leastPercent, mostPercent time.Duration }{{8 * ms, 3, 7}, {2 * ms, 70, 100}} {
		synctest.Test(t, func(t *testing.T) {
			s, c := simulate(false, false)
			began := time.Now()
			var uploads sync.WaitGroup
			uploads.Go(func() {
				for time.Since(began) < span {
					c.total.Add(int64(test.burst))
					time.Sleep(10 * ms)
				}
			})
			var checked time.Duration
			for ; time.Since(began) < span; checked += ms {
				c.finish(take(s, Checks, Caller{}), ms)
			}
			uploads.Wait()
			if percent := 100 * checked / span; percent < test.leastPercent || percent > test.mostPercent {
				t.Errorf("beside bursts of %v in 10 ms, checks got %d%%", test.burst, percent)
			}
			time.Sleep(2 * tick)
		})
	}
}

func TestReadsThatWaitForADiskHoldUpNoOthersUntilThereAreTooMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := simulate(false, false)
		s.SetLongestRead(time.Hour)
		var stuck *Permit
		for range permitsPerCore {
			var err error
			if stuck, err = s.Acquire(t.Context(), Reads, Caller{}); err != nil {
				t.Fatal(err)
			}
		}
		refused := make(chan error)
		go func() { _, err := s.Acquire(t.Context(), Reads, Caller{}); refused <- err }()
		time.Sleep(longestWait * 3 / 4)
		if s.Admit(Reads, Caller{}) == nil || s.Admit(Reads, Caller{ID: 1}) != nil {
			t.Error("just the caller whose reads are waiting should be refused at once")
		}
		if err := <-refused; !errors.Is(err, ErrOverloaded) {
			t.Error(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := s.Acquire(ctx, Reads, Caller{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
		c.finish(stuck, 0)
		if _, err := s.Acquire(t.Context(), Reads, Caller{}); err != nil {
			t.Errorf("a permit went to a read that had given up: %v", err)
		}
		time.Sleep(2 * tick)
	})
}

func TestAStuckReadLosesItsPermitHoweverManyAreStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := simulate(false, false)
		var stuck []*Permit
		for range 20 * permitsPerCore {
			asked := time.Now()
			p, err := s.Acquire(t.Context(), Reads, Caller{})
			if err != nil || time.Since(asked) > window+2*tick {
				t.Fatalf("a read beside %d stuck ones got %v after %v", len(stuck), err, time.Since(asked))
			}
			stuck = append(stuck, p)
		}
		for _, p := range stuck {
			c.finish(p, 0)
		}
		time.Sleep(2 * tick)
		if reads := &s.classes[Reads]; reads.running != 0 || reads.lapsing.Len() != 0 {
			t.Errorf("%d permits count as running after all were released", reads.running)
		}
	})
}

func TestWorkThatHasBegunWaitsUntilItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := simulate(false, true)
		only := take(s, Repair, Caller{})
		ctx, cancel := context.WithTimeout(t.Context(), 3*longestWait)
		defer cancel()
		if _, err := s.Continue(ctx, Repair, Caller{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
		c.finish(only, 0)
		if _, err := s.Acquire(t.Context(), Repair, Caller{}); err != nil {
			t.Errorf("the permit went to work that had given up: %v", err)
		}
		time.Sleep(2 * tick)
	})
}

func TestBackgroundWorkIsOneAtATimeWhileReceiptsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, late := range []bool{false, true} {
			s, _ := simulate(false, late)
			take(s, Repair, Caller{})
			if _, err := s.Acquire(t.Context(), Repair, Caller{}); (err != nil) != late {
				t.Errorf("late is %v, and a second batch got %v", late, err)
			}
		}
		time.Sleep(2 * tick)
	})
}

func BenchmarkPermit(b *testing.B) {
	s := New(func() bool { return false })
	for b.Loop() {
		take(s, Reads, Caller{}).Release()
	}
}
