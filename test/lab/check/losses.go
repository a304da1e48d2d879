package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/lab/history"
)

// never is later than anything in a record.
const never = time.Duration(math.MaxInt64)

// majorityLosses lists the times in which the record shows that half of the disks, or of the zones, were
// lost at once. Disks that are lost one after another, each once the last is in sync again, never add up.
func majorityLosses(r *history.Record) []span {
	domains := cmp.Or(r.Zones, r.Nodes)
	var lostDisks []history.Fault
	countableUntil := never // a change of the nodes leaves it unknown what a majority is
	for _, f := range r.Faults {
		switch f.Do {
		case "wipe", "rollback", history.Unhealthy:
			lostDisks = append(lostDisks, f)
		case history.Membership:
			countableUntil = min(countableUntil, f.From)
		}
	}
	var losses []span
	for _, f := range lostDisks {
		hit := map[int]bool{}
		until := f.To
		for _, other := range lostDisks {
			if other.From <= f.From && f.From <= other.To {
				hit[(int(other.Node)-1)%max(domains, 1)] = true // nodes are dealt into zones in turn
				until = max(until, other.To)
			}
		}
		if 2*len(hit) >= domains && f.From < countableUntil {
			losses = append(losses, span{f.From, until})
		}
	}
	return losses
}

// gatherLosses finds the receipts that the cluster has said are lost. That breaks the first promise unless more
// than a minority of the disks was lost after the upload was first sent. Only then may such a receipt leave its lists.
func (s *shard) gatherLosses() {
	for i := range s.ReceiptStatuses {
		f := &s.ReceiptStatuses[i]
		u := s.receiptAt(f.Version)
		if f.Outcome != history.OK || f.End != history.Lost || u == nil || u.Site != f.Site {
			continue
		}
		explains := func(loss span) bool { return loss.from <= f.Done+s.Slack && u.first.Sent <= loss.to+s.Slack }
		if !slices.ContainsFunc(s.majorityLosses, explains) {
			s.violate(ruleSurvives, "%v was lost %v, but since it was sent no more than a minority of the disks had been", u, when(f.Call))
			continue
		}
		if s.lostIn == nil {
			s.lostIn = map[*upload]uint64{}
		}
		s.lostIn[u] = f.EndVersion
	}
}

// lostBy says whether a receipt is known to have been rightly declared lost, in a version up to the given one.
func (s *shard) lostBy(u *upload, number uint64) bool {
	end, lost := s.lostIn[u]
	return lost && end <= number
}

// listsLost says whether a version lists a receipt that was later lost, so that its labels cannot be had.
func (s *shard) listsLost(number uint64) bool {
	for u, end := range s.lostIn {
		if u.version <= number && number < end {
			return true
		}
	}
	return false
}

// versionsOfLosses counts the versions that losses have made. One version can end several receipts.
func (s *shard) versionsOfLosses() int {
	var ends []uint64
	for _, end := range s.lostIn {
		if !slices.Contains(ends, end) {
			ends = append(ends, end)
		}
	}
	return len(ends)
}
