package node

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality"
	"github.com/lanternway/logitx/internal/wire"
)

// inspect measures quality while this node leads. Any node could: the rules ignore a report that another has overtaken.
func (n *Node) inspect(ctx context.Context) {
	var inspector *quality.Inspector
	var rounds inspections
	starved := func() bool { return n.Health.StarvedWithin(starvedLasts) }
	pace.Every(ctx, quality.RoundEvery, func() {
		if !n.Ledger.Leads() || n.Ledger.Ready() != nil {
			inspector = nil // what it remembers would be out of date by the next time that this node leads
			rounds = inspections{}
			return
		}
		began := time.Now()
		if !rounds.due(began, starved()) {
			return
		}
		if inspector == nil {
			inspector = quality.NewInspector(inspected{n})
			inspector.MustSpare = starved
		}
		inContact, cancel := n.inContact()
		defer cancel()
		inspector.Round(inContact, began)
		rounds.done(began, time.Now())
	})
}

// A leader that is short of processor time takes short rounds, since a full one can stop its receipts for 2 s.
const (
	// starvedLasts is how long one sign of that counts. The signs cease whenever the inspector rests, so they cannot say when it may go on.
	starvedLasts = 10 * time.Second
	// After a short round it rests for restPerRound times as long as that took, within these bounds. So warnings still come, if slowly.
	restPerRound                    = 10
	leastRoundsRest, mostRoundsRest = time.Second, 10 * time.Second
	// newLeadersRest lets it first serve the sites that waited for its election.
	newLeadersRest = 3 * time.Second
)

// inspections makes the inspector give way to receipts.
type inspections struct{ restUntil time.Time }

func (i *inspections) due(now time.Time, starved bool) bool {
	if i.restUntil.IsZero() {
		i.restUntil = now.Add(newLeadersRest)
	}
	return !starved || !now.Before(i.restUntil)
}

func (i *inspections) done(began, ended time.Time) {
	i.restUntil = ended.Add(min(max(restPerRound*ended.Sub(began), leastRoundsRest), mostRoundsRest))
}

// inspected is a node as a quality.Source.
type inspected struct{ n *Node }

func (s inspected) View(f func(*exchange.State)) { s.n.Machine.View(f) }

func (s inspected) Contents(ctx context.Context, shard uint32, digests []wire.Digest, use func(int, wire.Content)) error {
	return s.n.contentsWithin(ctx, shard, digests, use)
}

func (s inspected) Record(ctx context.Context, report *exchange.RecordQuality) error {
	if refusal := s.n.checkIntact(); refusal != nil { // or what it has found from wrong values would reach every node
		return refusal
	}
	_, err := s.n.propose(ctx, s.n.Ledger.Propose, exchange.Command{RecordQuality: report})
	return err
}

// qualityNotes are the lines of status about exchanges whose quality needs attention.
func qualityNotes(s *exchange.State) (notes []string) {
	for _, e := range s.Exchanges {
		if names, _ := e.WarnedSites(); len(names) > 0 {
			notes = append(notes, fmt.Sprintf("In exchange %s, the predictions of these sites need attention: %s. See `logitx exchange quality %s`.", e.Name, firstNames(names), e.Name))
		}
		if len(e.DescribeFigures().Warnings) > 0 {
			notes = append(notes, fmt.Sprintf("In exchange %s, the consensus needs attention. See `logitx exchange quality %s`.", e.Name, e.Name))
		}
	}
	return notes
}
