// Package health decides whether a node is slow: alive, but so much worse than its peers that the cluster does better
// without it. It has no I/O and no clock.
//
// Every node measures how long work waits for its processor, its disk and its links, and tells the others in a Report.
// Each node's Judge compares the reports and gives a verdict on that node alone, which goes out in its next Report. So
// there is one verdict on each node, and the lead, the clients, the copying of payloads and the status all follow it.
//
// A verdict only moves work. No answer's correctness depends on it, and a slow node still votes and stores.
package health

import (
	"fmt"
	"slices"
	"time"
)

// Interval is how often a node measures, and calls its Judge.
const Interval = 100 * time.Millisecond

// Cause is the resource that makes a node slow.
type Cause string

// The causes, in the order in which they are blamed: a starved processor makes the disk and the links look slow too.
const (
	Processor Cause = "processor"
	Disk      Cause = "disk"
	Link      Cause = "link"
)

// Delays say how long work has lately waited at a node.
type Delays struct {
	// Processor is how late the node's timers fire, and Disk how long its syncs take.
	Processor time.Duration `json:",omitzero"`
	Disk      time.Duration `json:",omitzero"`
	// Links has, by peer, how long what this node sends is queued on the way. Mere distance does not count.
	Links map[string]time.Duration `json:",omitempty"`
}

// Verdict is what a node has concluded about itself. The zero value is a node that is well.
type Verdict struct {
	// Cause is set for as long as the node counts as slow, which is longer than it has symptoms.
	Cause Cause `json:",omitzero"`
	// Own is the delay that was last blamed, and Usual what a majority of the nodes had at that time.
	Own   time.Duration `json:",omitzero"`
	Usual time.Duration `json:",omitzero"`
	// Acute says that the node has symptoms now. Otherwise it is on probation.
	Acute bool `json:",omitzero"`
	// Sheds says that the node sends its clients away.
	Sheds bool `json:",omitzero"`
}

// Slow says whether the lead and the requests for payloads should stay away from the node.
func (v Verdict) Slow() bool { return v.Cause != "" }

// Congested says whether the node cannot take all the payloads that its peers would send it.
// A disk with slow syncs mostly can, and holds its senders back by itself if it cannot.
func (v Verdict) Congested() bool { return v.Acute && v.Cause != Disk }

// String completes the sentence "node2 is slow: ...". It is empty for a node that is well.
func (v Verdict) String() string {
	if !v.Slow() {
		return ""
	}
	what := map[Cause]string{
		Processor: "work waited %d ms for its processor",
		Disk:      "its disk took %d ms for a sync",
		Link:      "payloads waited %d ms for its link",
	}[v.Cause]
	words := fmt.Sprintf(what+", against %d ms at most nodes", v.Own.Milliseconds(), v.Usual.Milliseconds())
	if !v.Acute {
		words += ", and it has yet to show that this is over"
	}
	return words
}

// Report is what a node tells the others. It is never modified once it has been shared.
type Report struct {
	Delays
	Verdict
}

// smoothing is how many measurements a delay is the median of. One long pause then counts for nothing,
// and a lasting change shows after three measurements.
const smoothing = 5

type series [smoothing]time.Duration

// add takes a measurement in place of the oldest, and returns the median to the millisecond.
func (s *series) add(d time.Duration) time.Duration {
	copy(s[:], s[1:])
	s[smoothing-1] = d
	sorted := *s
	slices.Sort(sorted[:])
	return sorted[smoothing/2].Truncate(time.Millisecond)
}

// Smoother turns a node's measurements into the Delays that it reports. The zero value is ready to use.
type Smoother struct {
	processor, disk series
	links           map[string]series
}

// Add takes measurements that cover so much time. Links that have no delay are left out of the result.
//
// A starved node measures less often, and would be the slowest to notice. So measurements that took much more
// than an Interval count twice, unless they took so long that the process was more likely paused.
func (s *Smoother) Add(measured Delays, took time.Duration) Delays {
	const pause = time.Second
	if took >= 3*Interval/2 && took < pause {
		s.add(measured)
	}
	return s.add(measured)
}

func (s *Smoother) add(measured Delays) Delays {
	smooth := Delays{Processor: s.processor.add(measured.Processor), Disk: s.disk.add(measured.Disk), Links: map[string]time.Duration{}}
	links := make(map[string]series, len(measured.Links))
	for peer, delay := range measured.Links {
		link := s.links[peer]
		if median := link.add(delay); median > 0 {
			smooth.Links[peer] = median
		}
		links[peer] = link
	}
	s.links = links
	return smooth
}
