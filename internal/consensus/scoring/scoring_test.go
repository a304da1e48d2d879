package scoring

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func naiveL(z int) int64 { return int64(math.Floor(65536*math.Log1p(math.Exp(float64(z)/8)) + 0.5)) }

func TestTableFollowsItsFormula(t *testing.T) {
	for i, got := range softplus {
		if want := naiveL(i - 128); int64(got) != want {
			t.Errorf("L of %d is %d, want %d", i-128, got, want)
		}
	}
	for i := 1; i < len(ifNegative); i++ {
		if ifNegative[i] < ifNegative[i-1] || ifPositive[i] > ifPositive[i-1] {
			t.Errorf("the search's bound does not hold at %d", i-reach)
		}
	}
}

// exhaustiveFit tries every calibration in the order in which docs/reference/consensus.md breaks ties.
func exhaustiveFit(labels, values []byte) (bestScale uint8, bestOffset int8, bestCost uint64) {
	least := int64(math.MaxInt64)
	for scale := 2; scale <= 32; scale++ {
		for offset := -128; offset <= 127; offset++ {
			var cost int64
			for i, z := range values {
				y := min(max((scale*int(int8(z))+8)>>4+offset, -128), 127)
				cost += int64(softplus[y+128]) - 8192*int64(y)*int64(labels[i])
			}
			if total := cost + int64(2560*(scale-16)*(scale-16)); total < least {
				least = total
				bestScale, bestOffset, bestCost = uint8(scale), int8(offset), uint64(cost)
			}
		}
	}
	return bestScale, bestOffset, bestCost
}

// model draws cases whose values are noise around one centre for the negatives and another for the positives.
func model(random *rand.Rand, items int, prevalence, negative, positive, noise float64) (labels, values []byte) {
	for i := range items {
		label := byte(0)
		centre := negative
		if i < FewestCases || (i >= 2*FewestCases && random.Float64() < prevalence) {
			label = 1
			centre = positive
		}
		labels = append(labels, label)
		values = append(values, byte(int8(min(max(centre+noise*random.NormFloat64(), -128), 127))))
	}
	return labels, values
}

// The models include inverted, constant, perfect and saturated ones, whose costs have ties and local minima.
func TestFitEqualsTheExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	centres := []float64{-300, -128, -90, -30, -10, 0, 10, 60, 127, 300}
	for _, negative := range centres {
		for _, positive := range centres {
			for _, noise := range []float64{0, 2, 12, 60, 400} {
				labels, values := model(random, 10+random.IntN(150), random.Float64(), negative, positive, noise)
				got := fitClass(wire.Level0, labels, values)
				scale, offset, cost := exhaustiveFit(labels, values)
				if got.scale != scale || got.offset != offset || got.cost != cost {
					t.Fatalf("centres %v and %v, noise %v: got %+v, want %d, %d and %d", negative, positive, noise, got, scale, offset, cost)
				}
			}
		}
	}
}

func FuzzFitEqualsTheExhaustiveSearch(f *testing.F) {
	f.Add([]byte("negatives"), []byte("positives"))
	f.Fuzz(func(t *testing.T, negatives, positives []byte) {
		if min(len(negatives), len(positives)) < FewestCases {
			t.Skip()
		}
		labels := append(make([]byte, len(negatives)), bytes.Repeat([]byte{1}, len(positives))...)
		values := slices.Concat(negatives, positives)
		got := fitClass(wire.Level0, labels, values)
		if scale, offset, cost := exhaustiveFit(labels, values); got.scale != scale || got.offset != offset || got.cost != cost {
			t.Fatalf("got %+v, want %d, %d and %d", got, scale, offset, cost)
		}
	})
}

// The vectors were made by a NumPy prototype of the rule, which was written before this package and by someone else.
// Each has a class with too few cases to be fitted, and one from which the model abstains.
func TestFitAgreesWithTheNumPyPrototype(t *testing.T) {
	file, err := os.ReadFile("testdata/numpy.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []struct {
		Labels, Values, Positives, Scales []byte
		Offsets                           []int8
		Losses                            []uint32
	}
	if err := json.Unmarshal(file, &cases); err != nil || len(cases) == 0 {
		t.Fatalf("%d cases, %v", len(cases), err)
	}
	for i, c := range cases {
		got := Fit(wire.Level0, c.Labels, c.Values, c.Positives)
		sameCalibration := slices.Equal(got.Calibration.Scale, c.Scales) && slices.Equal(got.Calibration.Offset, c.Offsets)
		if !sameCalibration || !slices.Equal(got.Losses, c.Losses) {
			t.Errorf("case %d: got %+v, want %v, %v and %v", i, got, c.Scales, c.Offsets, c.Losses)
		}
	}
}

func TestAbstainingFromOneClassCostsNothingInAnother(t *testing.T) {
	labels, values := model(rand.New(rand.NewPCG(1, 0)), 1000, 0.05, -30, -15, 10)
	alone := Fit(wire.Level0, labels, values, []byte{1})
	nonsense := bytes.Repeat([]byte{127}, len(values))
	beside := Fit(wire.Level0, slices.Concat(labels, labels), slices.Concat(values, nonsense), []byte{1, 0})
	if want := []uint32{alone.Losses[0], NoLoss}; !slices.Equal(beside.Losses, want) {
		t.Errorf("got %v, want %v", beside.Losses, want)
	}
}

func TestLabelsThatNeverVaryRankNobody(t *testing.T) {
	score := Fit(wire.Level0, make([]byte, 100), bytes.Repeat([]byte{127}, 100), []byte{1})
	if !score.Calibration.ChangesNothing() || score.Losses[0] != GuessLoss {
		t.Errorf("got %+v", score)
	}
}

