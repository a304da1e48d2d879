package exchange

import (
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// After a restore, only the sites know how far the generation had got, and one that knows
// little may call first. So the generation stands still, and whatever may be stale waits, until the exchange has heard from
// enough sites, or has waited long enough, or the operator ends the wait. See journal/waiting-after-a-restore.md.
// At level 2, a list of that level is taken to have the last generation.

// The wait is one period, in which those that keep the generations going must call. But it is no shorter than a client's
// longest backoff, and no longer than that and the time for which an idle client asks nothing.
const (
	shortestSettling = wire.Duration(time.Minute)
	longestSettling  = wire.Duration(11 * time.Minute)
)

// Unsettled is empty once the generation is settled.
type Unsettled struct {
	// From is the backup's generation. WasDue says that its period had ended by the time of the restore.
	From   uint32
	WasDue bool `json:",omitempty"`
	// UntilMs is 0 until the first site calls, since none may be able to reach the new cluster at first.
	UntilMs uint64 `json:",omitempty"`
}

// HearSite says that a site has called while the generation was unsettled.
type HearSite struct {
	By Principal
	// HasTold is false while the site may still know of a later generation than it has shown.
	HasTold bool      `json:",omitempty"`
	Seen    wire.Seen `json:",omitzero"`
}

// Heard is the last incarnation that heard from a site in that way, and the generation that the site had seen.
type Heard struct{ Incarnation, Generation uint32 }

// unsettle follows resume. The caller must save the progress.
func (e *Exchange) unsettle(incarnation uint32) {
	e.Unsettled = Unsettled{From: e.Generation, WasDue: e.lostMs(incarnation) >= e.DueInMs()}
}

// MayReturnTo is the highest generation that the exchange is waiting to hear of, or 0 if it waits for none.
func (e *Exchange) MayReturnTo() uint32 {
	if e.Unsettled.From == 0 {
		return 0
	}
	highest := e.mostReached()
	if !e.Unsettled.WasDue {
		highest--
	}
	if highest <= e.Generation {
		return 0
	}
	return highest
}

// checkSettled refuses, for now, while the exchange may yet return to a later generation.
func (e *Exchange) checkSettled() *wire.Refusal {
	highest := e.MayReturnTo()
	if highest == 0 {
		return nil
	}
	refusal := wire.Refuse(wire.Unavailable, "a restore has put exchange %s back to generation %d, and it may have reached %d", e.Name, e.Generation, highest)
	refusal.Next = "wait some minutes, until the sites have shown which generation they had seen"
	return refusal
}

// awaitSettling names the shard, so that clients go on with their other uploads.
func (e *Exchange) awaitSettling(u *Upload) *wire.Refusal {
	highest := e.MayReturnTo()
	if highest == 0 || u.Generation >= highest-min(highest, *e.StalenessBound, *e.Resumed.Bound) {
		return nil
	}
	return e.checkSettled().With("shard", uint64(u.Shard))
}

// WouldHear says whether the command would change anything.
func (s *State) WouldHear(c *HearSite) bool {
	e := s.recallingExchange(c.By)
	if e == nil || e.Unsettled.From == 0 || c.By.Role != wire.RoleSite {
		return false
	}
	return e.Unsettled.UntilMs == 0 || c.HasTold && e.Sites[c.By.ID].Heard.Incarnation != s.Incarnation
}

func (s *State) hearSite(c *HearSite) {
	if !s.WouldHear(c) {
		return
	}
	e := s.Exchanges[c.By.Exchange]
	e.testSettings()
	if c.HasTold {
		heard := Heard{Incarnation: s.Incarnation, Generation: min(e.Sites[c.By.ID].ClaimedGeneration, e.Generation)}
		if e.Proves(c.Seen) {
			heard.Generation = c.Seen.Generation
		}
		e.changeSite(c.By.ID, func(site *Site) { site.Heard = heard })
	}
	if e.Unsettled.UntilMs == 0 {
		e.Unsettled.UntilMs = s.ClockMs + ms(min(max(e.GenerationPeriod, shortestSettling), longestSettling))
	}
	e.settleIfDue()
	e.saveProgress()
}

// settleIfDue leaves the progress for the caller to save.
func (e *Exchange) settleIfDue() {
	if e.Unsettled.UntilMs != 0 && (e.state.ClockMs >= e.Unsettled.UntilMs || e.hasHeardEnough()) {
		e.settle()
	}
}

// hasHeardEnough takes all the sites, or half of the hospitals if those had seen a later generation than the backup's.
// Hospitals are seldom offline, so one of them will have seen the last. If there is no hospital, it takes half of the sites.
func (e *Exchange) hasHeardEnough() bool {
	isHeard := func(s *Site) bool { return s.Heard.Incarnation == e.state.Incarnation }
	later := e.turnoutOf(func(s *Site) bool { return isHeard(s) && s.Heard.Generation > e.Unsettled.From })
	switch {
	case e.turnoutOf(isHeard).uploaded == later.enrolled:
		return true
	case later.enrolledHospitals > 0:
		return 2*later.hospitalsUploaded >= later.enrolledHospitals
	}
	return 2*later.uploaded >= later.enrolled
}

// settle gives what has waited a whole period. The caller must save the progress.
func (e *Exchange) settle() {
	if e.MayReturnTo() != 0 {
		e.StartedMs = e.state.ClockMs
	}
	e.Unsettled = Unsettled{}
}
