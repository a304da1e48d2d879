package exchange

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// A generation waits for the sites that its end would age, so that an outage ages nobody. It does not wait for a site that
// has nothing to lose by it: one that has never uploaded, or has been away for so long that all it had is stale.
// Time alone takes no site out of the count, since it cannot tell a long outage from a departure. See journal/who-holds-a-generation.md.

const (
	// fewestToAgeOthers is how many sites, and how many voices, it takes to end a generation while most of those in the consensus are away.
	fewestToAgeOthers = 3
	// A generation is overdue once it has lasted heldPeriods.
	heldPeriods = 3
)

// A turnout counts the active sites, and those of them that have uploaded in the present generation.
type turnout struct {
	// enrolled leaves out, from level 3, the sites that have no token yet.
	enrolled, enrolledHospitals uint32
	// expected counts those that the generation waits for. They include all that have uploaded.
	expected, expectedHospitals uint32
	uploaded, hospitalsUploaded uint32
	// started counts those that have ever had a receipt, and contributing the expected ones that have live uploads or may send some again.
	started, contributing uint32
	// The pools have a bit for that of each clinic that has uploaded, or is contributing.
	hospitalsContributing, poolsUploaded, poolsContributing uint32
}

// expectedSince is the earliest generation in which a site may have had its last receipt, and still be waited for.
// Below level 3 it is 0, which is the UploadedIn of a site that has never had one.
func (e *Exchange) expectedSince() uint32 {
	if e.state.Level < wire.Level3 {
		return 0
	}
	since := min(e.oldestAccepted(), e.Generation-1)
	if skipped := e.GivenBack; skipped.Below != 0 && skipped.Below >= since { // a restore has undone the receipts up to there
		since = min(since, skipped.ExpectedSince)
	}
	return max(since, 1)
}

func (e *Exchange) turnout() turnout {
	return e.turnoutOf(func(s *Site) bool { return s.UploadedIn == e.Generation })
}

// turnoutOf counts the sites that took part in some other way as if they had uploaded.
func (e *Exchange) turnoutOf(tookPart func(*Site) bool) (t turnout) {
	since := e.expectedSince()
	for _, s := range e.Sites {
		e.addToTurnout(&t, s, since, tookPart(s))
	}
	return t
}

// addToTurnout takes what expectedSince gives.
func (e *Exchange) addToTurnout(t *turnout, s *Site, since uint32, did bool) {
	if !s.Active() {
		return
	}
	expected := did || s.UploadedIn >= since && !e.isShutOut(s)
	enrolled := expected || !s.TokenHash.IsNoToken()
	contributes := expected && (s.Live > 0 || e.maySendAgain(s))
	t.enrolled += oneIf(enrolled)
	t.expected += oneIf(expected)
	t.uploaded += oneIf(did)
	t.started += oneIf(s.Receipts > 0)
	t.contributing += oneIf(contributes)
	if s.Kind == wire.Hospital {
		t.enrolledHospitals += oneIf(enrolled)
		t.expectedHospitals += oneIf(expected)
		t.hospitalsUploaded += oneIf(did)
		t.hospitalsContributing += oneIf(contributes)
	} else {
		t.poolsUploaded |= oneIf(did) << s.pool
		t.poolsContributing |= oneIf(contributes) << s.pool
	}
}

// isShutOut is true, from level 4, of a site whose uploads are refused until it has a model that is not fixed. No wait can bring it back.
func (e *Exchange) isShutOut(s *Site) bool {
	return e.state.Level >= wire.Level4 && e.ForbidFixedModels && s.Models.NewestIsFixed
}

// maySendAgain is true, from level 3, of a site whose uploads may be missing only because of a loss or a restore.
// It has as much to lose by a generation's end as one whose uploads are live.
func (e *Exchange) maySendAgain(s *Site) bool {
	return e.state.Level >= wire.Level3 && (s.LostReceipts > 0 || s.UploadedIn < e.GivenBack.Below)
}

func oneIf(is bool) uint32 {
	if is {
		return 1
	}
	return 0
}

