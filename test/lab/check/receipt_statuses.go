package check

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// checkReceiptStatuses checks what was said of receipts against the lists, and against each other.
func (s *shard) checkReceiptStatuses() {
	slices.SortFunc(s.ReceiptStatuses, func(a, b history.ReceiptStatus) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Site, b.Site), cmp.Compare(b.EndVersion, a.EndVersion))
	})
	for receiptStatuses := range runs(s.ReceiptStatuses, func(a, b *history.ReceiptStatus) bool { return a.Version == b.Version && a.Site == b.Site }) {
		u := s.receiptAt(receiptStatuses[0].Version)
		if u == nil || u.Site != receiptStatuses[0].Site { // there is no such receipt, or gatherReceipts has reported it
			continue
		}
		if u.next != nil && (u.absentFrom == 0 || u.next.version < u.absentFrom) {
			u.absentFrom = u.next.version
		}
		// Those that name an end are sorted first.
		for i := range receiptStatuses {
			switch f := &receiptStatuses[i]; {
			case f.Outcome != history.OK:
				s.checkReceiptStatusRefusal(u, f)
			case f.End == history.Live && f.EndVersion == 0:
				s.checkLive(u, f)
			case f.End != receiptStatuses[0].End || f.EndVersion != receiptStatuses[0].EndVersion:
				s.violate(ruleReceiptStatus, "%v was %v in version %d %v, and %v in version %d %v",
					u, receiptStatuses[0].End, receiptStatuses[0].EndVersion, when(receiptStatuses[0].Call), f.End, f.EndVersion, when(f.Call))
			default:
				s.checkEnd(u, f)
			}
		}
	}
}

func (s *shard) checkReceiptStatusRefusal(u *upload, f *history.ReceiptStatus) {
	seen, by := s.newest.before(&f.Call)
	switch {
	case f.Outcome.Reason() == wire.TooOld:
		if !s.mayBeForgotten(u, f.Done) {
			s.violate(ruleTooOld, "the fate of %v was too old %v, but it cannot have ended a horizon earlier", u, when(f.Call))
		}
	case f.Outcome.Final() && u.version <= seen:
		s.violate(ruleReceiptKept, "the fate of %v was refused as %v %v after version %d had been seen %v", u, f.Outcome, when(f.Call), seen, by)
	}
}

func (s *shard) checkLive(u *upload, f *history.ReceiptStatus) {
	if seen, by := s.newest.before(&f.Call); u.absentFrom != 0 && u.absentFrom <= seen {
		s.violate(ruleReceiptStatus, "%v was live %v, but had ended by version %d, and version %d had been seen %v", u, when(f.Call), u.absentFrom, seen, by)
	}
}

func (s *shard) checkEnd(u *upload, f *history.ReceiptStatus) {
	if f.EndVersion <= u.lastListed || u.absentFrom != 0 && f.EndVersion > u.absentFrom {
		s.violate(ruleReceiptStatus, "%v was %v in version %d %v, but version %d lists it, and the first known not to is %d",
			u, f.End, f.EndVersion, when(f.Call), u.lastListed, u.absentFrom)
		return
	}
	u.absentFrom = f.EndVersion
	maker, possible := s.receiptAt(f.EndVersion), false
	switch f.End {
	case history.Replaced:
		possible = maker != nil && maker == u.next ||
			maker == nil && u.anyPeer(func(p *upload) bool { return p.Revision > u.Revision && p.unresolved() })
	case history.Expired:
		atMost := s.clock.atMost(f.Done)
		if i, _ := slices.BinarySearchFunc(s.versions, f.EndVersion, func(v version, n uint64) int { return cmp.Compare(v.number, n) }); i < len(s.versions) {
			atMost = min(atMost, s.versions[i].generation)
		}
		possible = s.mayBePastBound(u.Generation, atMost) && (maker == nil || maker.Site != u.Site)
	case history.Withdrawn:
		possible = maker == nil && s.mayBeWithdrawn(u.Site, f.Done)
	case history.Lost: // gatherLosses has judged whether it may have been
		possible = maker == nil
	case history.Live:
	}
	if !possible {
		s.violate(ruleReceiptStatus, "%v was %v in version %d %v, but nothing can have done that", u, f.End, f.EndVersion, when(f.Call))
	}
}
