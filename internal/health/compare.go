package health

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// Noticeable is the least delay that can make a node slow, however quick the others are.
	Noticeable = 50 * time.Millisecond
	// worseBy is how many times the usual delay a slow node's is. Machines that share a load differ by less.
	worseBy = 4
)

// symptom is a delay that sets a node apart from the others. The zero value is none.
type symptom struct {
	cause      Cause
	own, usual time.Duration
	// waits is the longest that the node's clients wait for its processor or its link.
	waits time.Duration
}

// symptomOf compares one node with what a majority of the members achieve. So when most nodes are slow or
// overloaded none has a symptom, and neither has any while the others that are running are too few to be a majority.
func symptomOf(name string, reports map[string]Report, majority, witnesses int) symptom {
	if len(reports) <= majority {
		return symptom{}
	}
	links := linkDelays(reports, witnesses)
	delayOf := func(cause Cause, node string) time.Duration {
		switch cause {
		case Processor:
			return reports[node].Processor
		case Disk:
			return reports[node].Disk
		}
		return links[node]
	}
	usualOf := func(delay func(node string) time.Duration) time.Duration {
		var all []time.Duration
		for node := range reports {
			all = append(all, delay(node))
		}
		slices.Sort(all)
		return all[majority-1]
	}
	// Where most nodes are short of processor time, their delays swing widely, and a ratio between them means nothing.
	if usualOf(func(node string) time.Duration { return delayOf(Processor, node) }) >= Noticeable {
		return symptom{}
	}
	// Overload may show at one node's disk and at another's processor. Moving work between those would help neither.
	usualWorst := usualOf(func(node string) time.Duration {
		return max(delayOf(Processor, node), delayOf(Disk, node), delayOf(Link, node))
	})
	for _, cause := range []Cause{Processor, Disk, Link} {
		own := delayOf(cause, name)
		usual := usualOf(func(node string) time.Duration { return delayOf(cause, node) })
		if own >= max(Noticeable, worseBy*usual, worseBy/2*usualWorst) {
			return symptom{cause: cause, own: own, usual: usual, waits: max(delayOf(Processor, name), delayOf(Link, name))}
		}
	}
	return symptom{}
}

// linkDelays lays the delays between pairs of nodes at the door of single nodes.
//
// Both ends of a pair see the same delay, so a node is blamed only for what it has with as many peers as witnesses,
// which is more than can be slow at once. The node with the most delay in all is judged first, and its pairs are then
// held against nobody else. When too few nodes are left to go on, each is given the worst that it has with the others.
func linkDelays(reports map[string]Report, witnesses int) map[string]time.Duration {
	left := slices.Sorted(maps.Keys(reports))
	pairsOf := func(node string) (pairs []time.Duration, sum time.Duration) {
		for _, peer := range left {
			if peer != node {
				pair := max(reports[node].Links[peer], reports[peer].Links[node])
				pairs = append(pairs, pair)
				sum += pair
			}
		}
		return pairs, sum
	}
	delays := make(map[string]time.Duration, len(left))
	for len(left) > witnesses {
		worst := slices.MaxFunc(left, func(a, b string) int {
			_, sumA := pairsOf(a)
			_, sumB := pairsOf(b)
			return cmp.Compare(sumA, sumB)
		})
		pairs, _ := pairsOf(worst)
		slices.Sort(pairs)
		delays[worst] = pairs[len(pairs)-witnesses]
		left = slices.DeleteFunc(left, func(node string) bool { return node == worst })
	}
	for _, node := range left {
		pairs, _ := pairsOf(node)
		delays[node] = slices.Max(append(pairs, 0))
	}
	return delays
}
