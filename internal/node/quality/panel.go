package quality

import (
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A Panel has what the consensus on the validation set is made from. It is gathered under the state's lock, a stretch of
// the sites at a time, and is measured after the lock has been released.
type Panel struct {
	config *exchange.Config
	rule   wire.Rule
	set    *exchange.ValidationSet
	cards  []exchange.Scorecard
	// members has an entry for each card.
	members []member
}

type member struct{ name, region string }

// Gather adds the sites of a stretch. It is false, and the panel is of no use, if the set or the classes have changed since the first.
func (p *Panel) Gather(e *exchange.Exchange, s exchange.Stretch) bool {
	if p.set == nil {
		p.config = new(e.Config)
		p.rule = e.Rule()
		p.set = e.TestedValidation()
	}
	if p.set != e.Validation {
		return false
	}
	p.cards = e.AppendScorecards(p.cards, s)
	for _, card := range p.cards[len(p.members):] {
		site := e.Sites[card.Site]
		p.members = append(p.members, member{site.Name, site.Region})
	}
	return true
}

func (p *Panel) consensus(cards []exchange.Scorecard) [][]byte {
	return consensusOf(p.config, p.rule, matrix{p.set.Labels, len(p.config.Classes)}, cards)
}

// listable gives the test of whether a card, which is one of these, has a part in their consensus.
// Sites that have no live upload have none, and nor have those whose predictions were thinned.
func listable(config *exchange.Config, truth matrix, cards []exchange.Scorecard) func(*exchange.Scorecard) bool {
	var newest uint32
	for _, card := range cards {
		if card.IsLive {
			newest = max(newest, card.Listed.Generation)
		}
	}
	// A score can outlast its model's uploads. No version could list both that model and the newest.
	return func(card *exchange.Scorecard) bool {
		return card.IsLive && len(card.Predictions.Values) == len(truth.values) && card.Listed.Generation+*config.StalenessBound >= newest
	}
}

// consensusOf applies the rule to the validation predictions, as if they were the uploads of one shard.
// It gives the labels of each class, or nil for a class that has none.
func consensusOf(config *exchange.Config, rule wire.Rule, truth matrix, cards []exchange.Scorecard) [][]byte {
	rows := make([][]byte, truth.classes)
	isListed := listable(config, truth, cards)
	uploads := make([]blend.Upload, 0, len(cards))
	values := make([][]byte, 0, len(cards))
	for i := range cards {
		card := &cards[i]
		if l := &card.Listed; isListed(card) {
			uploads = append(uploads, blend.Upload{
				Generation: l.Generation, Pool: l.Pool, Group: l.Group, Calibration: card.Calibration, Positives: l.Positives, Quality: l.Quality,
			})
			values = append(values, card.Predictions.Values)
		}
	}
	if len(uploads) == 0 {
		return rows
	}
	explained, err := blend.Explain(wire.Shape{Classes: truth.classes, Items: truth.items()}, *config.HalfLife, rule, uploads, values)
	if err != nil {
		return rows // the operator sees that there is no figure, which is better than a wrong one
	}
	consensus := matrix{explained.Labels.Exact, truth.classes}
	for class, present := range explained.Labels.Present {
		if present != 0 {
			rows[class] = consensus.row(class)
		}
	}
	return rows
}
