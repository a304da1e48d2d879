package node

import (
	"context"
	"encoding/json"
	"net"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/wire"
)

// pollTimeout covers a handshake and a question between nodes 200 ms apart.
const pollTimeout = 900 * time.Millisecond

const pollJob = "the report of its status or activity"

// poll puts one question to every node, for an operator who wants to hear even from a broken cluster.
type poll[Q, A any] struct {
	n       *Node
	service string
	own     func(Q) A
	kept    *keptConns
}

type polled[A any] struct {
	answer A
	err    error
}

func newPoll[Q, A any](n *Node, service string, own func(Q) A) poll[Q, A] {
	answerPolls(n.Network, n.Panics, service, own)
	return poll[Q, A]{n, service, own, new(keptConns)}
}

func answerPolls[Q, A any](network *peer.Network, catcher *panics.Catcher, service string, own func(Q) A) {
	network.Handle(service, func(_ string, c net.Conn) {
		for questions := json.NewDecoder(c); c.SetDeadline(time.Now().Add(2*keptFor)) == nil; {
			var q Q
			if questions.Decode(&q) != nil || catcher.Try(pollJob, func() error { return json.NewEncoder(c).Encode(own(q)) }) != nil {
				return // the asker reports a failure
			}
		}
	})
}

func (p poll[Q, A]) askAll(ctx context.Context, members []ledger.Member, q Q) []polled[A] {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	answers := make([]polled[A], len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() { answers[i].answer, answers[i].err = p.ask(ctx, m, q) })
	}
	asking.Wait()
	return answers
}

func (p poll[Q, A]) ask(ctx context.Context, m ledger.Member, q Q) (answer A, err error) {
	if m.Name == p.n.Self.Name {
		err = p.n.Panics.Run(pollJob, func() { answer = p.own(q) })
		return answer, err
	}
	if p.n.Scheduler.Starved() {
		return p.askSparingly(ctx, m, q)
	}
	return askPeer[A](ctx, p.n.Network, m, p.service, q)
}

// askPeer needs a context with a deadline.
func askPeer[A any](ctx context.Context, network *peer.Network, m ledger.Member, service string, q any) (answer A, err error) {
	c, err := network.Dial(ctx, m.Name, m.Peer, service)
	if err != nil {
		return answer, err
	}
	defer c.Close()
	return askOn[A](ctx, c, q)
}

func askOn[A any](ctx context.Context, c net.Conn, q any) (answer A, err error) {
	deadline, _ := ctx.Deadline()
	_ = c.SetDeadline(deadline)
	if err = json.NewEncoder(c).Encode(q); err == nil {
		err = json.NewDecoder(c).Decode(&answer)
	}
	return answer, err
}

const statusService = "status"

// ServeStatus answers the other nodes' polls for a node that has no more than this to say.
func ServeStatus(network *peer.Network, own wire.NodeStatus) {
	answerPolls(network, nil, statusService, func(struct{}) wire.NodeStatus { return own })
}

// AskStatus asks a node how it is, by its port for other nodes. The context must have a deadline.
func AskStatus(ctx context.Context, network *peer.Network, m ledger.Member) (wire.NodeStatus, error) {
	return askPeer[wire.NodeStatus](ctx, network, m, statusService, struct{}{})
}
