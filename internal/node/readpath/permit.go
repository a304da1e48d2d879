package readpath

// A Permit waits until a read may use a processor, which it then may until it calls release. An error ends the read.
//
// A read holds at most one permit, and none while it waits for a peer or for another read of its shard.
// A long blend takes one for each batch of payloads.
// Every call after a read's first has again set. Other readers may be waiting for the shard by then, so that call
// should go ahead of new reads.
type Permit func(again bool) (release func(), err error)

// A lease is one goroutine's use of a Permit. No other code calls a Permit, or keeps its release.
//
// All work runs inside run, which owns the permit. The stages only say when they compute (hold) and when they wait (yield,
// or without). None of them has anything to undo, however it ends.
type lease struct {
	// permit is nil for work that has no limit.
	permit   Permit
	admitted bool
	// release is nil unless a permit is held.
	release func()
}

// run returns with no permit held, even if work panics. It takes none itself.
func (l *lease) run(work func() error) error {
	defer l.yield()
	return work()
}

// runHeld is run for work that computes from its start.
func (l *lease) runHeld(work func() error) error {
	return l.run(func() error {
		if err := l.hold(); err != nil {
			return err
		}
		return work()
	})
}

// hold waits for a permit, unless one is held.
func (l *lease) hold() error {
	if l.permit == nil || l.release != nil {
		return nil
	}
	release, err := l.permit(l.admitted)
	if err != nil {
		return err
	}
	l.release = release
	l.admitted = true
	return nil
}

// yield lets other reads have the processor until the next hold.
func (l *lease) yield() {
	if l.release != nil {
		l.release()
		l.release = nil
	}
}

// without runs a wait with no permit. Unless it fails, one is held afterwards.
func (l *lease) without(wait func() error) error {
	l.yield()
	if err := wait(); err != nil {
		return err
	}
	return l.hold()
}

// fork gives a lease for another goroutine of the same read, since a permit is charged only for the work of its own.
func (l *lease) fork() *lease { return &lease{permit: l.permit, admitted: l.admitted} }

// searchesPerPermit take about as long as one blend.
const searchesPerPermit = 64

// A Searcher shares the processors with reads, for a request that may search the archive thousands of times.
type Searcher struct {
	lease    lease
	searches int
}

// Search gives work a Searcher, which lasts until work returns.
func Search[T any](permit Permit, work func(*Searcher) (T, error)) (result T, err error) {
	s := &Searcher{lease: lease{permit: permit}}
	err = s.lease.run(func() (err error) {
		result, err = work(s)
		return err
	})
	return result, err
}

// Next waits until the next search may begin.
func (s *Searcher) Next() error {
	s.searches++
	if s.searches%searchesPerPermit == 0 {
		s.lease.yield()
	}
	return s.lease.hold()
}
