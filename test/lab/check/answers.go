package check

import (
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// checkAnswers checks every refusal of an upload, and finds the misses.
func (s *shard) checkAnswers() {
	for i := range s.uploads {
		u := &s.uploads[i]
		settled := u.receipt != nil
		for j := range u.attempts {
			if a := &u.attempts[j]; a.Outcome > history.OK && u.Flaw != history.Malformed {
				settled = s.checkRefusal(u, a) || settled
			}
		}
		if !settled && u.Flaw == history.Valid && u.first != nil {
			s.Missed = append(s.Missed, u.Upload)
		}
	}
}

// checkRefusal returns whether the refusal decides the upload, and is justified.
func (s *shard) checkRefusal(u *upload, a *history.Attempt) bool {
	reason := a.Outcome.Reason()
	if !a.Outcome.Decided() && reason != wire.NotReceived && reason != wire.OverQuota {
		return false
	}
	if reason != wire.TooOld {
		// A known identity comes before every other rule.
		seen, by := s.newest.before(&a.Call)
		saved := func(p *upload) bool {
			return p.Revision == u.Revision && p.version != 0 && p.version <= seen && (reason != wire.Conflict || p == u && !u.doubtful)
		}
		if u.anyPeer(saved) {
			s.violate(ruleReceiptKept, "%v was answered %v %v, though its identity had counted by version %d, seen %v", u, reason, when(a.Call), seen, by)
			return false
		}
	}
	sent := func(p *upload) bool { return p.mayCount() && p.first.Sent <= a.Done+s.Slack }
	justified, broken, lacking := false, ruleJustified, "it is well formed"
	switch reason {
	case wire.NotReceived:
		return false
	case wire.OverQuota:
		s.checkOverQuota(u, a)
		return false
	case wire.Stale:
		justified, lacking = s.mayBePastBound(u.Generation, s.clock.atMost(a.Done)), "it was within the bound"
	case wire.Superseded:
		justified = u.anyPeer(func(p *upload) bool { return p.Revision > u.Revision && sent(p) })
		lacking = "no later revision can have counted"
	case wire.Conflict:
		justified = u.anyPeer(func(p *upload) bool { return p != u && p.Revision == u.Revision && sent(p) })
		lacking = "no other content can have counted"
	case wire.Withdrawn:
		justified, lacking = s.mayBeWithdrawn(u.Site, a.Done), "nobody had withdrawn the site"
	case wire.TooOld:
		// An upload that never counted is past the receipt retention if it would have been forgotten had it counted.
		justified = s.mayBeForgotten(u, a.Done) || u.version == 0 && u.anyPeer(func(p *upload) bool {
			return p.Revision == u.Revision && s.mayBeForgotten(p, a.Done) ||
				p.Revision > u.Revision && p.mayCount() && p.first.Sent <= a.Done-s.receiptRetention.shortest+clockStep+s.Slack
		})
		broken, lacking = ruleTooOld, "it cannot have ended, or been overtaken, a horizon earlier"
	}
	if !justified {
		s.violate(broken, "%v was refused as %v %v, but %s", u, reason, when(a.Call), lacking)
	}
	return justified
}

// mayBeForgotten says whether u can have counted, and then ended, a whole receipt retention before t.
func (s *shard) mayBeForgotten(u *upload, t time.Duration) bool {
	t += clockStep - s.receiptRetention.shortest
	sent := func(p *upload) bool { return p.mayCount() && p.first.Sent <= t+s.Slack }
	if !sent(u) || u.version != 0 && !s.mayBeSucceeded(u.lastListed, t) {
		return false
	}
	return s.mayBePastBound(u.Generation, s.clock.atMost(t)) || s.mayBeWithdrawn(u.Site, t) ||
		u.anyPeer(func(p *upload) bool { return p.Revision > u.Revision && sent(p) })
}
