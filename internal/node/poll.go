package node

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/peer"
	"github.com/lanternway/logitx/internal/wire"
)

// pollTimeout covers a handshake and a question between nodes 200 ms apart.
const pollTimeout = 900 * time.Millisecond

// A poll puts one question to every node, for an operator who wants to hear even from a broken cluster.
// The question and the answer are JSON.
type poll[Q, A any] struct {
	n    *Node
	path string
	own  func(Q) A
}

type polled[A any] struct {
	answer A
	err    error
}

func newPoll[Q, A any](n *Node, path string, own func(Q) A) poll[Q, A] {
	answerPolls(n.Network, path, own)
	return poll[Q, A]{n, path, own}
}

func answerPolls[Q, A any](network *peer.Network, path string, own func(Q) A) {
	network.Answer(context.Background(), peer.Endpoint{Path: path, CallerTimeout: pollTimeout}, func(r *peer.Request) error {
		var q Q
		if err := json.NewDecoder(r).Decode(&q); err != nil {
			return fmt.Errorf("%w: %w", peer.ErrBadRequest, err)
		}
		return json.NewEncoder(r).Encode(own(q))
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
		return p.own(q), nil
	}
	return askPeer[A](ctx, p.n.Network, m, p.path, q)
}

// askPeer needs a context with a deadline.
func askPeer[A any](ctx context.Context, network *peer.Network, m ledger.Member, path string, q any) (answer A, err error) {
	question, err := json.Marshal(q)
	if err != nil {
		return answer, err
	}
	deadline, _ := ctx.Deadline()
	endpoint := peer.Endpoint{Path: path, AnswerTimeout: time.Until(deadline)}
	err = network.Call(ctx, peer.Address(m.Address()), endpoint, question, func(r io.Reader) error {
		return json.NewDecoder(r).Decode(&answer)
	})
	return answer, err
}

const (
	statusPath   = "/v1/status"
	activityPath = "/v1/activity"
)

// ServeStatus answers the other nodes' polls for a node that has no more than this to say.
func ServeStatus(network *peer.Network, own wire.NodeStatus) {
	answerPolls(network, statusPath, func(struct{}) wire.NodeStatus { return own })
}

// AskStatus asks a node how it is, by its port for other nodes. The context must have a deadline.
func AskStatus(ctx context.Context, network *peer.Network, m ledger.Member) (wire.NodeStatus, error) {
	return askPeer[wire.NodeStatus](ctx, network, m, statusPath, struct{}{})
}
