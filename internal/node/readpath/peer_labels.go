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
func (r *reader) askPeer(t task) (labels *blend.Labels, _ error) {
	if t.divided {
		return r.askBlenders(t)
	}
	if owner := r.copies.Owner(t.Shard); owner != nil {
		ctx, cancel := context.WithTimeout(r.host.Contact(), ownerTimeout)
		defer cancel()
		labels, _ = r.ask(ctx, owner, t.Job) // the payloads can be fetched instead
	}
	return labels, nil
}

// askBlenders goes on to the next if one declines, fails or falls silent. It stops at this node.
func (r *reader) askBlenders(t task) (*blend.Labels, error) {
	if r.ahead || r.sparesLink(t) {
		return nil, nil
	}
	// If all disks are behind, reading the whole list here would only put them further behind.
	mustWait, timeout := !r.noDeadline && r.store.ReadersQueue(), blenderTimeout
	if mustWait {
		timeout = r.timeout
	}
	ctx, cancel := context.WithTimeout(r.host.Contact(), timeout)
	defer cancel()
	for _, peer := range r.copies.Blenders(t.Shard) {
		if peer == nil && r.declines(t) {
			continue
		}
		if peer == nil || ctx.Err() != nil {
			break
		}
		asking, stop := r.copies.WhileMayBlend(ctx, peer)
		labels, err := r.ask(asking, peer, t.Job)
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
func (p *Path) sparesLink(t task) bool {
	key := t.shardKey().forGivenLists()
	kept := p.cache.peek(key)
	readOften := kept != nil && kept.age() < readOftenWithin && p.cache.hasSums(key)
	begins := p.host.LinkIsLimited() && !p.store.ReadersQueue() && p.cache.mayFollow(key)
	return (begins || readOften) && !p.isLate(t) && p.copies.Owner(t.Shard) == nil
}

// declines says whether another node should be tried first. The one that stood in while this node was away may have sums,
// and in a storm this node's disk has no time to read the shard.
func (p *Path) declines(t task) bool {
	if !t.divided || p.cache.hasSums(t.shardKey().forGivenLists()) {
		return false
	}
	return p.copies.Owner(t.Shard) != nil || p.store.IsInStorm() && p.copies.UsualRank(t.Shard) == 0 && !p.isMostlyResident(t.Uploads)
}

// ask holds a permit afterwards even if the peer has failed, since the list may then be blended here.
func (r *reader) ask(ctx context.Context, peer *ledger.Member, job *delegate.Job) (labels *blend.Labels, failure error) {
	err := r.lease.without(func() error {
		labels, failure = r.delegates.Ask(ctx, peer.Name, peer.Peer, job)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return labels, failure
}

// blendForPeer is for a node that lacks the shard's payloads or sums. That node has admitted the read.
// It never asks another node for labels.
func (p *Path) blendForPeer(job *delegate.Job) (labels *blend.Labels, err error) {
	t := p.taskOf(job)
	if p.declines(t) {
		return nil, delegate.ErrDeclined
	}
	var permit Permit
	if t.divided { // most of this node's blends are then for peers, and must leave the receipts their share
		permit = p.host.PatientPermit(sched.Caller{Exchange: job.Exchange, Role: "peers"})
	}
	r := p.newReader(permit)
	err = r.lease.run(func() (err error) {
		labels, err = r.blendGiven(t)
		return err
	})
	return labels, err
}