func TestNoOneSiteSetsTheBar(t *testing.T) {
	for _, c := range []struct {
		name               string
		hospitals, clinics []uint32
		want               uint32
	}{
		{"no judges", nil, []uint32{NoLoss}, GuessLoss},
		{"one site", []uint32{800}, nil, 800},
		{"a liar and one hospital", []uint32{800}, []uint32{0}, 800},
		{"clinics help two hospitals", []uint32{900, 800}, []uint32{700}, 800},
		{"three hospitals need no help", []uint32{900, 0, 800}, []uint32{0, 0, 0}, 800},
		{"an abstaining hospital is no judge", []uint32{900, NoLoss, 800}, []uint32{700, 600}, 700},
		{"four hospitals", []uint32{950, 900, 0, 800}, nil, 800},
		{"two liars of five", []uint32{950, 0, 900, 0, 800}, nil, 800},
		{"most are broken", []uint32{1000, 1000, 820, 1000, 810, 1000, 1000, 800}, nil, 820},
	} {
		var judges Judges
		for _, loss := range c.hospitals {
			judges.Add(loss, true)
		}
		for _, loss := range c.clinics {
			judges.Add(loss, false)
		}
		if got := judges.ReferenceLoss(); got != c.want {
			t.Errorf("%s: the bar is %d, want %d", c.name, got, c.want)
		}
	}
}

func TestHospitalsYieldToTheMedianOfFiveClinicsOrMore(t *testing.T) {
	for _, c := range []struct {
		name    string
		clinics []uint32
		want    uint32
	}{
		{"four clinics", []uint32{800, 800, 800, 800}, NoLoss},
		{"two liars of five", []uint32{0, 990, 0, 970, 980}, 970 + yieldMargin},
		{"the upper median", []uint32{810, 820, 830, 840, 850, 860}, 840 + yieldMargin},
		{"most abstain", []uint32{800, NoLoss, 800, NoLoss, NoLoss}, GuessLoss + yieldMargin},
	} {
		var judges Judges
		judges.Add(500, true)
		for _, loss := range c.clinics {
			judges.Add(loss, false)
		}
		if got := judges.YieldAbove(); got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, got, c.want)
		}
	}
}

// Each method of Judges goes through its tallies at most once, so their length is the measure of its work.
func TestJudgesDoNotGrowWithTheSites(t *testing.T) {
	const sites, distinctLosses, hospitals = 20_000, 200, 2
	random := rand.New(rand.NewPCG(1, 0))
	var judges Judges
	losses := make([]uint32, sites)
	for round := range uint32(3) {
		for site := range losses {
			if round > 0 {
				judges.Remove(losses[site], site < hospitals)
			}
			losses[site] = 900 - 150*round + random.Uint32N(distinctLosses)
			judges.Add(losses[site], site < hospitals)
		}
		clinics := slices.Sorted(slices.Values(losses[hospitals:]))
		if judges.ReferenceLoss() != slices.Sorted(slices.Values(losses))[2] || judges.YieldAbove() != clinics[len(clinics)/2]+yieldMargin {
			t.Errorf("round %d: got the bar %d, and %d to yield above", round, judges.ReferenceLoss(), judges.YieldAbove())
		}
		if longest := max(len(judges.sites.distinct), len(judges.clinics.distinct)); longest > distinctLosses {
			t.Errorf("round %d: a tally has %d entries for %d distinct losses", round, longest, distinctLosses)
		}
	}
}

func TestSkillInOtherClassesDoesNotHideBlindness(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	seenLabels, seen := model(random, 1000, 0.3, -30, 10, 10)
	unseenLabels, unseen := model(random, 1000, 0.01, -30, -30, 10)
	noCases := make([]byte, 1000)
	score := Fit(wire.Level0, slices.Concat(seenLabels, unseenLabels, noCases, unseenLabels), slices.Concat(seen, unseen, unseen, unseen), []byte{1, 1, 1, 0})
	if !slices.Equal(score.Blind, []uint16{1}) || score.Losses[1] > blindLoss {
		t.Errorf("got %+v, want blindness only in the class that is fitted and answered, whose loss does not show it", score)
	}
}

func TestQualityWeight(t *testing.T) {
	for _, c := range []struct {
		loss, referenceLoss uint32
		want                byte
	}{
		{800, 800, 32}, {805, 800, 32}, {806, 800, 16}, {796, 800, 32}, {795, 800, 64}, {785, 800, 128}, {0, 800, 128},
		{845, 800, 2}, {846, 800, 1}, {900, 800, 1}, {901, 800, 0}, {5000, 800, 0}, {NoLoss, 800, 0},
		{930, 970, 32}, {970, 970, 2}, // a high reference loss does not make a weak model heavy
		{990, 1200, 1}, {991, 1200, 0}, {1200, 1200, 0}, // nor does it make a broken model skilled
	} {
		if got := QualityWeight(c.loss, c.referenceLoss); got != c.want {
			t.Errorf("a loss of %d against a bar of %d earns %d, want %d", c.loss, c.referenceLoss, got, c.want)
		}
	}
}

// BenchmarkFit scores one model on 2,000 items of 14 classes.
func BenchmarkFit(b *testing.B) {
	const classes, items = 14, 2000
	for _, c := range []struct {
		name                                  string
		prevalence, negative, positive, noise float64
	}{
		{"like chest X-rays", 0.05, -30, -20, 10},
		{"pure noise", 0.5, 0, 0, 100},
		{"perfect", 0.05, -100, 100, 15},
	} {
		labels, values := model(rand.New(rand.NewPCG(1, 0)), classes*items, c.prevalence, c.negative, c.positive, c.noise)
		positives := bytes.Repeat([]byte{1}, classes)
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				Fit(wire.Level0, labels, values, positives)
			}
		})
	}
}
