package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// redialWait is how long a node is left alone after an error that names no wait of its own.
const redialWait = 200 * time.Millisecond

// NoAnswer says that no node gave a final answer in time, so what was asked may or may not have been done.
type NoAnswer struct {
	Addresses []string
	// Errors has the last word of each node; nil for one that was not asked.
	Errors []error
}

func (e *NoAnswer) Error() string {
	s := "no node could answer"
	for i, err := range e.Errors {
		if err != nil {
			s += fmt.Sprintf("\n  %s: %v", e.Addresses[i], err)
		}
	}
	return s
}

var errSilent = errors.New("no reply")

// AtAnyNode calls try until it succeeds, is finally refused, or ctx ends with a *NoAnswer. It starts
// at the node that answered last. It moves on at once after a failure, and after the client's patience
// if a node is silent, but then leaves that call running: a slow link needs it, and a paused node costs
// nothing more. So try may be running at several nodes, though never twice at one.
func AtAnyNode[T any](ctx context.Context, c *Client, try func(ctx context.Context, node int) (T, error)) (T, error) {
	type outcome struct {
		node  int
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		none      T
		outcomes  = make(chan outcome, c.Nodes())
		running   = make([]bool, c.Nodes())
		notBefore = make([]time.Time, c.Nodes())
		failed    = &NoAnswer{c.credentials.Addresses, make([]error, c.Nodes())}
		next      = int(c.preferred.Load())
		moveOn    time.Time
	)
	for {
		// The node to ask is the next in turn of those that are free soonest.
		node, now := -1, time.Now()
		for i := range c.Nodes() {
			n := (next + i) % c.Nodes()
			if !running[n] && (node < 0 || notBefore[node].After(now) && notBefore[n].Before(notBefore[node])) {
				node = n
			}
		}
		var due <-chan time.Time
		if node >= 0 {
			due = time.After(max(moveOn.Sub(now), notBefore[node].Sub(now)))
		}
		select {
		case <-ctx.Done():
			for n, err := range failed.Errors {
				if err == nil && running[n] {
					failed.Errors[n] = errSilent
				}
			}
			return none, failed
		case <-due:
			running[node], next, moveOn = true, node+1, time.Now().Add(c.patience)
			go func() {
				value, err := try(ctx, node)
				outcomes <- outcome{node, value, err}
			}()
		case o := <-outcomes:
			refusal := wire.AsRefusal(o.err)
			if o.err == nil || refusal != nil && refusal.Final {
				c.preferred.Store(int32(o.node))
				return o.value, o.err
			}
			if ctx.Err() != nil {
				continue // the error is only that of our own deadline
			}
			running[o.node], failed.Errors[o.node] = false, o.err
			if !slices.ContainsFunc(failed.Errors, mayPass) {
				return none, failed
			}
			moveOn, notBefore[o.node] = time.Time{}, time.Now().Add(redialWait)
			if refusal != nil {
				notBefore[o.node] = time.Now().Add(time.Duration(refusal.RetryAfterMs) * time.Millisecond)
				if refusal.Status != http.StatusServiceUnavailable {
					moveOn = notBefore[o.node] // the wait is not this node's alone
				}
			}
		}
	}
}

// mayPass is false of an error that waiting will not cure.
func mayPass(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !untrusted
}
