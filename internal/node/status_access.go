package node

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// verdictTimeout leaves a node the time to answer a poll.
const verdictTimeout = pollTimeout / 3

// statusQuestion is what a node asks the others for the status. Earlier releases ignore it.
type statusQuestion struct {
	// Token is the hash of the caller's, if there is a caller.
	Token *wire.Digest `json:"token,omitempty"`
	// Sizes asks for PartitionBytes.
	Sizes bool `json:"sizes,omitempty"`
}

type statusAnswer struct {
	wire.NodeStatus
	TokenEnded bool `json:"token_ended,omitempty"`
	// HeadroomBytes is how many more payloads the node could store.
	HeadroomBytes int64 `json:"headroom_bytes,omitempty"`
	// PartitionBytes is the size of the node's payloads in each partition. Release 0.4 does not tell.
	PartitionBytes []int64 `json:"partition_bytes,omitempty"`
}

func (n *Node) answerStatus(q statusQuestion) statusAnswer {
	ended := q.Token != nil && n.knowsEnded(*q.Token)
	answer := statusAnswer{NodeStatus: n.OwnStatus(), TokenEnded: ended, HeadroomBytes: 2 * n.Payloads.SpareBytes()}
	if q.Sizes {
		answer.PartitionBytes = n.Payloads.BytesByPartition()
	}
	return answer
}

// knowsEnded is false for a token that this node has merely not heard of yet.
func (n *Node) knowsEnded(token wire.Digest) (ended bool) {
	if _, known := n.Known(token); known {
		return false
	}
	n.Machine.View(func(s *exchange.State) { ended = s.HasEnded(wire.MarkOf(token)) && s.CheckIntact() == nil })
	// Below level 2, a replaced token leaves no trace.
	return ended || wire.IsRefusal(awaitVerdict(n.authenticateAside(token)), wire.BadToken)
}

func awaitVerdict(verdict <-chan error) error {
	select {
	case err := <-verdict:
		return err
	case <-time.After(verdictTimeout):
		return context.DeadlineExceeded
	}
}

// authenticateAside is for a caller that cannot wait for as long as a barrier may take.
func (n *Node) authenticateAside(token wire.Digest) <-chan error {
	verdict := make(chan error, 1)
	go func() {
		verdict <- n.Panics.Try(pollJob, func() error {
			_, err := n.Authenticate(token)
			return err
		})
	}()
	return verdict
}

// StatusFor is Status for the holder of a token, which may have ended without this node's knowledge.
//
// It refuses if any node that answers knows so. If no majority confirms the token, the status says only how the nodes are,
// which an operator needs in order to bring the majority back.
func (n *Node) StatusFor(ctx context.Context, token wire.Digest) (s wire.Status, confirmed bool, err error) {
	verdict := n.authenticateAside(token)
	s, ended := n.statusOfNodes(ctx, statusQuestion{Token: &token})
	confirmed = s.Readable
	// The ledger's word goes first. Its connections may work while busy nodes are slow to accept new ones,
	// and a node whose side an override has given up has no say.
	if len(verdict) > 0 || ended {
		err := awaitVerdict(verdict)
		confirmed = confirmed || err == nil
		ended = err != nil && (ended || wire.IsRefusal(err, wire.BadToken))
	}
	switch {
	case ended:
		return wire.Status{}, false, wire.Refuse(wire.BadToken, "the token has been revoked or replaced, or has expired")
	case confirmed:
		n.addExchanges(&s)
	default:
		s.Summary = append(s.Summary, fmt.Sprintf("%s says nothing of the exchanges until a majority can confirm your token.", s.Node))
	}
	return s, confirmed, nil
}
