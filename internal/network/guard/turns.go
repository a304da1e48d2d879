package guard

import (
	"container/list"
	"net/netip"
	"sync"
)

// turns lets so many handshakes be worked out at once, and chooses which of the others goes next.
//
// In order of arrival alone, a site would wait behind all the hellos that one stranger can keep open. By address alone,
// the clinics behind one carrier would each wait for a whole round of a flood from many addresses. So the two orders
// alternate, and nobody waits much more than twice as long as under the one that suits it.
type turns struct {
	mu   sync.Mutex
	free int
	// arrivals has every waiter, the oldest first.
	arrivals list.List
	// round has the line of each address in lines, the next to be served first.
	round     list.List
	lines     map[netip.Addr]*line
	byAddress bool // the order in which the last turn was given
}

// line has the waiters of one address, the oldest first. It is never empty.
type line struct {
	address netip.Addr
	waiters list.List
	inRound *list.Element
}

type waiter struct {
	line               *line
	inLine, inArrivals *list.Element
	// given is closed, under the lock, when the waiter has its turn.
	given chan struct{}
}

func newTurns(atOnce int) *turns {
	return &turns{free: max(1, atOnce), lines: map[netip.Addr]*line{}}
}

// take waits for a turn, and returns false if closed comes first.
func (t *turns) take(address netip.Addr, closed <-chan struct{}) bool {
	w := t.join(address)
	if w == nil {
		return true
	}
	select {
	case <-w.given:
		return true
	case <-closed:
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-w.given:
		t.passOn()
	default:
		t.remove(w)
	}
	return false
}

// join returns nil if it has taken a free turn.
func (t *turns) join(address netip.Addr) *waiter {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		return nil
	}
	l := t.lines[address]
	if l == nil {
		l = &line{address: address}
		l.inRound = t.round.PushBack(l)
		t.lines[address] = l
	}
	w := &waiter{line: l, given: make(chan struct{})}
	w.inLine, w.inArrivals = l.waiters.PushBack(w), t.arrivals.PushBack(w)
	return w
}

// giveBack ends a turn.
func (t *turns) giveBack() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.passOn()
}

func (t *turns) passOn() {
	if t.arrivals.Len() == 0 {
		t.free++
		return
	}
	next := t.arrivals.Front()
	if t.byAddress = !t.byAddress; t.byAddress {
		l := t.round.Front().Value.(*line)
		t.round.MoveToBack(l.inRound)
		next = l.waiters.Front()
	}
	w := next.Value.(*waiter)
	t.remove(w)
	close(w.given)
}

func (t *turns) remove(w *waiter) {
	t.arrivals.Remove(w.inArrivals)
	l := w.line
	if l.waiters.Remove(w.inLine); l.waiters.Len() == 0 {
		t.round.Remove(l.inRound)
		delete(t.lines, l.address)
	}
}
