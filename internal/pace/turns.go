package pace

import (
	"context"
	"sync"
)

// Turns lets one request of each caller through at a time, in the order in which they came.
//
// In front of a queue that is first come, first served, it makes that queue fair. A caller then has one place in the
// queue however many requests it has sent, so a caller that asks for little waits for one request of each of the others.
// The zero value is ready for use.
type Turns[Caller comparable] struct {
	mu    sync.Mutex
	lines map[Caller]*line // only of those with a request that has the turn or waits for it
}

type line struct {
	requests int // guarded by Turns.mu
	// turn has an element while a request has the turn.
	turn chan struct{}
}

// Take waits until the caller's earlier requests have passed the turn on. It fails only if ctx ends.
func (t *Turns[Caller]) Take(ctx context.Context, caller Caller) (pass func(), err error) {
	l := t.join(caller)
	select {
	case l.turn <- struct{}{}:
		return func() {
			<-l.turn
			t.leave(caller, l)
		}, nil
	case <-ctx.Done():
		t.leave(caller, l)
		return nil, ctx.Err()
	}
}

// Taken says whether a request of the caller has the turn or waits for it.
func (t *Turns[Caller]) Taken(caller Caller) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lines[caller] != nil
}

func (t *Turns[Caller]) join(caller Caller) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lines == nil {
		t.lines = map[Caller]*line{}
	}
	l := t.lines[caller]
	if l == nil {
		l = &line{turn: make(chan struct{}, 1)}
		t.lines[caller] = l
	}
	l.requests++
	return l
}

func (t *Turns[Caller]) leave(caller Caller, l *line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l.requests--
	if l.requests == 0 {
		delete(t.lines, caller)
	}
}
