package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload/replicate"
	"github.com/lanternway/logitx/internal/wire"
)

// setAside has the uploads of one try that are not stored.
type setAside struct {
	// known look like retries or refusals. They are judged only after a read barrier.
	known []*Upload
	// waiting fit their site's quota only if some that are in flight do not count.
	waiting []*Upload
	// turnedAway have their refusal as their verdict: see allowances.
	turnedAway []*Upload
	// unreachable are in the partitions that are beyond reach.
	unreachable []*Upload
	beyond      ledger.Partitions
}

// refuseAtOnce gives the refusals that claim nothing about the state, and so need no barrier.
func (b *batch) refuseAtOnce(aside setAside) {
	b.answer(aside.turnedAway)
	b.refuseUnreachable(aside.unreachable, aside.beyond)
}

// finishAside answers the known uploads, and returns those that are to be tried again.
func (b *batch) finishAside(ctx context.Context, aside setAside) (open []*Upload, err error) {
	if len(aside.waiting)+len(aside.known) == 0 {
		return nil, nil
	}
	b.place.leave() // what the waiting ones wait for may be in a later batch
	open = aside.waiting
	if len(aside.known) == 0 {
		return open, nil
	}
	err = b.n.current(func(s *exchange.State) error {
		return b.n.Panics.Run(judgingJob, func() {
			for _, u := range aside.known {
				u.verdict = u.unlessPutOff(s, s.FinalRefusalFirst(&u.record, s.Admit(&u.record)))
			}
		})
	})
	if err != nil {
		return append(open, aside.known...), err
	}
	var judged []*Upload
	for _, u := range aside.known {
		if u.verdict == (exchange.Verdict{}) {
			open = append(open, u)
		} else {
			judged = append(judged, u)
		}
	}
	b.answerRetries(ctx, judged)
	return open, nil
}

// afterFailure takes uploads that could not be recorded, and returns those that it has not refused. They are to be
// tried again, unless it also returns an error.
func (b *batch) afterFailure(uploads []*Upload, err error) (open []*Upload, _ error) {
	noRoom, isFull := errors.AsType[*replicate.NoRoom](err)
	switch {
	case isFull:
		return b.refuseWithoutRoom(uploads, noRoom), nil
	case errors.Is(err, replicate.ErrStalled):
		b.detach(uploads)
		return nil, nil
	case errors.Is(err, errVoid), errors.Is(err, replicate.ErrNewMembership), errors.Is(err, replicate.ErrBeyondReach), errors.Is(err, ledger.ErrUnknown):
		return uploads, nil
	}
	return uploads, err
}

// refuseUnreachable refuses uploads whose owners are gone in too many zones. There is no point in sending those anywhere.
func (b *batch) refuseUnreachable(uploads []*Upload, beyond ledger.Partitions) {
	for _, u := range uploads {
		if beyond == roster.Everything { // which is more likely this node's fault than the shards', so clients should leave it
			u.sink.Answered(0, wire.Refuse(wire.NoQuorum, "node %s cannot reach any shard in a majority of the zones", b.n.Self.Name))
		} else {
			b.refuseShard(u, "node %s cannot reach shard %d in a majority of the zones")
		}
	}
}

// refuseWithoutRoom returns the uploads whose holders have room, which with zones some may.
func (b *batch) refuseWithoutRoom(uploads []*Upload, noRoom *replicate.NoRoom) []*Upload {
	why := noRoom.Error()
	// With zones, a node that holds none of these shards goes on scoring, so that the shards with room still get uploads.
	if held := b.n.Ledger.Membership().HeldBy(b.n.Self.Name); !held.And(noRoom.Partitions).IsZero() {
		b.n.crowdedOut.noRoomAt.Store(new(time.Now()))
	}
	return slices.DeleteFunc(uploads, func(u *Upload) bool {
		r := &u.record
		if !noRoom.Partitions.Has(r.Shard) {
			return false
		}
		b.n.crowdedOut.add(exchange.Principal{Role: wire.RoleSite, Exchange: r.Exchange, ID: r.Site, Serial: r.Serial})
		refusal := wire.Refuse(wire.DiskFull, "%s", why)
		if !b.group.alone {
			refusal = refusal.With("shard", uint64(r.Shard))
		}
		u.sink.Answered(0, refusal)
		return true
	})
}
