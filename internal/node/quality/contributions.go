package quality

import (
	"maps"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// contributionsPerPage keeps a request to a second or two in the largest network. Each costs a whole consensus.
const contributionsPerPage = 32

// Contributions makes the consensus again without each hospital and each region that comes after the key of an earlier page.
// The other sites keep their weights. Each consensus is made in a call of its own to run, whose error ends the work.
func (p *Panel) Contributions(after string, run func(work func()) error) (wire.Contributions, error) {
	page := wire.Contributions{Contributions: []wire.LeftOut{}}
	truth := matrix{p.set.Labels, len(p.config.Classes)}
	contributors := p.contributors(truth)
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(contributors)), func(key string) bool { return key <= after })
	if len(keys) == 0 {
		return page, nil
	}
	if len(keys) > contributionsPerPage {
		keys = keys[:contributionsPerPage]
		page.Next = keys[len(keys)-1]
	}
	var withAll []prediction.AUROC
	if err := run(func() { withAll = consensusAUROCs(p.config, p.rule, truth, p.cards) }); err != nil {
		return page, err
	}
	isListed := listable(p.config, truth, p.cards)
	for _, key := range keys {
		kind, name, _ := strings.Cut(key, ":")
		c := wire.LeftOut{Kind: kind, Name: name, Sites: uint32(len(contributors[key])), LostClasses: []string{}}
		var without []prediction.AUROC
		err := run(func() {
			var others []exchange.Scorecard
			for i := range p.cards {
				if _, isLeftOut := slices.BinarySearch(contributors[key], i); !isLeftOut && isListed(&p.cards[i]) {
					others = append(others, p.cards[i])
				}
			}
			without = consensusAUROCs(p.config, p.rule, truth, others)
		})
		if err != nil {
			return page, err
		}
		c.ClassAUROCLosses = make([]*float64, truth.classes)
		for class, name := range p.config.Classes {
			switch {
			case withAll[class] == prediction.NoAUROC:
			case without[class] == prediction.NoAUROC:
				c.LostClasses = append(c.LostClasses, name)
			default:
				c.ClassAUROCLosses[class] = new(rounded(*withAll[class].Fraction() - *without[class].Fraction()))
			}
		}
		c.AUROCLoss = meanOfKnown(c.ClassAUROCLosses)
		page.Contributions = append(page.Contributions, c)
	}
	return page, nil
}

// contributors gives the places of the cards of each hospital and each region, under the key "KIND:NAME". A region includes its hospitals.
func (p *Panel) contributors(truth matrix) map[string][]int {
	isListed := listable(p.config, truth, p.cards)
	places := map[string][]int{}
	for i, m := range p.members {
		card := &p.cards[i]
		if !isListed(card) {
			continue
		}
		if card.Hospital {
			places[wire.Hospital+":"+m.name] = []int{i}
		}
		if key := wire.RegionContributor + ":" + m.region; m.region != "" || !card.Hospital {
			places[key] = append(places[key], i)
		}
	}
	return places
}
