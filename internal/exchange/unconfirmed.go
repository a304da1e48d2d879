package exchange

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// A restore may have undone classes, shards and validation sets, and others can then take their places.
// Where a site cannot tell them apart, only the operator can, so that site waits until the operator has confirmed them.
// From level 3, to append them while the cluster is closed confirms them, and the doubt ends when the undone uploads are stale.

// Unconfirmed has the numbers of classes and shards that are certain. It is empty once the operator has confirmed the rest.
type Unconfirmed struct{ Classes, Shards uint32 }

func (e *Exchange) presentCounts() Unconfirmed {
	return Unconfirmed{Classes: uint32(len(e.Classes)), Shards: e.Shards}
}

// IsUnconfirmed is true from such a restore until the operator has confirmed that the lost changes have been repeated.
func (e *Exchange) IsUnconfirmed() bool { return e.Unconfirmed != Unconfirmed{} }

// changeOrRepeat is change, by the operator. What is appended while the cluster is closed is a repeat, and so is certain,
// unless it follows appends that were in doubt already. e must not be used again.
func (e *Exchange) changeOrRepeat(c *wire.ExchangeChange) (string, *wire.Refusal) {
	isRepeat, lengthenedIn := e.state.IsClosed() && e.UnconfirmedAppends() == nil, e.LengthenedIn
	what, refusal := e.change(c)
	if next := e.state.Exchanges[e.ID]; isRepeat && next.UnconfirmedAppends() != nil {
		next.Unconfirmed = next.presentCounts()
		next.LengthenedIn = lengthenedIn
		next.saveProgress()
	}
	return what, refusal
}

// MayGetUndoneUploads is true from a restore or an override until every upload of a lost incarnation is stale.
func (e *Exchange) MayGetUndoneUploads() bool {
	return e.oldestAccepted() <= max(e.mostReached(), e.GivenBack.Below)
}

// confirmIfStale ends the doubt once no upload of a lost incarnation can count. The caller must save the progress.
func (e *Exchange) confirmIfStale() {
	if e.IsUnconfirmed() && e.state.Level >= wire.Level3 && !e.MayGetUndoneUploads() {
		e.Unconfirmed = Unconfirmed{}
		e.LengthenedIn = 0
	}
}

// UnconfirmedAppends is as in wire.Exchange.
func (e *Exchange) UnconfirmedAppends() *wire.Appends {
	if !e.IsUnconfirmed() || e.Unconfirmed == e.presentCounts() {
		return nil
	}
	return &wire.Appends{FromClass: e.Unconfirmed.Classes, FromShard: e.Unconfirmed.Shards, Kept: *cmp.Or(e.KeptShards, new([]wire.KeptShards))}
}

// keptShardsAtEnd is for the end of an incarnation. Its own uploads are for the shards that it has now, even if those are in doubt
// for the uploads of earlier ones.
func (e *Exchange) keptShardsAtEnd() *[]wire.KeptShards {
	doubted := e.UnconfirmedAppends()
	if e.state.Level < wire.Level4 || doubted == nil || doubted.FromShard >= e.Shards {
		return nil
	}
	return new(append(slices.Clip(doubted.Kept), wire.KeptShards{Incarnation: e.state.Incarnation, Shards: e.Shards}))
}

// AwaitConfirmation is for a client that has not compared its classes and items with the exchange's.
// Leap is the reason that clients of every release wait on.
func (e *Exchange) AwaitConfirmation(shard uint32, classes int) *wire.Refusal {
	if !e.IsUnconfirmed() || shard < e.Unconfirmed.Shards && classes <= int(e.Unconfirmed.Classes) {
		return nil
	}
	refusal := wire.Refuse(wire.Leap, "classes or shards have been appended to exchange %s since a restore, and the request does not say whether it means those or undone ones", e.Name)
	refusal.Next = `keep it; update the client, or ask the operator about "logitx exchange set --confirm-repeated"`
	return refusal
}

// PutOff gives the refusal, which is never final, of an upload that Judge accepts and that a restore has left in doubt.
// A node asks before it proposes the upload. Within an incarnation these doubts only end, so one that lags lets nothing through.
func (s *State) PutOff(u *Upload, wasCompared bool) *wire.Refusal {
	e := s.Exchanges[u.Exchange]
	if wasCompared {
		return e.awaitSettling(u)
	}
	return cmp.Or(e.AwaitConfirmation(u.Shard, len(u.Positives)), e.awaitSettling(u))
}
