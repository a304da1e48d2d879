package admission

import (
	"context"
	"sync"
	"time"
)

const (
	// TokenTurns is how many requests of one token a node serves at once. A student in Python asks for eight.
	TokenTurns = 64
	// A request that has sent nothing for lapseAfter takes little of the node or of its link, and its connection may be dead.
	lapseAfter = time.Second
	// longestWait is for a request's first turn. An answer that has begun is never given up.
	longestWait = 2 * time.Second
)

// Turns bounds a token's share of a node's requests and of its link, however many connections the token opens.
// Its further requests wait for its own earlier ones. No rate is set.
type Turns struct {
	// byHolder has a channel for each token, with an element for each turn that is taken. Enrolment bounds it.
	byHolder sync.Map
}

// A Turn belongs to one request. The zero Turn never waits.
type Turn struct {
	taken chan struct{}
	// lapse is running while the turn is held.
	lapse *time.Timer
	begun bool
}

// For returns a turn that is not held yet.
func (t *Turns) For(holder Holder) Turn {
	taken, ok := t.byHolder.Load(holder)
	if !ok {
		taken, _ = t.byHolder.LoadOrStore(holder, make(chan struct{}, TokenTurns))
	}
	return Turn{taken: taken.(chan struct{})}
}

// Hold keeps the turn for another while. If it is not held, Hold waits for it, until ctx ends.
// Nothing waits once the context that serving gives has ended, since a node that cannot serve must say so promptly.
func (t *Turn) Hold(ctx context.Context, serving func() context.Context) error {
	if t.taken == nil {
		return nil
	}
	if t.lapse != nil && t.lapse.Stop() {
		t.lapse.Reset(lapseAfter)
		return nil
	}
	defer func() { t.begun = true }()
	taken := t.taken
	select {
	case taken <- struct{}{}:
	default:
		var tooLong <-chan time.Time
		if !t.begun {
			tooLong = time.After(longestWait)
		}
		select {
		case taken <- struct{}{}:
		case <-tooLong:
			return context.DeadlineExceeded
		case <-serving().Done():
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.lapse = time.AfterFunc(lapseAfter, func() { <-taken })
	return nil
}

// MustWait says whether the token's other requests have all of its turns.
func (t *Turn) MustWait() bool { return len(t.taken) == TokenTurns }

// End gives the turn back, if it is held.
func (t *Turn) End() {
	if t.lapse != nil && t.lapse.Stop() {
		<-t.taken
	}
}
