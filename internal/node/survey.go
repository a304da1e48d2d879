package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/payload/inquiry"
	"github.com/lanternway/logitx/internal/payload/replicate"
	"github.com/lanternway/logitx/internal/wire"
)

// surveyReaders is how many of its own copies a node reads at once for a survey.
const surveyReaders = 16

// survey is what an override would find: how many receipts it would keep, how many of those have their
// content on no node that answers, and what remains of the members.
type survey struct {
	receipts, lost int
	// unreadable counts those of lost whose content some node has, and cannot read.
	unreadable int
	roster.Remains
}

// need is the live receipts that have one payload.
type need struct {
	receipts int
	// partitions has those of their shards.
	partitions ledger.Partitions
}

// surveyPayloads counts a receipt as safe only if its content has just been read, here or by a member that answers.
// An index would not do, since only reading a copy finds out that it has rotted.
func (n *Node) surveyPayloads(ctx context.Context) (survey, error) {
	needed, recorded, err := n.keptByOverride()
	if err != nil {
		return survey{}, err
	}
	elsewhere, err := n.notReadHere(ctx, needed)
	if err != nil {
		return survey{}, err
	}
	result := survey{receipts: len(needed)}
	result.LastCopies = map[string]ledger.Partitions{}
	members := n.Ledger.KnownMembership()
	// Asking about nothing finds out who answers, so that the silent are waited for only once.
	roll := inquiry.Begin(members, nil)
	n.Copies.Ask(ctx, roll).Close()
	result.Silent = roll.Silent()
	answering := *members
	answering.Members = slices.DeleteFunc(slices.Clone(members.Members), func(m ledger.Member) bool { return slices.Contains(result.Silent, m.Name) })
	// A member reads only so many copies for one answer, and would claim the rest unread.
	atOnce := replicate.MaxCopiesChecked
	for rest := slices.Collect(maps.Keys(elsewhere)); len(rest) > 0; {
		some := rest[:min(atOnce, len(rest))]
		round := inquiry.Begin(&answering, some)
		n.Copies.Ask(ctx, round).Close()
		if silent := round.Silent(); len(silent) > 0 || ctx.Err() != nil {
			if len(some) == 1 || ctx.Err() != nil {
				return survey{}, errors.Join(fmt.Errorf("counting what would be lost: no answer from %v", silent), ctx.Err())
			}
			atOnce = max(len(some)/4, 1) // its disk may be too slow for so many
			continue
		}
		result.note(round, elsewhere)
		rest = rest[len(some):]
		atOnce = min(atOnce+1, replicate.MaxCopiesChecked)
	}
	// Reading can take many minutes, in which a majority may have come and gone.
	if _, since, err := n.keptByOverride(); err != nil || since != recorded {
		return survey{}, cmp.Or(err, errors.New("counting what would be lost: its ledger has gained uploads meanwhile"))
	}
	return result, nil
}

// notReadHere reads this node's copies of the needed payloads, and says which receipts need each of the others.
func (n *Node) notReadHere(ctx context.Context, needed []payload.Item) (map[wire.Digest]need, error) {
	held := n.Ledger.KnownMembership().HeldBy(n.Self.Name)
	read := make([]bool, len(needed))
	var reading sync.WaitGroup
	for first := range surveyReaders {
		reading.Go(func() {
			for i := first; i < len(needed) && ctx.Err() == nil; i += surveyReaders {
				// A copy that was read from memory after its file had failed is not held.
				d := needed[i].Digest
				read[i] = held.Has(needed[i].Group) && n.Payloads.ViewStored(d, func([]byte) {}) == nil && n.Payloads.Has(d)
			}
		})
	}
	reading.Wait()
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("reading its copies: %w", err)
	}
	elsewhere := map[wire.Digest]need{}
	for i, item := range needed {
		if !read[i] {
			of := elsewhere[item.Digest]
			of.receipts++
			of.partitions.Add(item.Group)
			elsewhere[item.Digest] = of
		}
	}
	return elsewhere, nil
}

