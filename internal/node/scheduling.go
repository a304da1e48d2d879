package node

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/wire"
)

// Account is who is charged for the caller's work. A replaced token counts as the one before it.
func (c Caller) Account() sched.Caller {
	return sched.Caller{Exchange: c.Exchange, Role: string(c.Role), ID: c.ID}
}

// AdmitRead is Barrier for a read of versions. It first refuses, at no cost, a caller whose earlier reads are stuck in the queue.
func (n *Node) AdmitRead(c Caller) (b Barrier, err error) {
	if err := n.Scheduler.Admit(sched.Reads, c.Account()); err != nil {
		return b, refuseUnscheduled(err)
	}
	return n.Barrier()
}

// ReadPermit is for all the reads of one request. Once one of them has begun, the others are not refused for overload,
// since its work would be wasted.
func (n *Node) ReadPermit(ctx context.Context, c Caller) Permit {
	return n.readPermit(ctx, c.Account())
}

func (n *Node) readPermit(ctx context.Context, account sched.Caller) Permit {
	var begun atomic.Bool
	return func(again bool) (func(), error) {
		if !begun.Load() {
			permit, err := n.Scheduler.Acquire(ctx, sched.Reads, account)
			if err == nil {
				begun.Store(true)
				return permit.Release, nil
			}
			if !begun.Load() { // another of its reads may have begun meanwhile
				return nil, refuseUnscheduled(err)
			}
		}
		request := context.Background() // a blend outlasts its client, since others may be waiting for the shard
		if !again {
			request = ctx
			if ctx.Err() != nil {
				return nil, refuseUnscheduled(ctx.Err())
			}
			if err := n.Ready(); err != nil { // many reads can take longer than a node that is cut off may
				return nil, err
			}
		}
		wait, cancel := n.inContact()
		defer cancel()
		defer context.AfterFunc(request, cancel)()
		permit, err := n.Scheduler.Continue(wait, sched.Reads, account)
		if err == nil {
			return permit.Release, nil
		}
		if request.Err() != nil {
			return nil, refuseUnscheduled(err)
		}
		return nil, n.refusal(err)
	}
}

// patientPermit is never refused for overload.
func (n *Node) patientPermit(account sched.Caller) Permit {
	return func(bool) (func(), error) {
		permit, err := n.Scheduler.Continue(n.whileInContact(), sched.Reads, account)
		if err != nil {
			return nil, n.refusal(err)
		}
		return permit.Release, nil
	}
}

// fit runs the arithmetic of a score under a permit.
func (n *Node) fit(ctx context.Context, c Caller, work func()) error {
	permit, err := n.Scheduler.Acquire(ctx, sched.Receipts, c.Account())
	// The site has sent its predictions, which may have taken seconds, so it waits for as long as the request may.
	for errors.Is(err, sched.ErrOverloaded) {
		permit, err = n.Scheduler.Acquire(ctx, sched.Receipts, c.Account())
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return wire.Refuse(wire.Overloaded, "too many models are waiting to be scored")
	}
	if err != nil {
		return err
	}
	defer permit.Release()
	work()
	return nil
}

func refuseUnscheduled(err error) error {
	if errors.Is(err, sched.ErrOverloaded) {
		return wire.Refuse(wire.Overloaded, "this node has more reads than it can serve beside its uploads")
	}
	return wire.Refuse(wire.Unavailable, "the request has ended")
}
