package rice

import (
	"math"
	"slices"
)

// A model's outputs for two classes tend to rise and fall together. So a row may have up to three terms after its header,
// and then holds only what those do not predict. The high four bits of its width count them. A term is
//
//	back u8 | factor i8
//
// The prediction for an item is the sum of each factor times the item's value so many rows back, divided by 32 and rounded
// down to a multiple of 2^step. It is added to what the row holds, modulo 256. Release 0.3 cannot read a row with terms.
const (
	maxTerms   = 3
	termBytes  = 2
	termsShift = 4
	factorBits = 5

	// mostRelatedRows bounds the search for terms, whose cost grows with the square of the rows.
	mostRelatedRows = 64
	// sampledItems of each row are enough to choose its terms.
	sampledItems = 160
)

// A prediction has the rows and the factors of some terms. The assembly knows its layout.
type prediction struct {
	// from has where each row begins among the values. An unused term has a factor of 0.
	from    [maxTerms]int
	factors [maxTerms]int16
}

// predictionOf is false unless every term names an earlier row.
func predictionOf(terms []byte, row, count int) (p prediction, ok bool) {
	for i := range len(terms) / termBytes {
		back := int(terms[termBytes*i])
		if back == 0 || back > row {
			return p, false
		}
		p.from[i], p.factors[i] = (row-back)*count, int16(int8(terms[termBytes*i+1]))
	}
	return p, true
}

// addPortably adds the prediction to a row. Only the low 13 bits of a sum matter, so it may wrap around.
func (p *prediction) addPortably(row, values []byte, step uint8) {
	a, b, c := values[p.from[0]:][:len(row)], values[p.from[1]:][:len(row)], values[p.from[2]:][:len(row)]
	for i := range row {
		sum := p.factors[0]*int16(int8(a[i])) + p.factors[1]*int16(int8(b[i])) + p.factors[2]*int16(int8(c[i]))
		row[i] += byte(sum>>factorBits) & (0xff << step)
	}
}

// AppendRelatedRows is AppendRows with terms wherever they save bytes. That takes four times as long.
// python/src/logitx/_rows.py chooses terms in the same way.
func (e *Encoder) AppendRelatedRows(dst, values []byte, count int) (_ []byte, shorter bool) {
	rows := slices.Collect(slices.Chunk(values, count))
	if len(rows) > mostRelatedRows {
		return e.AppendRows(dst, values, count)
	}
	plainEnd := len(dst) + len(values)
	covariances := covariancesOf(rows)
	roomy := slices.Concat(values, make([]byte, count+Slack))
	rest := roomy[len(values):][:count]
	for r, row := range rows {
		terms := chooseTerms(covariances, r, count)
		e.load(row)
		step := locate(e.row, valueBits).step
		p, _ := predictionOf(terms, r, count)
		clear(rest)
		p.add(roomy, len(values), count, step)
		for i := range rest {
			rest[i] = row[i] - rest[i]
		}
		dst = e.appendWithTerms(dst, rest, terms, step)
	}
	return dst, len(dst) < plainEnd
}

func covariancesOf(rows [][]byte) [][]float64 {
	sums := make([]int, len(rows))
	covariances := make([][]float64, len(rows))
	for r, row := range rows {
		row = row[:min(len(row), sampledItems)]
		for _, value := range row {
			sums[r] += int(int8(value))
		}
		covariances[r] = make([]float64, len(rows))
		for other := range r + 1 {
			products := 0
			for i, value := range rows[other][:len(row)] {
				products += int(int8(value)) * int(int8(row[i]))
			}
			covariance := (float64(products) - float64(sums[r])*float64(sums[other])/float64(len(row))) / float64(len(row))
			covariances[r][other], covariances[other][r] = covariance, covariance
		}
	}
	return covariances
}

// chooseTerms takes in turn the earlier row that explains most of what is left, for as long as that saves twice a term's bytes.
// Each choice is a step of Gauss-Jordan elimination, which leaves the factors of least squares in the row's column.
func chooseTerms(covariances [][]float64, row, count int) (terms []byte) {
	// No code is shorter than a bit for each value, so a variance below this gains nothing.
	const leastVariance = 0.5
	m := make([][]float64, row+1)
	for i := range m {
		m[i] = slices.Clone(covariances[i][:row+1])
	}
	var chosen []int
	for len(chosen) < maxTerms {
		best, explained := 0, 0.0
		for i := range row {
			if own := m[i][row] * m[i][row] / m[i][i]; m[i][i] > leastVariance && own > explained && !slices.Contains(chosen, i) {
				best, explained = i, own
			}
		}
		left := m[row][row] + leastVariance
		if savedBits := float64(count) / 2 * math.Log2(left/(left-explained)); savedBits <= 2*8*termBytes {
			break
		}
		chosen = append(chosen, best)
		eliminate(m, best)
	}
	for _, i := range chosen {
		factor := min(max(math.Round(m[i][row]*(1<<factorBits)), math.MinInt8), math.MaxInt8)
		terms = append(terms, byte(row-i), byte(int8(factor)))
	}
	return terms
}

func eliminate(m [][]float64, pivot int) {
	divisor := m[pivot][pivot]
	for j := range m[pivot] {
		m[pivot][j] /= divisor
	}
	for i := range m {
		times := m[i][pivot]
		for j := 0; i != pivot && j < len(m[i]); j++ {
			m[i][j] -= times * m[pivot][j]
		}
	}
}
