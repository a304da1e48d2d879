package payload

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// Cohort is the same for payloads that are likely to die together. It is only a hint, and 0 gives none.
type Cohort uint32

// Brief is the cohort of payloads that are likely to die within seconds of arriving.
const Brief Cohort = math.MaxUint32

// A lane is a run of segments. Each cohort that arrives fast has one of its own, so that its segments die whole as soon
// as it does. All others share the common lane, since a lane costs a sync in every round of commits.
type lane Cohort

const (
	commonLane lane = 0
	briefLane       = lane(Brief)

	maxLanes = 6 // besides the common one
	// A cohort must come fast enough to fill a segment within laneFill, judged anew every laneReview.
	laneFill   = 2 * time.Second
	laneReview = 100 * time.Millisecond
)

// lanes deals payloads out to lanes. It is guarded by the queue's lock.
type lanes struct {
	segmentBytes int64
	own          []lane
	arrived      map[lane]int64 // bytes since reviewed
	reviewed     time.Time
}

// of counts a payload as arrived, and returns its lane.
func (ls *lanes) of(item *Item) lane {
	l := lane(item.Cohort)
	ls.arrived[l] += int64(len(item.Data))
	if !slices.Contains(ls.own, l) {
		return commonLane
	}
	return l
}

// review chooses the cohorts that have their own lanes, if it is time to.
func (ls *lanes) review(now time.Time) {
	elapsed := now.Sub(ls.reviewed)
	if elapsed < laneReview {
		return
	}
	enough := float64(ls.segmentBytes) * elapsed.Seconds() / laneFill.Seconds()
	maps.DeleteFunc(ls.arrived, func(l lane, bytes int64) bool { return l == commonLane || float64(bytes) < enough })
	ls.own = slices.SortedFunc(maps.Keys(ls.arrived), func(a, b lane) int { return cmp.Compare(ls.arrived[b], ls.arrived[a]) })
	ls.own, ls.arrived, ls.reviewed = ls.own[:min(len(ls.own), maxLanes)], map[lane]int64{}, now
}
