package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// clockStep is how long before the end of its retention something may be forgotten, since a cluster's clock moves in steps.
const clockStep = time.Second

// checkRealTime checks that whatever was asked after a version had been seen, by anyone, got that version or a later one.
func (s *shard) checkRealTime() {
	s.newest = newTimeline(s.Record)
	for _, u := range s.receipts {
		if u.receipt != nil {
			s.newest.saw(&u.receipt.Call, u.version)
		}
		s.current.add(u.version-1, u.first.Sent, u.first)
	}
	for i := range s.Reads {
		if r := &s.Reads[i]; r.Outcome == history.OK {
			s.newest.saw(&r.Call, r.Number)
			if r.Asked == 0 {
				s.current.add(r.Number, r.Sent, &r.Call)
			}
		}
	}
	for i := range s.ReceiptStatuses {
		if f := &s.ReceiptStatuses[i]; f.Outcome == history.OK {
			s.newest.saw(&f.Call, max(f.Version, f.EndVersion))
		}
	}
	s.newest.seal()
	s.current.seal()

	for _, u := range s.receipts {
		if seen, by := s.newest.before(u.first); u.version <= seen {
			s.violate(ruleMonotonic, "%v was first sent %v after version %d had been seen %v", u, when(*u.first), seen, by)
		}
	}
	for i := range s.Reads {
		s.checkRead(&s.Reads[i])
	}
}

func (s *shard) checkRead(r *history.Read) {
	seen, by := s.newest.before(&r.Call)
	switch reason := r.Outcome.Reason(); {
	case r.Outcome == history.OK:
		if r.Asked == 0 && r.Number < seen {
			s.violate(ruleMonotonic, "version %d was given as the newest %v after version %d had been seen %v", r.Number, when(r.Call), seen, by)
		}
	case reason == wire.NoVersion:
		if max(r.Asked, 1) <= seen {
			s.violate(ruleMonotonic, "there was no version %d %v after version %d had been seen %v", max(r.Asked, 1), when(r.Call), seen, by)
		}
	case reason == wire.TooOld && r.Asked != 0:
		kept := s.payloadRetention.shortest
		if r.HasList {
			kept = s.receiptRetention.shortest
		}
		released := !r.HasList && s.mayBeSucceeded(r.Asked, r.Done) && (s.mayListWithdrawn(r.Asked, r.Done) || s.listsLost(r.Asked))
		if !released && !s.mayBeSucceeded(r.Asked, r.Done-kept+clockStep) {
			s.violate(ruleEarlier, "version %d was too old %v, less than %v after it was the newest", r.Asked, when(r.Call), kept)
		}
	case r.Outcome.Decided():
		s.violate(ruleJustified, "a read %v was refused as %v", when(r.Call), r.Outcome)
	}
}

// mayBeSucceeded says whether the shard can have had a version above this one at t.
func (s *shard) mayBeSucceeded(version uint64, t time.Duration) bool {
	st, ok := s.current.below(version + 1)
	return !ok || st.value <= t+s.Slack
}

// checkAcceptance checks each receipt against the generations between which it must have been issued.
func (s *shard) checkAcceptance() {
	for _, u := range s.receipts {
		atLeast, _ := s.clock.reached.before(u.first)
		atMost := uint64(u.Generation)
		if u.receipt != nil {
			atMost = s.clock.atMost(u.receipt.Done)
		}
		i, read := slices.BinarySearchFunc(s.versions, u.version, func(v version, n uint64) int { return cmp.Compare(v.number, n) })
		if i < len(s.versions) {
			atMost = min(atMost, s.versions[i].generation)
		}
		if read {
			if made := s.versions[i].generation; made < atLeast {
				s.violate(ruleGenerationFell, "%v was first sent %v in generation %d or later, and made a version of generation %d", u, when(*u.first), atLeast, made)
			}
			i++
		}
		if i > 0 {
			atLeast = max(atLeast, s.versions[i-1].generation)
		}
		if s.pastBound(u.Generation, atLeast) {
			s.violate(ruleStaleAccepted, "%v, first sent %v, was accepted in generation %d or later; the oldest accepted was %d", u, when(*u.first), atLeast, s.oldestAccepted(atLeast).least)
		}
		if uint64(u.Generation) > atMost {
			s.violate(ruleFutureAccepted, "%v, first sent %v, was accepted in generation %d or earlier", u, when(*u.first), atMost)
		}
		if len(s.withdrawals) > 0 && s.wasWithdrawn(u.Site, u.first.Sent) {
			s.violate(ruleWithdrawn, "%v was first sent %v after the site's withdrawal", u, when(*u.first))
		}
	}
}
