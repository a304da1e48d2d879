package exchange

import (
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// The ledger's clock stops without a leader, and runs a little slow under load. From level 3 the state notes how far the
// wall clock has got ahead of it, so that people can be told how long ago a receipt was. No rule depends on that.
// See journal/how-long-ago.md.

const (
	// markedDriftS is the least change that is worth a mark. It is more than a step and the rounding to seconds.
	markedDriftS = 3
	// mostClockMarks keeps Meta small, since every command tests it.
	mostClockMarks = 32
)

// A ClockMark says that after the second AfterS of the ledger's clock, the Unix time was AheadS greater than that clock.
type ClockMark struct {
	AfterS uint32
	AheadS int64
}

// NeedsClockMark says whether a step of the clock should carry the Unix time, which is given. The step has not been applied.
func (s *State) NeedsClockMark(step Tick, unixS int64) bool {
	if s.Level < wire.Level3 {
		return false
	}
	n := len(s.ClockMarks)
	return n == 0 || abs(markOf(step, unixS).AheadS-s.ClockMarks[n-1].AheadS) >= markedDriftS
}

func markOf(step Tick, unixS int64) ClockMark {
	return ClockMark{AfterS: uint32(step.FromMs / 1000), AheadS: unixS - int64((step.FromMs+min(step.StepMs, MaxStepMs))/1000)}
}

// markClock comes before the step.
func (s *State) markClock(step Tick) {
	if step.UnixS == 0 || step.FromMs != s.ClockMs || !s.NeedsClockMark(step, step.UnixS) {
		return
	}
	marks := append(slices.Clone(s.ClockMarks), markOf(step, step.UnixS)) // Changes may share the old list
	if len(marks) > mostClockMarks {
		// The mark goes whose drift is the smallest share of its age. The first and the last stay.
		last := marks[len(marks)-1]
		share := func(i int) int64 {
			ageS := int64(last.AfterS-marks[i].AfterS) + abs(last.AheadS-marks[i-1].AheadS)
			return abs(marks[i].AheadS-marks[i-1].AheadS) << 16 / (ageS + 1)
		}
		least := 1
		for i := 2; i < len(marks)-1; i++ {
			if share(i) < share(least) {
				least = i
			}
		}
		marks = slices.Delete(marks, least, least+1)
	}
	s.ClockMarks = marks
}

// realTimeSince is the time since a second of the ledger's clock, with what that clock has lost.
func (s *State) realTimeSince(atS uint32) time.Duration {
	seconds := int64(s.secondsSince(atS))
	if marks := s.ClockMarks; len(marks) > 0 {
		then := 0
		for then+1 < len(marks) && marks[then+1].AfterS < atS {
			then++
		}
		seconds += max(marks[len(marks)-1].AheadS-marks[then].AheadS, 0)
	}
	return time.Duration(seconds) * time.Second
}

func abs(n int64) int64 { return max(n, -n) }
