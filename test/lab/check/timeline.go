package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/logitx/test/lab/history"
)

// staircase gives the largest value among those added with a key below a given one. Add, seal, then ask.
type staircase[K, V cmp.Ordered] struct{ steps []step[K, V] }

type step[K, V cmp.Ordered] struct {
	key   K
	value V
	// by is the call that showed it, for evidence.
	by *history.Call
}

func (s *staircase[K, V]) add(key K, value V, by *history.Call) {
	s.steps = append(s.steps, step[K, V]{key, value, by})
}

func (s *staircase[K, V]) seal() {
	slices.SortFunc(s.steps, func(a, b step[K, V]) int { return cmp.Compare(a.key, b.key) })
	rising := s.steps[:0]
	for _, st := range s.steps {
		if len(rising) == 0 || st.value > rising[len(rising)-1].value {
			rising = append(rising, st)
		}
	}
	s.steps = rising
}

func (s *staircase[K, V]) below(key K) (st step[K, V], ok bool) {
	i := sort.Search(len(s.steps), func(i int) bool { return s.steps[i].key >= key })
	if i == 0 {
		return st, false
	}
	return s.steps[i-1], true
}

// timeline is what clients had seen of a number that must never fall.
type timeline struct {
	machines []staircase[time.Duration, uint64]
	slack    time.Duration
}

func newTimeline(r *history.Record) *timeline {
	return &timeline{machines: make([]staircase[time.Duration, uint64], max(r.Machines, 1)), slack: r.Slack}
}

// saw notes that the number had reached value by the time c was done.
func (t *timeline) saw(c *history.Call, value uint64) { t.machines[c.Machine].add(c.Done, value, c) }

func (t *timeline) seal() {
	for i := range t.machines {
		t.machines[i].seal()
	}
}

// before returns the highest value that was certainly seen before c was sent, and by which call; 0 for none.
func (t *timeline) before(c *history.Call) (value uint64, by when) {
	for m := range t.machines {
		sent := c.Sent
		if m != int(c.Machine) {
			sent -= t.slack
		}
		if st, ok := t.machines[m].below(sent); ok && st.value > value {
			value, by = st.value, when(*st.by)
		}
	}
	return value, by
}
