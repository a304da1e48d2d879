package readpath

import (
	"context"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/node/delegate"
)

const (
	// ownerTimeout bounds the wait for a peer's labels where the payloads can be fetched instead.
	ownerTimeout = time.Second
	// blenderTimeout is longer, since this node would have to read the whole list from its disk.
	blenderTimeout = 3 * time.Second
	// readOftenWithin is the longest time between the reads of a shard for which a node goes on using sums of its own.
	readOftenWithin = 2 * time.Second
)

// askPeer has the labels made by the node that keeps the shard's sums, or by one that holds payloads which this node lacks.
// It returns neither labels nor an error if they are to be made here.
func (n *reader) askPeer(job *delegate.Job) (labels *blend.Labels, _ error) {
	if n.divides(len(job.Uploads)) {
		return n.askBlenders(job)
	}
	if owner := n.copies.Owner(job.Shard); owner != nil {
		ctx, cancel := context.WithTimeout(n.host.Contact(), ownerTimeout)
		defer cancel()
		labels, _ = n.ask(ctx, owner, job) // the payloads can be fetched instead
	}
	return labels, nil
}

// askBlenders goes on to the next if one declines, fails or falls silent. It stops at this node.
func (n *reader) askBlenders(job *delegate.Job) (*blend.Labels, error) {
	if n.sparesLink(job) {
		return nil, nil
	}
	// If all disks are behind, reading the whole list here would only put them further behind.
	mustWait, timeout := !n.noDeadline && n.store.ReadersQueue(), blenderTimeout
	if mustWait {
		timeout = n.timeout
	}
	ctx, cancel := context.WithTimeout(n.host.Contact(), timeout)
	defer cancel()
	for _, peer := range n.copies.Blenders(job.Shard) {
		if peer == nil && n.declines(job) {
			continue
		}
		if peer == nil || ctx.Err() != nil {
			break
		}
		asking, stop := n.copies.WhileMayBlend(ctx, peer)
		labels, err := n.ask(asking, peer, job)
		stop()
		if err == nil {
			return labels, nil
		}
	}
	if mustWait {
		return nil, ctx.Err()
	}
	return nil, nil
}

// sparesLink says whether to blend a divided shard here, which reads only its changes, rather than send its whole list.
// A node begins that when its link has no room and its disk has. It goes on while the shard is read often, or the link would fill again.
func (n *Path) sparesLink(job *delegate.Job) bool {
	key := shardKey{job.Exchange, job.Shard}.forGivenLists()
	kept := n.cache.peek(key)
	readOften := kept != nil && kept.age() < readOftenWithin && n.cache.hasSums(key)
	begins := n.host.LinkIsLimited() && !n.store.ReadersQueue() && n.cache.mayFollow(key)
	return (begins || readOften) && !n.isLate(job) && n.copies.Owner(job.Shard) == nil
}

// declines says whether another node should be tried first. The one that stood in while this node was away may have sums.
func (n *Path) declines(job *delegate.Job) bool {
	return n.divides(len(job.Uploads)) && !n.cache.hasSums(shardKey{job.Exchange, job.Shard}.forGivenLists()) &&
		(n.cold.sweeping.Load() || n.copies.Owner(job.Shard) != nil)
}

func (n *reader) ask(ctx context.Context, peer *ledger.Member, job *delegate.Job) (*blend.Labels, error) {
	n.releasePermit()
	labels, err := n.delegates.Ask(ctx, peer.Name, peer.Peer, job)
	if err := n.takePermit(); err != nil {
		return nil, err
	}
	return labels, err
}

// blendForPeer is for a node that lacks the shard's payloads or sums. That node has admitted the read.
func (n *Path) blendForPeer(job *delegate.Job) (*blend.Labels, error) {
	if n.declines(job) {
		return nil, delegate.ErrDeclined
	}
	r := &reader{Path: n}
	if n.divides(len(job.Uploads)) { // most of this node's blends are then for peers, and must leave the receipts their share
		r = n.patientReader(sched.Caller{Exchange: job.Exchange, Role: "peers"})
	}
	defer r.releasePermit()
	return r.blendGiven(job)
}
