package blend

import (
	"slices"
)

const (
	// band is how far beyond the medians a voice can pull a label: five eighths of a logit.
	band = 5
	// A voice is kept while its agreement is at least the usual one, divided by agreementRatio.
	agreementRatio = 3
	// weightCap is how many times the median weight a voice can have.
	weightCap = 2
)

// row returns one class of some class-major values.
func (b *blending) row(values []byte, class int) []byte {
	return values[class*b.shape.Items:][:b.shape.Items]
}

// labels finishes a blending whose voices have been gathered.
func (b *blending) labels() (*Labels, error) {
	if b.trimming != nil {
		b.scratch.clinics = resize(b.scratch.clinics, b.scratch.indices)
		clear(b.scratch.clinics)
	}
	present, exact := make([]byte, b.shape.Classes), newExact(2*b.shape.Values())
	for c, ballot := range b.ballots {
		voters := ballot.voters(b.rule).count()
		out := exact[2*c*b.shape.Items:][:2*b.shape.Items]
		if voters == 0 {
			clear(out)
			continue
		}
		present[c] = 1
		if b.trimming.has(c) && !b.trim(c) {
			return nil, ErrChanged
		}
		if voters < VoicesForAVote {
			b.mean(out, c)
		} else {
			b.vote(out, c)
		}
		if b.trimming.has(c) && b.kept {
			b.untrim(c)
		}
	}
	return NewLabels(present, exact), nil
}

// mean writes the weighted mean of all uploads for one class. It takes a pool's totals, not its rounded values.
func (b *blending) mean(out []byte, class int) {
	totals := b.scratch.totals
	clear(totals)
	var weight uint64
	for s := range b.ballots[class].voters(b.rule).all() {
		v := b.voices[s]
		weight += v.weights[class]
		if !v.pooled() {
			accumulate(totals, v.row(class), v.weights[class])
			continue
		}
		for i, total := range v.totals.rows[class] {
			totals[i] += total
		}
	}
	divide(out, totals, weight)
}

// votersOf returns the values and the weights of the voices that take part in a class. They last until the next call.
func (b *blending) votersOf(class int) (rows [][]byte, weights []uint64) {
	rows = b.scratch.rows[:0]
	weights = b.scratch.weights[:0]
	for s := range b.ballots[class].voters(b.rule).all() {
		v := b.voices[s]
		if v.pooled() && !v.valuesAreTrue[class] && v.weights[class] != 0 {
			v.settle(class, v.totals.rows[class], b.scratch)
		}
		rows = append(rows, v.row(class))
		weights = append(weights, v.weights[class])
	}
	return rows, weights
}

// vote writes the labels of a class that has enough voices for a vote.
func (b *blending) vote(out []byte, class int) {
	rows, weights := b.votersOf(class)
	lower, upper := medians(rows, &b.scratch.sorted)
	var room [maxVoices]int64
	agreements := appendAgreements(room[:0], rows, lower, upper)
	usual := upperMedian(agreements)
	kept := func(voice int) bool { return max(agreements[voice], agreementRatio*agreements[voice]) >= usual }

	// Merely dropping a voice would leave it its share in the medians, to which the others are clamped.
	if worst, alone := lowest(agreements); alone && !kept(worst) && len(rows) > VoicesForAVote {
		var others [maxVoices][]byte
		lower, upper = medians(slices.Delete(append(others[:0], rows...), worst, worst+1), &b.scratch.sorted)
	}

	heaviest := weightCap * upperMedian(weights)
	terms := b.scratch.terms[:0]
	var totalWeight uint64
	for voice, row := range rows {
		if kept(voice) {
			weight := min(weights[voice], heaviest)
			terms = append(terms, term{values: row, weight: weight})
			totalWeight += weight
		}
	}
	b.scratch.terms = terms
	addVotes(b.scratch.totals, terms, lower, upper, b.scratch.values)
	divide(out, b.scratch.totals, totalWeight)
}

// appendAgreements appends how well each row moves with the sum of the medians. An agreement is a multiple of
// a covariance, so the bias of the values cancels out.
func appendAgreements(agreements []int64, rows [][]byte, lower, upper []byte) []int64 {
	items := int64(len(lower))
	sumOfLower, _ := moments(lower, lower, upper)
	sumOfUpper, _ := moments(upper, lower, upper)
	for _, row := range rows {
		sum, products := moments(row, lower, upper)
		agreements = append(agreements, items*products-sum*(sumOfLower+sumOfUpper))
	}
	return agreements
}

// lowest finds the voice that agrees least, and says whether it is alone in that.
// Choosing between equals would make the labels depend on the order of the list.
func lowest(agreements []int64) (voice int, alone bool) {
	least := slices.Min(agreements)
	voice = slices.Index(agreements, least)
	return voice, !slices.Contains(agreements[voice+1:], least)
}

func upperMedian[T int64 | uint64](x []T) T {
	var room [maxVoices]T
	sorted := append(room[:0], x...)
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}

// medians returns the lower and upper median of the rows for each item. They are in the buffer, which it resizes.
// It runs a sorting network on whole rows, so that every item is sorted at once and without a branch.
func medians(rows [][]byte, buffer *[]byte) (lower, upper []byte) {
	n := len(rows)
	items := len(rows[0])
	stride := roundUp(items, sortLanes)
	*buffer = resize(*buffer, n*stride)
	sorted := func(position int) []byte { return (*buffer)[position*stride:][:items] }
	for i, row := range rows {
		copy(sorted(i), row)
	}
	sortRows(*buffer, stride, medianNetworks[n])
	return sorted((n - 1) / 2), sorted(n / 2)
}

// A comparator puts the lesser of two values at position low, and the greater at position high.
type comparator struct{ low, high uint8 }

// medianNetworks[n] puts the medians of n values where a sort would put them.
var medianNetworks = func() (networks [maxVoices + 1][]comparator) {
	for n := 1; n <= maxVoices; n++ {
		networks[n] = onlyForMedians(sortingNetwork(n), n)
	}
	return networks
}()

// sortingNetwork is Batcher's odd-even merge sort. It merges sorted runs of length 1, 2, 4 and so on.
func sortingNetwork(n int) []comparator {
	var network []comparator
	for run := 1; run < n; run *= 2 {
		for step := run; step >= 1; step /= 2 {
			for first := step % run; first+step < n; first += 2 * step {
				for low := first; low < first+step && low+step < n; low++ {
					inSameMerge := low/(2*run) == (low+step)/(2*run)
					if inSameMerge {
						network = append(network, comparator{uint8(low), uint8(low + step)})
					}
				}
			}
		}
	}
	return network
}

// onlyForMedians leaves out the comparators whose results never reach the middle positions.
func onlyForMedians(network []comparator, n int) []comparator {
	var matters [maxVoices]bool
	matters[(n-1)/2] = true
	matters[n/2] = true
	var needed []comparator
	for _, c := range slices.Backward(network) {
		if matters[c.low] || matters[c.high] {
			matters[c.low] = true
			matters[c.high] = true
			needed = append(needed, c)
		}
	}
	slices.Reverse(needed)
	return needed
}
