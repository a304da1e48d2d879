package rule

import (
	"math"
	"slices"
)

// NoLoss is a model's loss in a class from which it abstains.
const NoLoss = -1

var softplus = func() (l [256]int) {
	for i := range l {
		l[i] = int(math.Floor(65536*math.Log(1+math.Exp(float64(i-128)/8)) + 0.5))
	}
	return l
}()

// A tally is how many validation items have one value, and how many of those are positive.
type tally struct{ value, items, positives int }

func cost(tallies []tally, scale, offset int) (sum int) {
	for _, t := range tallies {
		y := calibrate(t.value, scale, offset)
		sum += t.items*softplus[y+128] - 8192*y*t.positives
	}
	return sum
}

// Score gives a model's calibration, its loss in each class, and whether it is blind there. The values and the truth are class-major.
func Score(positives, values, truth []byte) (Calibration, []int, []bool) {
	classes := len(positives)
	items := len(truth) / classes
	calibration := Identity(classes)
	fit, guess, cases := make([]int, classes), make([]int, classes), make([]int, classes)
	var allFit, allGuess int
	for c := range classes {
		tallies, positive := count(values[c*items:(c+1)*items], truth[c*items:(c+1)*items])
		fewest := min(positive, items-positive)
		if positives[c] == 0 {
			continue
		}
		if fewest < 5 {
			calibration[classes+c] = byte(offsetAlone(tallies))
			continue
		}
		scale, offset := bestPair(tallies)
		calibration[c] = byte(scale)
		calibration[classes+c] = byte(offset)
		cases[c] = positive
		fit[c] = cost(tallies, scale, offset)
		guess[c] = math.MaxInt
		for constant := -128; constant <= 127; constant++ {
			guess[c] = min(guess[c], cost([]tally{{constant, items, positive}}, 16, 0))
		}
		allFit += fit[c]
		allGuess += guess[c]
	}
	overall := 1000
	if allGuess > 0 {
		overall = 1000 * allFit / allGuess
	}
	losses := make([]int, classes)
	blind := make([]bool, classes)
	for c := range losses {
		own := 1000 * fit[c] / max(guess[c], 1)
		blind[c] = own > 980
		losses[c] = (cases[c]*own + 20*overall) / (cases[c] + 20)
		if blind[c] && overall <= 980 && cases[c] >= 80 && guess[c]-fit[c] < 131072 {
			losses[c] = max(losses[c], 1000)
		}
		if positives[c] == 0 {
			losses[c] = NoLoss
		}
	}
	return calibration, losses, blind
}

func count(values, truth []byte) (tallies []tally, positives int) {
	tallies = make([]tally, 256)
	for i, z := range values {
		tallies[z].value = int(int8(z))
		tallies[z].items++
		tallies[z].positives += int(truth[i])
		positives += int(truth[i])
	}
	return slices.DeleteFunc(tallies, func(t tally) bool { return t.items == 0 }), positives
}

func bestPair(tallies []tally) (bestScale, bestOffset int) {
	least := math.MaxInt
	for scale := 2; scale <= 32; scale++ {
		for offset := -128; offset <= 127; offset++ {
			if total := cost(tallies, scale, offset) + 2560*(scale-16)*(scale-16); total < least {
				least = total
				bestScale, bestOffset = scale, offset
			}
		}
	}
	return bestScale, bestOffset
}

// offsetAlone is that of a class with too few cases to be fitted.
func offsetAlone(tallies []tally) (best int) {
	least := math.MaxInt
	for offset := -128; offset <= 127; offset++ {
		if total := cost(tallies, 16, offset) + 8192*max(offset, -offset); total < least {
			least, best = total, offset
		}
	}
	return best
}

// ReferenceLoss is that of one class. It takes the newest losses of the hospitals and of the clinics that can be judges.
func ReferenceLoss(hospitals, clinics []int) int {
	answering := func(losses []int) []int {
		return slices.DeleteFunc(slices.Sorted(slices.Values(losses)), func(loss int) bool { return loss == NoLoss })
	}
	judges := answering(hospitals)
	if len(judges) < 3 {
		judges = answering(slices.Concat(hospitals, clinics))
	}
	switch {
	case len(judges) == 0:
		return 1000
	case len(judges) == 1:
		return judges[0]
	case len(judges) < 5:
		return judges[1]
	}
	return judges[2]
}

// Quality is the quality weight of a loss.
func Quality(loss, referenceLoss int) byte {
	if loss == NoLoss || 2*(1000-loss) < 1000-min(referenceLoss, 980) {
		return 0
	}
	// Go rounds a negative quotient up, but the clamp makes 0 of it either way.
	return 1 << clamp((min(referenceLoss, 930)-loss+55)/10, 0, 7)
}

// Outclassed says whether a hospital is unskilled in a class in which it is blind. It takes its loss there, and those of the
// hospitals that can be judges.
func Outclassed(loss int, hospitals []int) bool {
	return slices.ContainsFunc(hospitals, func(other int) bool { return other != NoLoss && loss > other+20 })
}

// FailingBalance is that at which the audit mutes a site.
const FailingBalance = -393216

// Entry is what an upload adds to its site's balance in a class. It takes the validation labels of the class, the model's
// loss, and the calibrated values and the truth of the shard's audit items.
// The class must be fitted, or else the guess would take in the labels of all shards.
func Entry(validation []byte, loss int, values []int, truth []byte) int {
	_, cases := count(validation, validation)
	items := len(validation)
	guess := -128
	for g := range 256 {
		total := func(g int) int { return cost([]tally{{g, items, clamp(cases, 1, items-1)}}, 16, 0) }
		if total(g-128) < total(guess) {
			guess = g - 128
		}
	}
	claim := clamp(1000-loss, 0, 200)
	if loss == NoLoss || min(cases, items-cases) < 5 {
		claim = 0
	}
	var gain, guessCost int
	for i, y := range values {
		c := func(x int) int { return cost([]tally{{x, 1, int(truth[i])}}, 16, 0) }
		gain += min(c(guess)-c(y), 98304)
		guessCost += c(guess)
	}
	return gain - claim*guessCost/4000
}

// FewestClinics is how many clinics must be scored before a hospital yields to them.
const FewestClinics = 5

// Yields says whether a hospital yields a class in which it is blind. It takes its loss there, and those of the scored clinics.
func Yields(loss int, clinics []int) bool {
	if len(clinics) < FewestClinics {
		return false
	}
	var losses []int
	for _, clinic := range clinics {
		losses = append(losses, ClinicLoss(clinic))
	}
	slices.Sort(losses)
	return loss > losses[len(losses)/2]+20
}

// ClinicLoss is what a scored clinic's loss counts as in the clinics' median.
func ClinicLoss(loss int) int {
	if loss == NoLoss {
		return 1000
	}
	return loss
}
