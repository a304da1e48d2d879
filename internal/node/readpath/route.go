package readpath

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/network/calls"
	"github.com/lanternway/logitx/internal/node/relay"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// ownerTimeout bounds the wait for a peer's answer while there is another owner to ask.
	ownerTimeout = time.Second
	// blenderTimeout is longer, since the next owner would have to read the whole list from its disk.
	blenderTimeout = 3 * time.Second
	// readOftenWithin is the longest time between the reads of a shard for which a node goes on using sums of its own.
	readOftenWithin = 2 * time.Second
)

// A route has the owners that may answer a read of labels, the best placed first. This node is nil among them.
// With none, the read is answered here.
type route struct {
	owners []*ledger.Member
	// divided is as in a task.
	divided bool
	request relay.Request
}

// mayPass says whether this node's reads of a shard's labels may be for a peer to answer. It spares the others a look at the state.
func (p *Path) mayPass(shard uint32) bool {
	return p.cold.on.Load() || p.cache.isOutgrown() || p.copies.Owner(shard) != nil
}

// routeOf also reserves the memory for a peer's answer.
func (p *Path) routeOf(view View, q Query, participant func() *wire.Participant) (to route, err error) {
	if q.Labels == wire.NoLabels || !p.mayPass(q.Shard) { // every node has the lists
		return to, nil
	}
	var config *exchange.Config
	var receipts int
	var incarnation uint32
	var key cacheKey
	hasBase := false
	err = view(func(e *exchange.Exchange) error {
		if e.CheckShard(q.Shard) != nil || p.hasAnswer(e, q) {
			return nil
		}
		config, receipts, incarnation = &e.Config, e.MostReceipts(q.Shard, false), e.Incarnation()
		key = newestKey(e, q.Shard, forLabels)
		hasBase = q.AsChanges && e.CommonBase(q.Shard, q.Since) != 0
		return nil
	})
	if err != nil || config == nil {
		return to, err
	}
	to = p.routeFor(key, receipts)
	to.request = relay.Request{Account: q.Account, For: participant(), Head: relay.Head{
		Index: q.Index, Incarnation: incarnation, Exchange: config.ID,
		Shard: q.Shard, Number: q.Number, Since: q.Since, Labels: q.Labels, List: q.List, AsChanges: q.AsChanges,
	}}
	if len(to.owners) == 0 || to.owners[0] == nil {
		return to, nil
	}
	if !q.List || hasBase {
		receipts = 0
	}
	return to, q.Reserve(config.Shape(), receipts)
}

// hasAnswer says whether a read needs no blend. It is called under the terms of State.View.
func (p *Path) hasAnswer(e *exchange.Exchange, q Query) bool {
	newest := e.NewestNumber(q.Shard)
	if q.Number != 0 && q.Number != newest {
		return false
	}
	if newest == 0 || q.Has != nil && q.Has(newest) {
		return true
	}
	v := p.cache.peek(newestKey(e, q.Shard, forLabels))
	return v != nil && v.number == newest && v.labels != nil
}

// routeFor orders the owners of a shard whose list has so many receipts. The key is that of its newest labels.
func (p *Path) routeFor(key cacheKey, receipts int) route {
	to := route{divided: p.divides(receipts)}
	nearest := p.copies.Owner(key.shard)
	if nearest == nil && p.blendsItself(key, receipts, to.divided) {
		return to
	}
	to.owners = p.copies.Blenders(key.shard)
	if nearest == nil {
		if !to.divided && len(to.owners) > 0 && to.owners[0] != nil { // no other stand-in has anything that this node lacks
			to.owners = append(to.owners[:1], nil)
			p.cache.stopFollowing(key) // its sums would only take the room of this node's own shards
		}
		return to
	}
	isOwner := slices.Contains(to.owners, nil)
	// The nearest owner may have no sums of a long list.
	if len(to.owners) > 0 && (to.divided || !isOwner && receipts >= p.lists.Followed) {
		return to
	}
	others := slices.DeleteFunc(to.owners, func(m *ledger.Member) bool { return m == nil || m.Name == nearest.Name })
	to.owners = slices.Insert(others, 0, nearest)
	if isOwner { // it has fallen behind, and has to fetch only what it lacks
		to.owners = append(to.owners, nil)
	}
	return to
}

// blendsItself says whether a node that has a shard's payloads should blend them, whichever node is the shard's blender.
// Once the sums of all its shards no longer fit, the owners divide those on a warm store too. Each upload is then added once,
// and not at each owner and for each read. That is worth a round trip, unless the node has sums that are in good use.
func (p *Path) blendsItself(key cacheKey, receipts int, divided bool) bool {
	switch {
	case divided:
		return p.sparesLink(shardKey{key.exchange, key.shard})
	case receipts < min(fewestSummed, p.lists.Followed) || !p.cache.isOutgrown() || p.host.LinkIsLimited():
		return true
	}
	return p.cache.hasSums(key) && (receipts >= p.lists.Followed || isReadOften(p.cache.peek(key)))
}

