package blend

import (
	"slices"
)

const (
	// blockItems is how many items a voice is judged on at once.
	blockItems = 100
	// band is how far beyond the medians a voice can pull a label: one logit.
	band = 8
	// A voice is kept while its distance from the medians is at most keptNumerator / keptDenominator times the usual distance.
	keptNumerator   = 3
	keptDenominator = 2
	// weightCap is how many times the median weight a voice can have.
	weightCap = 2
)

// scratch is the memory for the work on one class.
type scratch struct {
	values  []byte   // one for each item
	labels  []byte   // two bytes for each item
	totals  []uint64 // one for each item
	sorted  []byte   // a row of items for each voice
	rows    [maxVoices][]byte
	weights [maxVoices]uint64
}

func (s *scratch) fit(items int) {
	s.values = resize(s.values, items)
	s.labels = resize(s.labels, 2*items)
	s.totals = resize(s.totals, items)
}

// row returns one class of some class-major values.
func (b *blending) row(values []byte, class int) []byte {
	return values[class*b.shape.Items:][:b.shape.Items]
}

// labels finishes a blending whose voices have been gathered.
func (b *blending) labels() *Labels {
	l := &Labels{Present: make([]byte, b.shape.Classes), Exact: make([]byte, 2*b.shape.Values())}
	for c, ballot := range b.ballots {
		voters := ballot.voters().count()
		if voters == 0 {
			continue
		}
		l.Present[c] = 1
		out := l.Exact[2*c*b.shape.Items:][:2*b.shape.Items]
		if voters < VoicesForAVote {
			b.mean(out, c)
		} else {
			b.vote(out, c)
		}
	}
	return l
}

// mean writes the weighted mean of all uploads for one class. It takes a pool's totals, not its rounded values.
func (b *blending) mean(out []byte, class int) {
	totals := b.scratch.totals
	clear(totals)
	var weight uint64
	for s := range b.ballots[class].voters().all() {
		v := b.voices[s]
		weight += v.weights[class]
		if !v.pooled() {
			accumulate(totals, b.row(v.values, class), v.weights[class])
			continue
		}
		for i, total := range v.totals[class*len(totals):][:len(totals)] {
			totals[i] += total
		}
	}
	divide(out, totals, weight)
}

// votersOf returns the values and the weights of the voices that take part in a class. They last until the next call.
func (b *blending) votersOf(class int) (rows [][]byte, weights []uint64) {
	rows = b.scratch.rows[:0]
	weights = b.scratch.weights[:0]
	for s := range b.ballots[class].voters().all() {
		v := b.voices[s]
		v.settle(b.scratch.labels)
		rows = append(rows, b.row(v.values, class))
		weights = append(weights, v.weights[class])
	}
	return rows, weights
}

// vote writes the labels of a class that has enough voices for a vote.
func (b *blending) vote(out []byte, class int) {
	rows, weights := b.votersOf(class)
	lower, upper := b.medians(rows)
	heaviest := weightCap * upperMedian(weights)
	for i := range weights {
		weights[i] = min(weights[i], heaviest)
	}

	items := b.shape.Items
	for start := 0; start < items; {
		end := start + blockItems
		if items-end < blockItems {
			end = items // a remainder joins the last block
		}
		lo := lower[start:end]
		hi := upper[start:end]

		var distances [maxVoices]uint64
		for i, row := range rows {
			distances[i] = distance(row[start:end], lo, hi)
		}
		usual := upperMedian(distances[:len(rows)])

		totals := b.scratch.totals[:end-start]
		clamped := b.scratch.values[:end-start]
		clear(totals)
		var weight uint64
		for i, row := range rows {
			if keptDenominator*distances[i] <= keptNumerator*usual {
				clampToBand(clamped, row[start:end], lo, hi)
				accumulate(totals, clamped, weights[i])
				weight += weights[i]
			}
		}
		divide(out[2*start:2*end], totals, weight)
		start = end
	}
}

func upperMedian(x []uint64) uint64 {
	var room [maxVoices]uint64
	sorted := append(room[:0], x...)
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}

// medians returns the lower and upper median of the rows for each item. They last until the next call.
// It runs a sorting network on whole rows, so that every item is sorted at once and without a branch.
func (b *blending) medians(rows [][]byte) (lower, upper []byte) {
	n := len(rows)
	b.scratch.sorted = resize(b.scratch.sorted, n*b.shape.Items)
	sorted := b.scratch.sorted
	for i, row := range rows {
		copy(b.row(sorted, i), row)
	}
	for _, c := range medianNetworks[n] {
		order(b.row(sorted, int(c.low)), b.row(sorted, int(c.high)))
	}
	return b.row(sorted, (n-1)/2), b.row(sorted, n/2)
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
