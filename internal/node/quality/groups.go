package quality

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// journal/results-by-group.md has the evidence for these.
const (
	// falseAlarms bounds the chance that any group is named in any class, when none is behind.
	falseAlarms = 0.05
	// leastGap keeps a large validation set from raising an alarm about a difference that matters to nobody.
	leastGap = 0.02
	// fewestGroupCases of each kind let a group be compared with the others.
	fewestGroupCases = 5
	// intervalErrors is how many standard errors make an interval of 95%.
	intervalErrors = 1.959964
)

// ByGroup measures the consensus in each group of the validation set.
func (p *Panel) ByGroup() []wire.GroupingQuality {
	consensus := p.consensus(p.cards)
	truth := matrix{p.set.Labels, len(p.config.Classes)}
	described := make([]wire.GroupingQuality, len(p.set.Groups))
	for i, g := range p.set.Groups {
		described[i] = countItems(g)
	}
	var lags []lag
	for class, name := range p.config.Classes {
		ranked := rankItems(truth.row(class), consensus[class])
		for i, g := range p.set.Groups {
			estimates := estimateGroups(g, ranked)
			for group, e := range estimates {
				cell := &described[i].Groups[group].Classes
				*cell = append(*cell, e.describe(name, consensus[class] != nil))
				if found, ok := lagOf(estimates, group); ok && consensus[class] != nil {
					found.grouping, found.group, found.class = i, group, class
					lags = append(lags, found)
				}
			}
		}
	}
	// Each comparison is another try for chance, so they share the false alarms.
	leastErrors := math.Sqrt2 * math.Erfinv(1-2*falseAlarms/float64(max(len(lags), 1)))
	for _, g := range lags {
		cell := &described[g.grouping].Groups[g.group].Classes[g.class]
		cell.OthersAUROC = new(rounded(g.others))
		cell.Behind = g.size >= leastGap && g.size > leastErrors*g.standardError
	}
	for _, grouping := range described {
		for i := range grouping.Groups {
			averageClasses(&grouping.Groups[i])
		}
	}
	return described
}

// Coarsen is for those who may not know the validation labels. Exact numbers of cases would show the labels of a very small group,
// or of the few items that are in none. So it rounds them down, and takes out the figures that rest on too few.
func Coarsen(groupings []wire.GroupingQuality) {
	for _, grouping := range groupings {
		for i := range grouping.Groups {
			group := &grouping.Groups[i]
			for class := range group.Classes {
				cell := &group.Classes[class]
				cell.Positives -= cell.Positives % fewestGroupCases
				cell.Negatives -= cell.Negatives % fewestGroupCases
				if min(cell.Positives, cell.Negatives) == 0 {
					cell.ValidationAUROC, cell.Interval = nil, nil
				}
			}
			averageClasses(group)
		}
	}
}

func averageClasses(group *wire.GroupQuality) {
	var aurocs []*float64
	for _, cell := range group.Classes {
		aurocs = append(aurocs, cell.ValidationAUROC)
	}
	group.ValidationAUROC = meanOfKnown(aurocs)
}

func countItems(g wire.Grouping) wire.GroupingQuality {
	described := wire.GroupingQuality{By: g.Name}
	for _, name := range g.Groups {
		described.Groups = append(described.Groups, wire.GroupQuality{Name: name})
	}
	for _, group := range g.Items {
		if group == wire.NoGroup {
			described.UngroupedItems++
		} else {
			described.Groups[group].Items++
		}
	}
	return described
}

// A rankedItem is a validation item that has a label in some class.
type rankedItem struct {
	item       uint32
	score      uint16
	isPositive bool
}

// rankItems sorts the labelled items by the consensus of one class. Without a consensus they all tie.
func rankItems(labels, consensus []byte) (ranked []rankedItem) {
	for item, label := range labels {
		if label == wire.NotLabelled {
			continue
		}
		r := rankedItem{item: uint32(item), isPositive: label == 1}
		if consensus != nil {
			r.score = labelOf(consensus, item)
		}
		ranked = append(ranked, r)
	}
	slices.SortFunc(ranked, func(a, b rankedItem) int { return cmp.Compare(a.score, b.score) })
	return ranked
}

// An estimate is the AUROC of some items, with what is needed to say how sure it is. It is given the cases of each rank, from the lowest up.
type estimate struct {
	ranking
	// A case's placement is how many cases of the other kind rank below it, with a tie counting half.
	// These are the sums of the squares of the placements.
	negativeSquares, positiveSquares float64
}

func estimateGroups(g wire.Grouping, ranked []rankedItem) []estimate {
	estimates := make([]estimate, len(g.Groups))
	type ties struct {
		score                uint16
		negatives, positives uint32
	}
	pending := make([]ties, len(g.Groups))
	for _, r := range ranked {
		group := g.Items[r.item]
		if group == wire.NoGroup {
			continue
		}
		t := &pending[group]
		if t.score != r.score {
			estimates[group].add(t.negatives, t.positives)
			*t = ties{score: r.score}
		}
		if r.isPositive {
			t.positives++
		} else {
			t.negatives++
		}
	}
	for group, t := range pending {
		estimates[group].add(t.negatives, t.positives)
	}
	return estimates
}

