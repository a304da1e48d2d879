package node

import "sync"

// A line has the batches of one ownerGroup whose records may still be proposed, oldest first. The zero value is empty.
type line struct {
	mu   sync.Mutex
	last *place
}

// A place is one batch's in a line. A nil one is out of line, and never waits.
type place struct {
	line *line
	// moved is signalled when the place ahead has proposed or left. The line's lock guards the fields below it.
	moved         sync.Cond
	ahead, behind *place
	hasProposed   bool
	epoch         uint64 // of its latest record
	hasLeft       bool
}

func (l *line) join() *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := &place{line: l, moved: sync.Cond{L: &l.mu}, ahead: l.last}
	if l.last != nil {
		l.last.behind = p
	}
	l.last = p
	return p
}

// awaitTurn returns once a record of an epoch can overtake no earlier batch. A record of an older epoch may be void, so its batch
// must first have left or proposed again. If one of the same epoch is void for its epoch, so is this one.
func (p *place) awaitTurn(epoch uint64) {
	if p == nil {
		return
	}
	p.line.mu.Lock()
	defer p.line.mu.Unlock()
	for p.ahead != nil && (!p.ahead.hasProposed || p.ahead.epoch < epoch) {
		p.moved.Wait()
	}
}

// noteProposed follows awaitTurn.
func (p *place) noteProposed(epoch uint64) {
	if p == nil {
		return
	}
	p.line.mu.Lock()
	defer p.line.mu.Unlock()
	p.hasProposed, p.epoch = true, epoch
	if p.behind != nil {
		p.behind.moved.Signal()
	}
}

// leave waits until the earlier batches have proposed, and then gives the place up. It may be called again.
func (p *place) leave() {
	if p == nil {
		return
	}
	p.awaitTurn(0)
	p.line.mu.Lock()
	defer p.line.mu.Unlock()
	if p.hasLeft {
		return
	}
	if p.ahead != nil {
		p.ahead.behind = p.behind
	}
	if p.behind != nil {
		p.behind.ahead = p.ahead
		p.behind.moved.Signal()
	} else {
		p.line.last = p.ahead
	}
	p.ahead, p.behind, p.hasLeft = nil, nil, true
}
