package ledger

import (
	"context"
	"errors"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Refusal is the reason, in words, why a change of membership was not made.
type Refusal struct{ error }

// Change is an operator's request: a verb and a node.
type Change = roster.Change

// The verbs.
const (
	// Add makes a new machine a member. It gets a vote by itself once it has caught up, payloads included.
	Add = roster.Add
	// Remove takes a node out, dead or alive, unless too few healthy ones would remain.
	Remove = roster.Remove
	// Replace gives a member's name to a new machine, at the same address or another, and revokes the old one's certificate.
	Replace = roster.Replace
	// SetZones makes each node of a cluster without zones the first of a zone. It needs level 1.
	SetZones = roster.SetZones
)

var errRoundEnded = errors.New("a change of nodes has been refused meanwhile, so this one must be asked for again")

// EndRound returns once no node can have a change made that was asked for in this round or an earlier one.
func (l *Ledger) EndRound(ctx context.Context, round uint64) error {
	return l.Change(ctx, Change{Verb: roster.EndRound, Round: round})
}

// Change returns nil once the change is committed. It can be asked of any node, and asked
// again. Only a *Refusal says that this call has not made it.
func (l *Ledger) Change(ctx context.Context, change Change) error {
	select {
	case l.admin <- struct{}{}:
		defer func() { <-l.admin }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// Or an outdated membership could make the change look done.
	if err := l.Barrier(ctx); err != nil {
		return err
	}
	l.step(func(r *replica.Replica) { r.Ask(&change) })
	defer l.step(func(r *replica.Replica) { r.Ask(nil) })
	for {
		done, err := false, ErrClosed
		l.step(func(r *replica.Replica) {
			if done, err = r.Answer(); err != nil {
				err = &Refusal{err}
			} else if !done && r.Known().Round > change.Round {
				err = errRoundEnded
			} else if !done {
				err = l.Ready()
			}
		})
		if done || err != nil {
			return err
		}
		if !pace.Sleep(ctx, replica.TickInterval) {
			return ctx.Err()
		}
	}
}

// Reassign has partitions move within their zones, so that these are due to the members. It does nothing unless this node
// leads, and the membership is still that of the epoch. It needs level 3.
func (l *Ledger) Reassign(epoch uint64, due map[string]Partitions) {
	l.step(func(r *replica.Replica) { r.Reassign(epoch, due) })
}

// SetSeeds replaces Config.Seeds by the nodes that the node's file names now, and will name at its next start.
func (l *Ledger) SetSeeds(seeds []Member) {
	l.step(func(r *replica.Replica) { r.SetSeeds(addressesOf(seeds)) })
}

func addressesOf(members []Member) (addresses []roster.Address) {
	for _, member := range members {
		addresses = append(addresses, member.Address())
	}
	return addresses
}

// PlanOverride says in words what Override may lose, or with a *Refusal why it would not be done.
func (l *Ledger) PlanOverride() (loss string, err error) {
	err = ErrClosed
	l.step(func(r *replica.Replica) {
		if loss, err = r.PlanOverride(); err != nil {
			err = &Refusal{err}
		}
	})
	return loss, err
}

// KnownMembership is the newest that this node knows to be committed, applied or not.
func (l *Ledger) KnownMembership() *Membership {
	known := l.Membership()
	l.step(func(r *replica.Replica) { known = r.Known() })
	return known
}

// LatestOverride is the incarnation of the latest override that this node has heard of, or 0.
func (l *Ledger) LatestOverride() (incarnation uint32) {
	l.step(func(r *replica.Replica) { incarnation = r.LatestOverride() })
	return incarnation
}

// Unapplied gives the commands that this node has logged and not applied. Override would commit them all.
func (l *Ledger) Unapplied() (commands [][]byte) {
	l.step(func(r *replica.Replica) { commands = r.Unapplied() })
	return commands
}

// Override is the last resort when a majority of the disks is lost for good: this node
// goes on as the only voter. The command is applied before any that is proposed afterwards.
// Each command of its log that is not known to be committed is applied before it, with the prefix inDoubt.
// It returns once the override is committed and applied;
// the node answers again when it has fetched the payloads that it lacks, or they have been declared lost.
func (l *Ledger) Override(ctx context.Context, inDoubt, command []byte, found roster.Remains) error {
	known := l.KnownMembership()
	before := known.LogIncarnation
	found.Retired = known.RetiredWith(l.cfg.Retired)
	if l.cfg.Network.SelfIsRetired() { // the operator has chosen this very machine all the same
		delete(found.Retired, l.cfg.Self.Name)
	}
	err := ErrClosed
	l.step(func(r *replica.Replica) {
		if err = r.Override(inDoubt, command, found); err != nil {
			err = &Refusal{err}
		}
	})
	for err == nil && (l.Membership().LogIncarnation <= before || !l.Follows()) {
		if !pace.Sleep(ctx, replica.TickInterval) {
			err = ctx.Err()
		}
	}
	return err
}
