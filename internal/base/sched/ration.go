package sched

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// A Ration spaces out the beginnings of one kind of work while a quota holds the process to a fraction of a core.
//
// Go runs what is ready in order of arrival. With 5 ms in every 100, twenty handshakes that have begun hold up each message
// of the ledger for half a second, and clients answer the delay with more handshakes and more requests. A permit cannot
// prevent that, since most of the cost is in TLS and HTTP, and even a refusal has it.
type Ration struct {
	rest    time.Duration
	starved func() bool

	mu    sync.Mutex
	queue *Queue[rationed]
	// serving is true while a goroutine is in serve.
	serving bool
}

type rationed struct {
	caller Caller
	called chan struct{}
}

// NewRation lets rest pass after each beginning, while starved. A stop of the process counts for 10 ms of that at most,
// so the rate follows the quota, whatever that is.
func NewRation(rest time.Duration, starved func() bool) *Ration {
	return &Ration{rest: rest, starved: starved, queue: NewQueue[rationed](1, 1)}
}

// Wait returns once the caller's work may begin. It fails with ErrOverloaded after patience, unless that is 0, or with the error of ctx.
func (r *Ration) Wait(ctx context.Context, caller Caller, patience time.Duration) error {
	if !r.starved() {
		return nil
	}
	called := make(chan struct{})
	r.mu.Lock()
	place := r.queue.Push(caller, rationed{caller, called}, false)
	if !r.serving {
		r.serving = true
		go r.serve()
	}
	r.mu.Unlock()

	var tooLong <-chan time.Time
	if patience > 0 {
		tooLong = time.After(patience)
	}
	var err error
	select {
	case <-called:
		return nil
	case <-tooLong:
		err = ErrOverloaded
	case <-ctx.Done():
		err = ctx.Err()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-called:
		return nil
	default:
		r.queue.Remove(place)
		return err
	}
}

// serve calls one waiter after another, until a rest ends with none left.
func (r *Ration) serve() {
	for r.callNext() {
		for left := r.rest; left > 0 && r.starved(); left -= tick {
			time.Sleep(min(left, tick))
			runtime.Gosched() // a timer's goroutine goes ahead of those that are ready, and the ledger's are among them
		}
	}
}

func (r *Ration) callNext() (called bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.serving = r.queue.Len() > 0
	if r.serving {
		next := r.queue.Pop()
		r.queue.Charge(next.caller, 1)
		close(next.called)
	}
	return r.serving
}
