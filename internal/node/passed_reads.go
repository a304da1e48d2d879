package node

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/network/calls"
	"github.com/lanternway/logitx/internal/node/readpath"
	"github.com/lanternway/logitx/internal/node/relay"
	"github.com/lanternway/logitx/internal/wire"
)

// A ReadMemory gives a read its Reserve, and charges an account for that until release is called.
type ReadMemory func(account sched.Caller, q Query) (reserve func(wire.Shape, int) error, release func())

// memoryPoll is how often a peer's read that has found no memory tries again, for as long as the peer waits.
const memoryPoll = 50 * time.Millisecond

// LimitPassedReads has the reads that peers pass to this node share the memory of its own.
func (n *Node) LimitPassedReads(memory ReadMemory) { n.readMemory.Store(&memory) }

func (n *Node) servePassedReads(_ string, c net.Conn) { calls.Serve(c, n.answerPassedRead) }

// answerPassedRead is a calls.Handler. The peer has checked the reader's credentials after its barrier.
func (n *Node) answerPassedRead(ctx context.Context, encoded, dst []byte) (answer []byte) {
	request, err := relay.ParseRequest(encoded)
	if err != nil {
		n.Log.Error("a read that a peer has passed to this node cannot be used; test the memory of both", "error", err)
		return dst // which matches no checksum
	}
	err = n.Panics.Try("a read for another node", func() error {
		return n.readForPeer(ctx, request, func(v *wire.Version) { answer = request.AppendVersion(dst, v) })
	})
	switch {
	case err == nil:
		return answer
	case errors.Is(err, relay.ErrDeclined) || n.Ledger.Ready() != nil && !wire.IsFinal(err):
		return request.AppendDeclined(dst)
	}
	return request.AppendRefusal(dst, wire.AsRefusal(n.refusal(err)))
}

func (n *Node) readForPeer(ctx context.Context, request *relay.Request, use func(*wire.Version)) error {
	if err := n.Scheduler.Admit(sched.Reads, request.Account); err != nil {
		return refuseUnscheduled(err)
	}
	b := Barrier{resets: n.Machine.Resets(), index: request.Index}
	if err := n.Ledger.AwaitApplied(ctx, request.Index); err != nil {
		return err
	}
	q := readpath.QueryOf(request)
	q.Permit = n.readPermit(ctx, request.Account)
	lacksMemory := false
	if memory := n.readMemory.Load(); memory != nil {
		reserve, release := (*memory)(request.Account, q)
		defer release()
		q.Reserve = func(shape wire.Shape, receipts int) error {
			err := reserve(shape, receipts)
			lacksMemory = err != nil
			return err
		}
	}
	view := func(f func(*exchange.Exchange) error) error {
		return n.after(b, func(s *exchange.State) error {
			if s.Incarnation != request.Incarnation || int(request.Exchange) >= len(s.Exchanges) || s.Exchanges[request.Exchange].Deleted {
				return wire.Refuse(wire.Unavailable, "the exchange or the cluster's history has just changed at node %s", n.Self.Name)
			}
			return f(s.Exchanges[request.Exchange])
		})
	}
	// The peer may have passed on several parts of one request. If those that find no room were refused, so would the request be, every time.
	for {
		lacksMemory = false
		ended, err := n.reads.VersionForPeer(view, q, request, use)
		if !lacksMemory || !pace.Sleep(ctx, memoryPoll) {
			return finalIfReleasedIn(view, q.Shard, ended, err)
		}
	}
}
