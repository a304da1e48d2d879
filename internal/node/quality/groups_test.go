package quality

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// byAge makes every fifth item a child's, and leaves one in a hundred in no group.
func byAge(items int) wire.Grouping {
	g := wire.Grouping{Name: "age", Groups: []string{"child", "adult"}, Items: bytes.Repeat([]byte{1}, items)}
	for item := 0; item < items; item += 5 {
		g.Items[item] = 0
	}
	for item := 1; item < items; item += 100 {
		g.Items[item] = wire.NoGroup
	}
	return g
}

func (n *network) group(groups ...wire.Grouping) {
	n.Helper()
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: n.exchange().Validation.Name, Labels: n.exchange().Validation.Labels, Groups: groups}})
}

func panelOf(e *exchange.Exchange) *Panel {
	var p Panel
	p.Gather(e, exchange.AllSites)
	return &p
}

// blindToChildren only guesses at their first class.
func (n *network) blindToChildren(m qualitytest.Model) qualitytest.Model {
	return func(shard int) []byte {
		values, guesses := slices.Clone(m(shard)), n.Shuffled(m)(shard)
		for item := 0; item < len(values)/n.Classes; item += 5 {
			values[item] = guesses[item]
		}
		return values
	}
}

// byPairs gives an AUROC and DeLong's variance from their definitions.
func byPairs(positives, negatives []float64) (auroc, variance float64) {
	ofPositives, ofNegatives := make([]float64, len(positives)), make([]float64, len(negatives))
	for i, p := range positives {
		for j, n := range negatives {
			win := 0.5
			if p > n {
				win = 1
			} else if p < n {
				win = 0
			}
			ofPositives[i] += win / float64(len(negatives))
			ofNegatives[j] += win / float64(len(positives))
			auroc += win / float64(len(positives)*len(negatives))
		}
	}
	for _, shares := range [][]float64{ofPositives, ofNegatives} {
		for _, share := range shares {
			variance += (share - auroc) * (share - auroc) / float64((len(shares)-1)*len(shares))
		}
	}
	return auroc, variance
}

func TestAGroupThatTheSitesMissIsMeasuredAndNamed(t *testing.T) {
	n := newNetwork(t, usualTask())
	age := byAge(n.ValidationItems)
	n.group(age)
	if cell := panelOf(n.exchange()).ByGroup()[0].Groups[0].Classes[0]; cell.ValidationAUROC != nil || cell.OthersAUROC != nil || cell.Positives == 0 {
		t.Errorf("before any score a group has %+v", cell)
	}
	warningsOfGaps := func() []string {
		q := wire.Quality{Groupings: panelOf(n.exchange()).ByGroup()}
		WarnOfGaps(&q)
		return q.Warnings
	}
	n.publishHonest(4, 3)
	if given := warningsOfGaps(); len(given) > 0 {
		t.Errorf("sound models get the warnings %q", given)
	}

	n = newNetwork(t, usualTask())
	n.group(age)
	for i := range uint64(4) {
		n.publish(fmt.Sprint("h", i), n.blindToChildren(n.Honest(i, 0.5)))
	}
	if given := warningsOfGaps(); len(given) != 1 {
		t.Errorf("models that miss children get the warnings %q", given)
	}
	p := panelOf(n.exchange())
	consensus, described := p.consensus(p.cards), p.ByGroup()[0]
	for group, g := range described.Groups {
		for class, cell := range g.Classes {
			var scores [2][]float64
			for item, label := range (matrix{n.Labels(), n.Classes}).row(class) {
				if int(age.Items[item]) == group {
					scores[label] = append(scores[label], float64(binary.LittleEndian.Uint16(consensus[class][2*item:])))
				}
			}
			want, _ := byPairs(scores[1], scores[0])
			if math.Abs(*cell.ValidationAUROC-want) > 0.0001 || int(cell.Positives) != len(scores[1]) || int(cell.Negatives) != len(scores[0]) {
				t.Errorf("%s has %+v and %.4f; pairs give %.4f of %d and %d", g.Name, cell, *cell.ValidationAUROC, want, len(scores[1]), len(scores[0]))
			}
			if cell.Behind != (group == 0 && class == 0) || cell.Interval[0] >= want || cell.Interval[1] <= want {
				t.Errorf("%s has %+v and the interval %v", g.Name, cell, *cell.Interval)
			}
		}
	}
}

// A sample is how a model ranks one kind of patient. It misses a share of the cases outright, and shifts the rest.
type sample struct {
	positives, negatives int
	shift, missed        float64
}

func (s sample) trueAUROC() float64 { return s.missed/2 + (1-s.missed)*(1+math.Erf(s.shift/2))/2 }

// draw gives scores in steps of an eighth, so that many tie.
func (s sample) draw(random *rand.Rand) (e estimate, positives, negatives []float64) {
	var labels, consensus []byte
	for item := range s.positives + s.negatives {
		score, label := random.NormFloat64(), byte(0)
		if item < s.positives {
			label = 1
			if random.Float64() >= s.missed {
				score += s.shift
			}
		}
		score = math.Round(8*score) + 100
		labels, consensus = append(labels, label), binary.LittleEndian.AppendUint16(consensus, uint16(score))
		if label == 1 {
			positives = append(positives, score)
		} else {
			negatives = append(negatives, score)
		}
	}
	return estimateGroups(wire.Grouping{Groups: []string{"all"}, Items: make([]byte, len(labels))}, rankItems(labels, consensus))[0], positives, negatives
}

var samples = []sample{
	{5, 100, 1.2, 0}, {5, 100, 3, 0}, {10, 200, 3.5, 0.1}, {30, 200, 1.8, 0}, {30, 200, 4, 0.2}, {100, 100, 0, 0}, {100, 8, 2, 0.1}, {200, 200, 3, 0.05},
}

