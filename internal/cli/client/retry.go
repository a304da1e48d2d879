package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// SilenceTimeout is how long a node may say nothing, beyond what the link explains, before others are asked.
const SilenceTimeout = time.Second

// RedialWait is how long a node is left alone after an error that names no wait of its own.
const RedialWait = 200 * time.Millisecond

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

var (
	errSilent         = errors.New("no reply")
	errEarlierRelease = errors.New("it runs an earlier release, which does not know this request")
)

// LacksRoute says whether err is the refusal of a request that the node's release does not know.
func LacksRoute(err error) bool {
	return wire.IsRefusal(err, wire.NotFound) && strings.HasPrefix(wire.AsRefusal(err).Detail, "there is no route")
}

func mostAre(errs []error, target error) bool {
	count := 0
	for _, err := range errs {
		if err == target {
			count++
		}
	}
	return count > len(errs)/2
}

// AtAnyNode is Along a route that starts at the node that answered last.
func AtAnyNode[T any](ctx context.Context, c *Client, try func(ctx context.Context, node int) (T, error)) (T, error) {
	return Along(ctx, c, c.Route(int(c.preferred.Load()), NoNode), try)
}

// Along calls try until it succeeds, is finally refused or set aside, or ctx ends with a *NoAnswer.
// It moves on at once after a failure, and after the route's HedgeAfter if a node is silent, but then
// leaves that call running: a slow link needs it, and a paused node costs nothing more.
// So try may be running at several nodes, though never twice at one, and never after Along has returned.
// A node that lacks the request's route speaks only for its own release, so that refusal is final once most nodes have given it.
func Along[T any](ctx context.Context, c *Client, route Route, try func(ctx context.Context, node int) (T, error)) (T, error) {
	type outcome struct {
		node  int
		value T
		err   error
	}
	var tries sync.WaitGroup
	defer tries.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(errOvertaken)
	var (
		none      T
		outcomes  = make(chan outcome, c.Nodes())
		running   = make([]bool, c.Nodes())
		notBefore = make([]time.Time, c.Nodes())
		failed    = &NoAnswer{c.credentials.Addresses, make([]error, c.Nodes())}
		next      int
		tried     int
		moveOn    time.Time
		began     = time.Now()
	)
	copy(notBefore, route.NotBefore)
	for {
		// The node to ask is the next in turn of those that are free soonest.
		node, turn, now := NoNode, 0, time.Now()
		for i := range route.Nodes {
			n := route.Nodes[(next+i)%len(route.Nodes)]
			if !running[n] && (node == NoNode || notBefore[node].After(now) && notBefore[n].Before(notBefore[node])) {
				node, turn = n, next+i
			}
		}
		var due <-chan time.Time
		if node != NoNode {
			due = after(max(moveOn.Sub(now), notBefore[node].Sub(now)))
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
			if tried == 1 && route.FirstOverdueAt != nil && slices.Contains(running, true) {
				moveOn = route.FirstOverdueAt()
				if time.Now().Before(moveOn) {
					continue
				}
			}
			if route.hedges != nil && slices.Contains(running, true) {
				moveOn = c.queuedUntil(running, began)
				if time.Now().Before(moveOn) {
					continue
				}
				route.hedges.spend()
			}
			for n, silent := range running {
				if silent {
					c.Shun(n, c.hedgeAfter)
				}
			}
			running[node] = true
			next = turn + 1
			moveOn = time.Now().Add(route.waitAfterTry(tried))
			tried++
			tries.Go(func() {
				value, err := try(ctx, node)
				outcomes <- outcome{node, value, err}
			})
		case o := <-outcomes:
			if o.err == nil && route.hedges != nil {
				route.hedges.readAt[o.node].Store(new(time.Now()))
			}
			if LacksRoute(o.err) {
				failed.Errors[o.node] = errEarlierRelease
				if !mostAre(failed.Errors, errEarlierRelease) {
					o.err = errEarlierRelease
				}
			}
			if o.err == nil || wire.IsDecided(o.err) {
				c.noteAnswer(o.node)
				return o.value, o.err
			}
			if ctx.Err() != nil {
				continue // the error is only that of our own deadline
			}
			running[o.node], failed.Errors[o.node] = false, o.err
			if !slices.ContainsFunc(failed.Errors, mayPass) {
				return none, failed
			}
			moveOn, notBefore[o.node] = time.Time{}, time.Now().Add(WaitAfter(o.err))
			if NodeAtFault(o.err) {
				c.Shun(o.node, c.hedgeAfter)
			} else {
				moveOn = notBefore[o.node]
				if route.WaitsInPlace {
					next = slices.Index(route.Nodes, o.node)
					notBefore[o.node] = time.Time{} // moveOn has the wait, and the others must not look free sooner
				}
			}
		}
	}
}

// noteAnswer makes a node the first to be asked next time, unless it has said that it is slow.
func (c *Client) noteAnswer(node int) {
	if c.SaidSlow(node) {
		c.Shun(node, c.hedgeAfter)
		return
	}
	c.preferred.Store(int32(node))
	c.shunned[node].Store(nil)
}

var atOnce = func() chan time.Time {
	c := make(chan time.Time)
	close(c)
	return c
}()

// after is time.After, without the cost of a timer for a wait that is over.
func after(d time.Duration) <-chan time.Time {
	if d <= 0 {
		return atOnce
	}
	return time.After(d)
}

// WaitAfter is how long to leave a node alone after an error.
func WaitAfter(err error) time.Duration {
	if refusal := wire.AsRefusal(err); refusal != nil {
		return time.Duration(refusal.RetryAfterMs) * time.Millisecond
	}
	return RedialWait
}

// NodeAtFault is true of an error that another node may not give; any other wait is the whole cluster's.
func NodeAtFault(err error) bool {
	refusal := wire.AsRefusal(err)
	return refusal == nil || refusal.Status == http.StatusServiceUnavailable
}

// mayPass is false of an error that waiting will not cure.
func mayPass(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !untrusted
}