// sparesLink says whether to blend a divided shard here, rather than have each answer cross the link. A node begins that when
// its link has no room and its disk has. It goes on while the shard is read often, or the link would fill again.
func (p *Path) sparesLink(shard shardKey) bool {
	key := shard.forGivenLists()
	kept := p.cache.peek(key)
	readOften := kept != nil && kept.age() < readOftenWithin && p.cache.hasSums(key)
	return readOften || p.host.LinkIsLimited() && !p.store.ReadersQueue() && p.cache.mayFollow(key)
}

// declines says whether another node should be tried first. The one that stood in while this node was away may have sums,
// and in a storm this node's disk has no time to read the shard.
func (p *Path) declines(t task) bool {
	if !t.divided || p.cache.hasSums(t.shardKey().forGivenLists()) {
		return false
	}
	return p.copies.Owner(t.Shard) != nil || p.store.IsInStorm() && p.copies.UsualRank(t.Shard) == 0 && !p.isMostlyResident(t.Uploads)
}

// follow has the first owner on a route answer that can: this node by calling here, or a peer, whose version it returns in binary form.
//
// Lateness never makes more work. A node that is no owner fetches the payloads only if no owner has taken the read at all,
// as when those are catching up or run a release that takes none. Otherwise it refuses.
func (r *reader) follow(to route, here func() error) (version []byte, err error) {
	var ctx context.Context
	var failure error
	for i, owner := range to.owners {
		hasOthers := i < len(to.owners)-1
		if owner == nil {
			r.mayDecline = hasOthers
			if err := here(); !errors.Is(err, relay.ErrDeclined) {
				return nil, err
			}
			continue
		}
		if ctx == nil {
			var cancel context.CancelFunc
			ctx, cancel = r.passingContext()
			defer cancel()
		}
		to.request.MayDecline = hasOthers
		version, err := r.pass(ctx, owner, &to)
		switch {
		case err == nil:
			return version, nil
		case errors.Is(err, relay.ErrDeclined) || errors.Is(err, calls.ErrAbsent):
		case wire.IsFinal(err), ctx.Err() != nil, to.divided && wire.IsRefusal(err, wire.Overloaded):
			return nil, err
		case wire.AsRefusal(err) != nil:
			failure = err
		default:
			failure = wire.Refuse(wire.Unavailable, "node %s holds shard %d, and has not answered node %s", owner.Name, to.request.Shard, r.self)
		}
	}
	if failure != nil && !slices.Contains(to.owners, nil) {
		return nil, failure
	}
	r.mayDecline = false
	return nil, here()
}

// passingContext bounds all of a read's waits for peers.
func (r *reader) passingContext() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(r.host.Contact(), r.timeout)
	if r.request == nil {
		return ctx, cancel
	}
	stop := context.AfterFunc(r.request, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// pass gives a read to one peer, and holds no permit from then on.
func (r *reader) pass(ctx context.Context, owner *ledger.Member, to *route) (version []byte, err error) {
	r.lease.yield()
	// If all disks are behind, reading the whole list at the next owner would only put them further behind.
	if to.request.MayDecline && !(to.divided && r.store.ReadersQueue()) {
		timeout := ownerTimeout
		if to.divided {
			timeout = blenderTimeout
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if to.request.MayDecline {
		var cancel context.CancelFunc
		ctx, cancel = r.copies.WhileMayBlend(ctx, owner)
		defer cancel()
	}
	answer, err := r.peers.Call(ctx, calls.Address{Name: owner.Name, Peer: owner.Peer}, to.request.Encode())
	if err != nil {
		return nil, err
	}
	version, err = to.request.Open(answer)
	if errors.Is(err, relay.ErrChanged) {
		r.log.Error("a peer's answer to a read does not match its checksum; test the memory of both nodes", "peer", owner.Name)
	}
	return version, err
}

// QueryOf gives what a peer has asked for.
func QueryOf(r *relay.Request) Query {
	return Query{Shard: r.Shard, Number: r.Number, Labels: r.Labels, List: r.List, AsChanges: r.AsChanges, Since: r.Since}
}

// VersionForPeer is Version for a read that a peer has passed to this node. It never passes the read on, and may fail with relay.ErrDeclined.
func (p *Path) VersionForPeer(view View, q Query, request *relay.Request, use func(*wire.Version)) (ended []exchange.Ended, err error) {
	r := p.newReader(q.Permit)
	r.mayDecline = request.MayDecline
	err = r.lease.run(func() error {
		return r.answerHere(view, q.withDefaults(), func() *wire.Participant { return request.For }, use)
	})
	return r.ended, err
}