// wouldAgeOutTheRest is true if under half of the sites in the consensus would be left alone in it, with too few for a vote:
// one or two sites, or one or two voices that are under half of the voices. A hospital is a voice, and so is a region.
func (e *Exchange) wouldAgeOutTheRest(t turnout) bool {
	voices := t.hospitalsUploaded + uint32(bits.OnesCount32(t.poolsUploaded))
	allVoices := t.hospitalsContributing + uint32(bits.OnesCount32(t.poolsContributing))
	tooFew := t.uploaded < fewestToAgeOthers || voices < fewestToAgeOthers && 2*voices < allVoices
	return *e.ParticipationPercent > 0 && tooFew && 2*t.uploaded < t.contributing
}

// suffices keeps a network-wide outage from ageing anybody, also if one or two sites or regions stay online through it.
func (e *Exchange) suffices(t turnout) bool {
	return !e.wouldAgeOutTheRest(t) &&
		(100*t.uploaded >= *e.ParticipationPercent*max(t.expected, 1) || t.expectedHospitals > 0 && 2*t.hospitalsUploaded >= t.expectedHospitals)
}

func (e *Exchange) enoughTookPart() bool {
	enough := e.suffices(e.turnout())
	// An overdue generation asks at every step. A no needs no second test while no site has changed.
	if enough || !e.tooFewAsTested {
		e.testSitesBriefly()
	}
	e.tooFewAsTested = !enough
	return enough
}

// Overdue describes a generation that has lasted heldPeriods because too few sites have uploaded in it. Otherwise it is empty.
type Overdue struct {
	// By is the time since the end of its period.
	By time.Duration
	// Uploaded counts the sites that have had a receipt in it.
	Uploaded uint32
	// Why is for the operator, and says what to do.
	Why string
}

// NeedsAttention leaves to Silence a generation in which nobody has uploaded, and lets very short generations pause.
func (o Overdue) NeedsAttention() bool { return o.Uploaded > 0 && o.By >= leastSilence }

// Overdue is empty for an exchange that no site has started, and for one that is waiting after a restore.
func (e *Exchange) Overdue(totals *Totals) Overdue {
	e.testSettings()
	lastedMs, periodMs := e.state.ClockMs-e.StartedMs, ms(e.GenerationPeriod)
	if e.StartedMs == 0 || lastedMs < heldPeriods*periodMs || e.MayReturnTo() != 0 || totals.generation != e.Generation {
		return Overdue{}
	}
	t := totals.turnout
	if t.started == 0 || e.suffices(t) {
		return Overdue{}
	}
	o := Overdue{By: time.Duration(lastedMs-periodMs) * time.Millisecond, Uploaded: t.uploaded}
	o.Why = fmt.Sprintf("Generation %d is overdue by %s, because %s. Meanwhile no model grows stale, and each site has only %d scores. %s",
		e.Generation, o.By.Round(time.Second), e.whatIsMissing(t), ScoresPerGeneration, e.adviceOnTurnout(t))
	return o
}

func (e *Exchange) whatIsMissing(t turnout) string {
	if e.wouldAgeOutTheRest(t) {
		return fmt.Sprintf("only %d of the %d sites in the consensus have uploaded in it, and so few sites or regions may not age out the rest", t.uploaded, t.contributing)
	}
	needed := (*e.ParticipationPercent*max(t.expected, 1) + 99) / 100
	return fmt.Sprintf("only %d of %d sites have uploaded in it, and a participation of %d%% takes %d", t.uploaded, t.expected, *e.ParticipationPercent, needed)
}

func (e *Exchange) adviceOnTurnout(t turnout) string {
	const revoke = "If the others are not coming back, withdraw or revoke them"
	share := 100 * t.uploaded / max(t.expected, 1)
	switch {
	case e.state.Level < wire.Level3 && t.started < t.expected:
		return fmt.Sprintf("The %d sites that have never uploaded are counted until you run \"logitx upgrade finalize\". Withdraw or revoke the sites that have left for good.", t.expected-t.started)
	case e.state.Level < wire.Level3 || e.wouldAgeOutTheRest(t) || share == 0:
		return revoke + "."
	}
	return fmt.Sprintf("%s, or run \"logitx exchange set %s --participation %d\".", revoke, e.Name, share)
}
