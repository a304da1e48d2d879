package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/inquiry"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// roundTimeout bounds a round of inquiry, with its two questions and its two commands.
	roundTimeout = 20 * time.Second
	// maxLossesLogged bounds the lines that one round logs. The audit log names every receipt.
	maxLossesLogged = 100
	// lossNotedFor is how long status speaks of a loss.
	lossNotedFor = 24 * time.Hour

	// A retry is answered after searchTimeout and resaveTimeout at the latest, whether or not it has
	// repaired anything: its receipt is due in any case.
	searchTimeout = 500 * time.Millisecond
	resaveTimeout = 2 * time.Second
)

// inquire holds a round whenever the repair has payloads that no peer gives, until ctx ends.
func (n *Node) inquire(ctx context.Context) {
	for {
		select {
		case suspects := <-n.Copies.Suspects():
			if err := n.holdRound(ctx, suspects); err != nil {
				n.Log.Debug("a round of inquiry into missing payloads was given up", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// holdRound takes the four steps that package inquiry describes. This node need not be in sync: after a
// power cut it may be that none is, because all of them are waiting for the same payload.
func (n *Node) holdRound(ctx context.Context, suspects []wire.Digest) error {
	members := n.Ledger.Membership()
	suspects = slices.DeleteFunc(suspects, func(d wire.Digest) bool { return !n.Payloads.IsMissing(d) })
	if len(suspects) == 0 || !n.Ledger.Follows() || !n.Copies.EveryMemberIsHeard(members) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	round := inquiry.Begin(members, suspects)
	hearing := n.Copies.Ask(ctx, round)
	defer hearing.Close()
	// A node that lags asks for payloads that its peers have rightly freed. By now it has mostly learnt so.
	if !slices.ContainsFunc(round.Suspects(), n.Payloads.IsMissing) {
		return nil
	}

	open := exchange.Command{OpenInquiry: &exchange.OpenInquiry{Epoch: members.Epoch, By: n.Self.Name, Payloads: round.Suspects()}}
	opened, err := outcome(ctx, n.Ledger.ProposeFollowing(open.Encode()))
	if err != nil || opened.Inquiry == 0 {
		return err
	}

	hearing.AskAgain(ctx)
	declare := exchange.Command{DeclareLost: &exchange.DeclareLost{
		Epoch: members.Epoch, Inquiry: opened.Inquiry, Payloads: round.Lost(), Time: n.WallClock().UTC(),
	}}
	declared, err := outcome(ctx, n.Ledger.ProposeFollowing(declare.Encode()))
	n.logLosses(declared.Lost)
	return err
}

func (n *Node) logLosses(lost []wire.ReceiptID) {
	for _, id := range lost[:min(len(lost), maxLossesLogged)] {
		n.Log.Error("an upload is lost: no node has its content, so its shard goes on without it",
			"exchange", id.Exchange, "site", id.Site, "shard", id.Shard, "receipt", id.String())
	}
	if len(lost) > maxLossesLogged {
		n.Log.Error(`more uploads are lost; "logitx exchange lost" lists them`, "more", len(lost)-maxLossesLogged)
	}
}

// lostReceipts counts the receipts that have ever been declared lost, as applied here.
func (n *Node) lostReceipts() (count int) {
	n.Machine.View(func(s *exchange.State) { count = int(s.LostReceipts) })
	return count
}

// lossNote is a line for the summary if an upload has lately been lost. It is not one of the troubles that
// make a cluster unhealthy, because the shards have gone on and waiting mends nothing.
func (n *Node) lossNote() (lines []string) {
	n.Machine.View(func(s *exchange.State) {
		if s.LostReceipts == 0 || s.ClockMs-s.LastLostMs > uint64(lossNotedFor.Milliseconds()) {
			return
		}
		last := s.LastLost
		lines = append(lines, fmt.Sprintf(`Uploads lost because no node had their content: %d. The last was receipt %s, of site %s on shard %d. `+
			`"logitx exchange lost %s" lists those that their sites have not sent again.`, s.LostReceipts, last, last.Site, last.Shard, last.Exchange))
	})
	return lines
}

// Lost lists the lost receipts that no later upload has made up for: a site's own, or for an administrator all.
func (n *Node) Lost(c Caller) ([]wire.Fate, error) {
	lost := []wire.Fate{}
	err := n.Read(c, func(e *exchange.Exchange) error {
		for id, site := range e.Sites {
			if c.Role == wire.RoleSite && c.ID != uint32(id) {
				continue
			}
			for _, r := range e.LostSlots(uint32(id)) {
				lost = append(lost, fateOf(wire.ReceiptID{Exchange: e.Name, Shard: r.Shard, Version: r.Version, Site: site.Name}, &r))
			}
		}
		return nil
	})
	return lost, err
}

// answerRetries answers uploads that were judged after a read barrier, and have not been saved. A retry whose
// receipt needs content that the cluster cannot find is saved first: the site may have the last copy.
func (b *batch) answerRetries(ctx context.Context, judged []*Upload) {
	var toFind, toSave, others []*Upload
	b.n.Machine.View(func(s *exchange.State) {
		for _, u := range judged {
			switch {
			case u.verdict.Version == 0 && !u.verdict.InDoubt:
				others = append(others, u)
			case s.UnderInquiry(u.record.Digest): // only a record strikes it off, even if a copy has turned up
				toSave = append(toSave, u)
			case s.IsLive(&u.record) || b.n.Payloads.IsMissing(u.record.Digest):
				toFind = append(toFind, u)
			default:
				others = append(others, u)
			}
		}
	})
	b.answer(others)
	found, notFound := b.n.search(ctx, toFind)
	b.answer(found)
	toSave = append(toSave, notFound...)
	if len(toSave) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, resaveTimeout)
	defer cancel()
	// If no record comes of it, as when disks are full, the copies that were made still count in any round.
	err := b.record(ctx, toSave)
	if err != nil {
		b.n.Log.Debug("retries whose content is missing were not saved on a majority", "uploads", len(toSave), "error", err)
	}
	b.answer(toSave)
}

// search divides uploads by whether a copy of their content can be read, here or at a peer. Reading is what
// finds out that a copy has rotted.
func (n *Node) search(ctx context.Context, uploads []*Upload) (found, notFound []*Upload) {
	if len(uploads) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	items, read := make([]payload.Item, len(uploads)), make([]bool, len(uploads))
	for i, u := range uploads {
		items[i] = payload.Item{Digest: u.record.Digest, Group: u.record.Shard}
	}
	_ = n.Copies.View(ctx, items, func(i int, _ []byte) { read[i] = true }) // read says all that matters
	for i, u := range uploads {
		if read[i] {
			found = append(found, u)
		} else {
			notFound = append(notFound, u)
		}
	}
	return found, notFound
}

// survey is what an override would find: how many receipts it would keep, how many of those have their
// content on no node that answers, and what remains of the members.
type survey struct {
	receipts, lost int
	roster.Remains
}

// need is the live receipts that have one payload.
type need struct {
	receipts int
	// slices has those of their shards.
	slices ledger.Slices
}

// surveyPayloads puts a round's first question about every receipt whose content this node does not hold.
func (n *Node) surveyPayloads(ctx context.Context) (survey, error) {
	receipts, elsewhere, err := n.receiptsKeptByOverride()
	if err != nil {
		return survey{}, err
	}
	result := survey{receipts: receipts}
	result.LastCopies = map[string]ledger.Slices{}
	members := n.Ledger.KnownMembership()
	// Asking about nothing finds out who answers, so that the silent are waited for only once.
	roll := inquiry.Begin(members, nil)
	n.Copies.Ask(ctx, roll).Close()
	result.Silent = roll.Silent()
	answering := *members
	answering.Members = slices.DeleteFunc(slices.Clone(members.Members), func(m ledger.Member) bool { return slices.Contains(result.Silent, m.Name) })
	for some := range slices.Chunk(slices.Collect(maps.Keys(elsewhere)), inquiry.MaxPayloads) {
		round := inquiry.Begin(&answering, some)
		n.Copies.Ask(ctx, round).Close()
		if silent := round.Silent(); len(silent) > 0 || ctx.Err() != nil {
			return survey{}, errors.Join(fmt.Errorf("counting what would be lost: no answer from %v", silent), ctx.Err())
		}
		for _, d := range round.Unclaimed() {
			result.lost += elsewhere[d].receipts
		}
		for i, d := range some {
			result.noteCopies(round.Claimants(i), elsewhere[d].slices)
		}
	}
	return result, nil
}

// noteCopies takes the members that have one payload, and the slices that need it. A member keeps what it has handed
// over only for a while, so the count may rely on such a copy only if the override has that member hold it again.
// It does so even if an owner claims the payload too, since the owner may not have read its copy.
func (s *survey) noteCopies(claimants []*ledger.Member, needed ledger.Slices) {
	for _, member := range claimants {
		s.LastCopies[member.Name] = s.LastCopies[member.Name].Or(needed.Without(member.Held()))
	}
}

// receiptsKeptByOverride counts the receipts that would be live after an override, and says which of them need each
// payload that this node does not hold. An override commits the entries that this node has logged
// and not applied, so their uploads count too.
func (n *Node) receiptsKeptByOverride() (receipts int, elsewhere map[wire.Digest]need, err error) {
	var logged []exchange.Upload
	for _, encoded := range n.Ledger.Unapplied() {
		command, err := exchange.Decode(encoded)
		if err != nil {
			return 0, nil, fmt.Errorf("reading the end of the ledger: %w", err)
		}
		if command.Record != nil {
			logged = append(logged, command.Record.Uploads...)
		}
	}
	type slot struct{ exchange, shard, site uint32 }
	var needed []payload.Item
	n.Machine.View(func(s *exchange.State) {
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
	})
	elsewhere = map[wire.Digest]need{}
	held := n.Ledger.KnownMembership().HeldBy(n.Self.Name)
	for _, item := range needed {
		if held.Has(item.Group) && n.Payloads.Has(item.Digest) {
			continue
		}
		of := elsewhere[item.Digest]
		of.receipts++
		of.slices.Add(item.Group)
		elsewhere[item.Digest] = of
	}
	return len(needed), elsewhere, nil
}

// isFinal is false for a refusal that the entries before the upload's own may yet lift, as by enrolling its site.
func isFinal(v exchange.Verdict) bool { return v.Refusal != nil && v.Refusal.Final }

func (s survey) String() string {
	if s.lost == 0 {
		return fmt.Sprintf("The content of all %d live uploads in that ledger is on the nodes that answer.", s.receipts)
	}
	words := fmt.Sprintf("%d of the %d live uploads in that ledger have their content on no node that answers. "+
		"They will be declared lost, and their sites told.", s.lost, s.receipts)
	if len(s.Silent) > 0 {
		words += fmt.Sprintf(" They may be on %s, so first bring back any whose disk may be good, even one that has diverged.", strings.Join(s.Silent, " or "))
	}
	return words
}