func TestIntervalsCoverTheTruth(t *testing.T) {
	const trials = 1000
	random := rand.New(rand.NewPCG(1, 1))
	for _, s := range samples {
		e, positives, negatives := s.draw(random)
		if auroc, variance := byPairs(positives, negatives); math.Abs(auroc-e.auroc()) > 1e-9 || math.Abs(variance-e.observedVariance()) > 1e-9 {
			t.Errorf("%+v: %g with the variance %g; pairs give %g and %g", s, e.auroc(), e.observedVariance(), auroc, variance)
		}
		covered, coveredByWald := 0, 0
		for range trials {
			e, _, _ := s.draw(random)
			if bounds := e.interval(); bounds[0] <= s.trueAUROC() && s.trueAUROC() <= bounds[1] {
				covered++
			}
			if math.Abs(e.auroc()-s.trueAUROC()) <= intervalErrors*math.Sqrt(e.observedVariance()) {
				coveredByWald++
			}
		}
		t.Logf("%+v, AUROC %.3f: %d of %d are covered, and %d by two of DeLong's standard errors", s, s.trueAUROC(), covered, trials, coveredByWald)
		if covered < trials*92/100 {
			t.Errorf("%+v: only %d of %d intervals have the truth", s, covered, trials)
		}
	}
}

func TestChanceAloneSeldomPutsAGroupBehind(t *testing.T) {
	const trials, leastErrors = 1000, 2.326 // which chance should pass once in a hundred
	random := rand.New(rand.NewPCG(2, 2))
	alarms := func(own, others sample) (count int) {
		for range trials {
			a, _, _ := own.draw(random)
			b, _, _ := others.draw(random)
			if l, ok := lagOf([]estimate{a, b}, 0); ok && l.size > leastErrors*l.standardError {
				count++
			}
		}
		return count
	}
	for _, small := range samples {
		large := sample{100, 500, small.shift, small.missed}
		ofSmall, ofLarge := alarms(small, large), alarms(large, small)
		t.Logf("%+v: %d alarms about it in %d, and %d about a large group beside it", small, ofSmall, trials, ofLarge)
		if max(ofSmall, ofLarge) > trials*2/100 {
			t.Errorf("%+v: %d and %d false alarms in %d", small, ofSmall, ofLarge, trials)
		}
	}
	found := alarms(sample{30, 270, 1.09, 0}, sample{100, 900, 2.66, 0})
	t.Logf("0.78 beside 0.97 is found %d times", found)
	if found < trials*95/100 {
		t.Errorf("0.78 beside 0.97 is found only %d times in %d", found, trials)
	}
}

func TestGroupsChangeNoScoreAndOutliveAppendsAndSnapshots(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(4, 2)
	n.wait(promised)
	before, set := wording.Quality(n.exchange()), *n.exchange().Validation
	n.group(byAge(n.ValidationItems))
	n.group() // as a command from before the groups would
	if after := n.exchange().Validation; after.Serial != set.Serial || after.Mark != set.Mark || !cmp.Equal(before, wording.Quality(n.exchange())) {
		t.Error("the groups have changed the set or its scores")
	}
	want := panelOf(n.exchange()).ByGroup()[0].Groups[0]

	n.administer(exchange.AdminOp{Change: &wire.ExchangeChange{AddClasses: []string{"later"}}})
	store := openStore(t)
	check(t, store.Save(n.state.TakeChanges(), state.Position{Index: 1}))
	_, snapshot, err := store.Snapshot()
	check(t, err)
	restored, _, err := openStore(t).Restore(snapshot)
	check(t, err)
	want.Classes = append(want.Classes, wire.GroupClassQuality{Class: "later"})
	if diff := cmp.Diff(want, panelOf(restored.Exchanges[0]).ByGroup()[0].Groups[0]); diff != "" {
		t.Errorf("the children are -before +after:\n%s", diff)
	}

	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "next", Labels: n.exchange().Validation.Labels}})
	if len(n.exchange().Validation.Groups) > 0 {
		t.Error("another set has inherited the groups")
	}
}

func TestGroupsThatDoNotFitAreRefused(t *testing.T) {
	answer := func(level wire.Level, change func(*wire.Grouping)) wire.Reason {
		n := newNetworkAt(t, usualTask(), level)
		g := byAge(n.ValidationItems)
		change(&g)
		op := &exchange.AdminOp{Exchange: "x", Validation: &wire.ValidationSet{Name: "next", Labels: n.Labels(), Groups: []wire.Grouping{g}}}
		op.By, _ = n.state.Principal(wire.HashToken("admin"))
		op.Nonce = 99
		if refusal := n.state.Apply(exchange.Command{AdminOp: op}).Refusal; refusal != nil {
			return refusal.Reason
		}
		return ""
	}
	if reason := answer(wire.Level2, func(*wire.Grouping) {}); reason != wire.NeedsUpgrade {
		t.Errorf("level 2 answers %q", reason)
	}
	for what, change := range map[string]func(*wire.Grouping){
		"too few items":  func(g *wire.Grouping) { g.Items = g.Items[1:] },
		"a stray index":  func(g *wire.Grouping) { g.Items[7] = 2 },
		"a name twice":   func(g *wire.Grouping) { g.Groups[1] = g.Groups[0] },
		"a line break":   func(g *wire.Grouping) { g.Groups[1] = "adult\nWarning:" },
		"no name":        func(g *wire.Grouping) { g.Name = "" },
		"no group names": func(g *wire.Grouping) { g.Groups = nil },
	} {
		if reason := answer(wire.Level3, change); reason != wire.Malformed {
			t.Errorf("%s gets %q", what, reason)
		}
	}
}