func (e *estimate) add(negatives, positives uint32) {
	ofPositive := float64(e.negatives) + float64(negatives)/2
	ofNegative := float64(e.positives) + float64(positives)/2
	e.positiveSquares += float64(positives) * ofPositive * ofPositive
	e.negativeSquares += float64(negatives) * ofNegative * ofNegative
	e.ranking.add(negatives, positives)
}

// observedVariance is DeLong's estimate. It follows the data, and so is 0 for a few cases that happen to be ranked perfectly.
func (e *estimate) observedVariance() float64 {
	m, n, auroc := float64(e.positives), float64(e.negatives), e.auroc()
	ofPositives := (e.positiveSquares/(m*n*n) - auroc*auroc) / max(m-1, 1)
	ofNegatives := (e.negativeSquares/(n*m*m) - (1-auroc)*(1-auroc)) / max(n-1, 1)
	return ofPositives + ofNegatives
}

// usualVariance is what so many cases would give if their true AUROC were auroc, by Newcombe's form of Hanley and McNeil's model.
// It is too small if a model misses some cases outright.
func (e *estimate) usualVariance(auroc float64) float64 {
	m, n := float64(e.positives), float64(e.negatives)
	return auroc * (1 - auroc) * (1 + ((m+n)/2-1)*((1-auroc)/(2-auroc)+auroc/(1+auroc))) / (m * n)
}

// interval has the true AUROCs from which the measured one is at most intervalErrors standard errors away.
// Those are the usual ones, raised in proportion if the data vary more.
func (e *estimate) interval() [2]float64 {
	measured, excess := e.auroc(), 1.0
	if usual := e.usualVariance(measured); usual > 0 {
		excess = max(excess, e.observedVariance()/usual)
	}
	bound := func(outside float64) float64 {
		inside := measured
		for range 30 {
			middle := (inside + outside) / 2
			if math.Abs(middle-measured) <= intervalErrors*math.Sqrt(excess*e.usualVariance(middle)) {
				inside = middle
			} else {
				outside = middle
			}
		}
		return rounded(inside)
	}
	return [2]float64{bound(0), bound(1)}
}

func (e *estimate) describe(class string, hasConsensus bool) wire.GroupClassQuality {
	cell := wire.GroupClassQuality{Class: class, Positives: uint32(e.positives), Negatives: uint32(e.negatives)}
	if hasConsensus && e.positives > 0 && e.negatives > 0 {
		cell.ValidationAUROC = new(rounded(e.auroc()))
		cell.Interval = new(e.interval())
	}
	return cell
}

// weight is in proportion to how sure an estimate is. It is 0 if the cases are too few to compare.
func (e *estimate) weight() float64 {
	if min(e.positives, e.negatives) < fewestGroupCases {
		return 0
	}
	return float64(e.positives*e.negatives) / float64(e.positives+e.negatives)
}

// A lag is how far one group is below the others in one class.
type lag struct {
	grouping, group, class      int
	others, size, standardError float64
}

// lagOf compares a group with the mean of the others' own AUROCs. To rank the others' items together would flatter them
// wherever one group has more cases than another.
func lagOf(estimates []estimate, group int) (_ lag, isComparable bool) {
	var othersWeight, othersSum float64
	for i, e := range estimates {
		if weight := e.weight(); i != group && weight > 0 {
			othersWeight += weight
			othersSum += weight * e.auroc()
		}
	}
	own := &estimates[group]
	if own.weight() == 0 || othersWeight == 0 {
		return lag{}, false
	}
	common := (othersSum + own.weight()*own.auroc()) / (othersWeight + own.weight())
	var variance float64
	for i, e := range estimates {
		share := e.weight() / othersWeight
		if i == group {
			share = 1
		}
		if share > 0 {
			variance += share * share * max(e.observedVariance(), e.usualVariance(common))
		}
	}
	others := othersSum / othersWeight
	return lag{others: others, size: others - own.auroc(), standardError: math.Sqrt(variance)}, true
}

// WarnOfGaps adds a warning for each group of q that is behind in some class. It must come before those of the shortage.
func WarnOfGaps(q *wire.Quality) {
	for _, grouping := range q.Groupings {
		for _, group := range grouping.Groups {
			var classes []string
			for _, cell := range group.Classes {
				if cell.Behind {
					classes = append(classes, fmt.Sprintf("%s has an AUROC of %.3f against %.3f", cell.Class, *cell.ValidationAUROC, *cell.OthersAUROC))
				}
			}
			if len(classes) > 0 {
				q.WarningKinds = append(q.WarningKinds, wire.WarnGroupBehind)
				q.Warnings = append(q.Warnings, fmt.Sprintf("Where %s is %q, the consensus is worse than in the other groups, by more than chance explains: %s. "+
					"Tell the clinics, and look for sites that have such patients.", grouping.By, group.Name, exchange.FirstFew(classes)))
			}
		}
	}
}

// rounded gives four decimals, as the ledger's AUROCs have. It goes through an integer, which has no negative zero.
func rounded(auroc float64) float64 {
	return float64(int(math.Round(auroc*prediction.PerfectAUROC))) / prediction.PerfectAUROC
}

func meanOfKnown(figures []*float64) *float64 {
	var sum, known float64
	for _, figure := range figures {
		if figure != nil {
			sum += *figure
			known++
		}
	}
	if known == 0 {
		return nil
	}
	return new(rounded(sum / known))
}