// note takes the answers to a round's first question. A copy that cannot be read may turn out to be damaged,
// and its upload would then be declared lost, so it is not counted on.
func (s *survey) note(round *inquiry.Round, needs map[wire.Digest]need) {
	for _, d := range round.Unclaimed() {
		s.lost += needs[d].receipts
	}
	for _, d := range round.Unreadable() {
		s.lost += needs[d].receipts
		s.unreadable += needs[d].receipts
	}
	for i, d := range round.Payloads() {
		s.noteCopies(round.Claimants(i), needs[d].partitions)
	}
}

// noteCopies takes the members that have one payload, and the partitions that need it. A member keeps what it has handed
// over only for a while, so the count may rely on such a copy only if the override has that member hold it again.
// It does so even if an owner claims the payload too, since the owner may be unable to read its copy.
func (s *survey) noteCopies(claimants []*ledger.Member, needed ledger.Partitions) {
	for _, member := range claimants {
		s.LastCopies[member.Name] = s.LastCopies[member.Name].Or(needed.Without(member.Held()))
	}
}

// unapplied gives the commands that this node has logged and not applied.
func (n *Node) unapplied() (commands []exchange.Command, _ error) {
	for _, encoded := range n.Ledger.Unapplied() {
		command, err := exchange.Decode(encoded)
		if err != nil {
			return nil, fmt.Errorf("reading the end of the ledger: %w", err)
		}
		commands = append(commands, command)
	}
	return commands, nil
}

// keptByOverride lists the payload of each receipt that would be live after an override. An override commits the entries
// that this node has logged and not applied, so their uploads count too. recorded rises with each upload in the ledger.
func (n *Node) keptByOverride() (needed []payload.Item, recorded uint64, err error) {
	var logged []exchange.Upload
	commands, err := n.unapplied()
	if err != nil {
		return nil, 0, err
	}
	for _, command := range commands {
		if command.Record != nil {
			logged = append(logged, command.Record.Uploads...)
		}
	}
	type slot struct{ exchange, shard, site uint32 }
	recorded = uint64(len(logged))
	n.Machine.View(func(s *exchange.State) {
		for _, e := range s.Existing() {
			for _, site := range e.Sites {
				recorded += site.Receipts
			}
		}
		coming := map[slot]*exchange.Upload{}
		for i := range logged {
			u := &logged[i]
			at := slot{u.Exchange, u.Shard, u.Site}
			verdict := s.Judge(u)
			if verdict.Version == 0 && !isFinal(verdict) && (coming[at] == nil || coming[at].Revision < u.Revision) {
				coming[at] = u
			}
		}
		for _, u := range coming {
			needed = append(needed, payload.Item{Digest: u.Digest, Group: u.Shard})
		}
		s.EachLive(func(r exchange.Row) {
			if coming[slot{r.Exchange, r.Shard, r.Site}] == nil {
				needed = append(needed, payload.Item{Digest: r.Digest, Group: r.Shard})
			}
		})
		err = asError(s.CheckIntact()) // or the pass may have stopped short
	})
	return needed, recorded, err
}

// isFinal is false for a refusal that the entries before the upload's own may yet lift, as by enrolling its site.
func isFinal(v exchange.Verdict) bool { return v.Refusal != nil && v.Refusal.Final }

func (s survey) String() string {
	if s.lost == 0 {
		return fmt.Sprintf("The content of all %d live uploads in that ledger is on the nodes that answer.", s.receipts)
	}
	words := fmt.Sprintf("%d of the %d live uploads in that ledger have their content on no node that answers. "+
		"They will be declared lost, and their sites told.", s.lost, s.receipts)
	if s.unreadable > 0 {
		words += fmt.Sprintf(" That includes %d with a copy that cannot be read just now, which will be declared lost only if it turns out to be damaged.", s.unreadable)
	}
	if len(s.Silent) > 0 {
		words += fmt.Sprintf(" They may be on %s, so first bring back any whose disk may be good, even one that has diverged.", strings.Join(s.Silent, " or "))
	}
	return words
}
