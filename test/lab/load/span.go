package load

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Span is a stretch of the run's clock.
type Span struct{ From, To time.Duration }

// Length is how long s lasts.
func (s Span) Length() time.Duration { return s.To - s.From }

// Merged sorts spans and joins those that touch.
func Merged(spans []Span) (merged []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		if last := len(merged) - 1; last >= 0 && s.From <= merged[last].To {
			merged[last].To = max(merged[last].To, s.To)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// Without returns the pieces of s that lie outside holes, which must be Merged.
func (s Span) Without(holes []Span) (pieces []Span) {
	for _, h := range holes {
		if h.To <= s.From || h.From >= s.To {
			continue
		}
		if h.From > s.From {
			pieces = append(pieces, Span{s.From, h.From})
		}
		s.From = h.To
	}
	if s.From < s.To {
		pieces = append(pieces, s)
	}
	return pieces
}

// never is the time of what did not happen.
const never = time.Duration(math.MaxInt64)

// Wait is how long something took, in seconds; +Inf if it never happened. It stands for Weight like it.
type Wait struct {
	S      float64
	Weight int
}

func waited(from, to time.Duration, weight int) Wait {
	if to == never {
		return Wait{math.Inf(1), weight}
	}
	return Wait{(to - from).Seconds(), weight}
}

// Quantile is the shortest wait that a share q of the weight did not exceed; 0 if there is none. It sorts waits.
func Quantile(waits []Wait, q float64) float64 {
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Compare(a.S, b.S) })
	total, below := 0, 0
	for _, w := range waits {
		total += w.Weight
	}
	for _, w := range waits {
		if below += w.Weight; below > 0 && float64(below) >= q*float64(total) {
			return w.S
		}
	}
	return 0
}
