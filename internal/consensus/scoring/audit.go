package scoring

import (
	"math"
	"math/big"

	"github.com/lanternway/logitx/internal/wire"
)

// The audit's figures are costs, in 65536ths of a nat.
const (
	// FailingBalance is the balance at or below which a site fails the audit in a class.
	FailingBalance = -6 * 65536
	// mostGain is the most that one item can earn. Without it, a site that knows the labels could pay for many lies with a few certainties.
	mostGain = 3 * 65536 / 2
	// A model owes a quarter of the gain over a guess that its score claims, up to a claim of mostClaim thousandths.
	mostClaim    = 200
	owedPerClaim = 4 * GuessLoss
)

// Guess is the best value for a model that knows only that a class has so many cases among so many items.
func Guess(cases, items int) (best int8) {
	cases = min(max(cases, 1), items-1)
	least := int64(math.MaxInt64)
	for g := math.MinInt8; g <= math.MaxInt8; g++ {
		if cost := int64(items)*int64(softplus[g+128]) - costPerValue*int64(g)*int64(cases); cost < least {
			best, least = int8(g), cost
		}
	}
	return best
}

// Claim is the gain over a guess, in thousandths, that a loss on the validation set promises.
func Claim(loss uint32) uint8 { return uint8(min(GuessLoss-min(loss, GuessLoss), mostClaim)) }

// An Entry adds up what one upload has earned on the audit items of its shard, in one class.
type Entry struct {
	Guess int8
	Claim uint8
	// Scale and Offset are those of the upload's calibration.
	Scale  uint8
	Offset int8

	gain, guessCost int64
}

// Add counts the value that was uploaded for one audit item.
func (e *Entry) Add(value int8, positive bool) {
	costs := ifNegative
	if positive {
		costs = ifPositive
	}
	calibrated := (int(e.Scale)*int(value)+wire.IdentityScale/2)>>4 + int(e.Offset) // the tables clamp it
	guessCost := int64(costs[reach+int(e.Guess)])
	e.gain += min(guessCost-int64(costs[reach+calibrated]), mostGain)
	e.guessCost += guessCost
}

// Total is the upload's part of its site's balance. It fits with up to wire.MaxAuditItemsPerShard items.
func (e *Entry) Total() int32 { return int32(e.gain - int64(e.Claim)*e.guessCost/owedPerClaim) }

// DifferInPrevalence says whether two sets are too unlike for a model that is calibrated on one to be audited on the
// other: cases, or their absence, are over three times as common in one, and by more than five standard errors.
func DifferInPrevalence(casesA, itemsA, casesB, itemsB int) bool {
	const standardErrors = 5
	a, m, b, n := int64(casesA), int64(itemsA), int64(casesB), int64(itemsB)
	if !SharesAreApart(casesA, itemsA, casesB, itemsB) {
		return false
	}
	// Pearson's statistic, with Yates's correction for few cases. Nodes must agree, so it is in whole numbers.
	product := func(factors ...int64) *big.Int {
		p := big.NewInt(1)
		for _, f := range factors {
			p.Mul(p, big.NewInt(f))
		}
		return p
	}
	gap := max(2*max(a*n-b*m, b*m-a*n)-(m+n), 0)
	return product(m+n, gap, gap).Cmp(product(4*standardErrors*standardErrors, m, n, a+b, m+n-a-b)) > 0
}

// SharesAreApart says whether cases, or their absence, are over three times as common in one set as in the other, if only by chance.
func SharesAreApart(casesA, itemsA, casesB, itemsB int) bool {
	const mostRatio = 3
	a, m, b, n := int64(casesA), int64(itemsA), int64(casesB), int64(itemsB)
	apart := func(x, y int64) bool { return x*n > mostRatio*y*m || y*m > mostRatio*x*n }
	return apart(a, b) || apart(m-a, n-b)
}
