package overview

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	nearQuota = 0.9
	// A site is idle once its last upload is within idleMarginPeriods of the bound, so one that trains nightly under a bound
	// of 56 never is. With a short bound it still has idleAfterSilences times the wait that makes a site silent.
	idleMarginPeriods = 7
	idleAfterSilences = 4
)

// lastingRefusals will not pass until somebody acts. A full quota is a problem in its own right.
var lastingRefusals = []wire.Reason{
	wire.Stale, wire.FutureGeneration, wire.WrongShape, wire.UnknownShard, wire.Conflict, wire.WrongExchange, wire.NeedsUpgrade,
	wire.Leap, wire.FixedModel, wire.TooLarge, wire.Malformed, wire.UnknownFormat,
}

type site struct {
	wire.SiteOverview
	// stale is for a newest model that is past the bound, and unscored for live uploads with no current score.
	silent, idle, stale, unscored, inDarkRegion, waits bool
	urgency                                            urgency
}

// A site with a problem of its own is more urgent than one that only shares its region's.
type urgency int

const (
	working urgency = iota
	resting
	notable
	cutOff
	troubled
	harmful
)

// problems has the most serious first.
var problems = []struct {
	state   wire.SiteState
	urgency urgency
	has     func(*site) bool
}{
	{"suspect_predictions", harmful, (*site).suspect},
	{"muted_by_the_audit", troubled, func(s *site) bool { return s.mutedBy(wire.MutedByAudit) }},
	{"cannot_be_judged", troubled, func(s *site) bool { return s.warned(wire.WarnCannotBeJudged) }},
	{"no_skill", troubled, func(s *site) bool { return s.warned(wire.WarnNoSkill) }},
	{"hospital_is_silent", troubled, func(s *site) bool { return s.hospital() && s.silent && s.started() }},
	{"agent_needs_help", troubled, func(s *site) bool { return s.Problem != "" }},
	{"being_refused", troubled, func(s *site) bool { return s.RefusedFor != "" && (!s.stale || s.RefusedFor != wire.Stale) }},
	{"model_too_old", troubled, func(s *site) bool { return s.stale && !s.silent }},
	{"not_uploading", troubled, func(s *site) bool { return s.idle && s.current() && !s.FixedModel }},
	{"not_scored", troubled, func(s *site) bool { return s.unscored && s.current() && *s.QualityWeight == 0 }},
	{"score_will_lapse", troubled, func(s *site) bool { return s.unscored && s.current() && *s.QualityWeight > 0 }},
	{"near_its_quota", troubled, func(s *site) bool { return float64(s.UsedBytes) >= nearQuota*float64(s.QuotaBytes) }},
	{"gone", troubled, func(s *site) bool { return !s.hospital() && s.silent && s.stale && !s.inDarkRegion }},
	{"muted", notable, func(s *site) bool { return s.mutedBy(wire.MutedByOperator) }},
	{"not_started", notable, func(s *site) bool { return !s.started() }},
}

func (s *site) active() bool   { return !s.Revoked && !s.Withdrawn }
func (s *site) started() bool  { return s.HighestRevision > 0 }
func (s *site) hospital() bool { return s.Kind == wire.Hospital }
func (s *site) current() bool  { return !s.stale && !s.silent }

func (s *site) warned(kind wire.WarningKind) bool { return slices.Contains(s.WarningKinds, kind) }

func (s *site) suspect() bool {
	return slices.ContainsFunc(s.WarningKinds, func(k wire.WarningKind) bool { return k != wire.WarnNoSkill && k != wire.WarnCannotBeJudged })
}

func (s *site) mutedBy(who string) bool {
	return slices.ContainsFunc(s.Mutes, func(m wire.Mute) bool { return m.By == who })
}

// mendedSince says whether the site has had a receipt since a refusal.
func (s *site) mendedSince(r *wire.LastRefusal) bool {
	if after := r.AfterLastReceipt; after != nil {
		return !*after
	}
	// This is only a guess: below level 3 IdleS is by the ledger's clock, which loses time at each step and in each outage.
	return s.IdleS != nil && *s.IdleS <= r.AgoS
}

// diagnose gives a site its problems, and the state of the worst.
func (s *site) diagnose() {
	s.State, s.urgency = s.ordinaryState()
	for _, p := range problems {
		// A revoked site's uploads still count until they expire, so the harm that they do still matters. Nothing else about it does.
		matters := s.active() && !s.waits || s.Shards > 0 && p.urgency == harmful
		if !matters || !p.has(s) {
			continue
		}
		if len(s.Problems) == 0 {
			s.State, s.urgency = p.state, p.urgency
		}
		s.Problems = append(s.Problems, p.state)
	}
}

func (s *site) ordinaryState() (wire.SiteState, urgency) {
	switch {
	case s.Withdrawn:
		return "withdrawn", resting
	case s.Revoked:
		return "revoked", resting
	case s.waits:
		return "waiting", resting
	case s.silent && s.inDarkRegion:
		return "region_is_dark", cutOff
	case s.silent:
		return "away", resting
	case s.FixedModel:
		return "fixed_model", working
	}
	return "working", working
}

// join has the hospitals first, since each is a voice, and otherwise keeps the order of enrolment.
func (from *Sources) join() []*site {
	qualities := make(map[string]*wire.SiteQuality, len(from.Quality.Sites))
	for i := range from.Quality.Sites {
		qualities[from.Quality.Sites[i].Name] = &from.Quality.Sites[i]
	}
	var hospitals, clinics []*site
	for _, enrolled := range from.Sites {
		if s := from.describe(enrolled, qualities[enrolled.Name]); s.hospital() {
			hospitals = append(hospitals, s)
		} else {
			clinics = append(clinics, s)
		}
	}
	return append(hospitals, clinics...)
}

func (from *Sources) describe(enrolled wire.Site, quality *wire.SiteQuality) *site {
	s := &site{SiteOverview: wire.SiteOverview{Site: enrolled, AgoS: enrolled.IdleS}, waits: from.IsClosed}
	s.Region = cmp.Or(s.Region, noRegion)
	silentAfterS := from.silentAfterS()
	if contact, ok := from.Contacts[s.Name]; ok {
		s.AgoS, s.Refusals = least(s.AgoS, &contact.AgoS), contact.Refusals
		if r := contact.LastRefusal; r != nil && slices.Contains(lastingRefusals, r.Reason) && r.AgoS < silentAfterS && !s.mendedSince(r) {
			s.RefusedFor = r.Reason
		}
	}
	if contribution, ok := from.Coverage.Contributions[s.Name]; ok {
		s.Shards, s.QualityWeight = contribution.Shards, &contribution.Quality
	}
	if quality != nil {
		s.ValidationAUROC, s.Disagreement = quality.ValidationAUROC, quality.Disagreement
		s.Warnings, s.WarningKinds, s.Advice = quality.Warnings, quality.WarningKinds, quality.Advice
		s.unscored = from.Quality.ValidationItems > 0 && s.QualityWeight != nil && s.ValidationAUROC == nil
	}
	s.silent = s.AgoS == nil || *s.AgoS > silentAfterS
	nearBoundS := (float64(from.StalenessBound) - idleMarginPeriods) * from.GenerationPeriod.Seconds()
	onlyScores := s.started() && s.IdleS == nil
	s.idle = onlyScores || s.IdleS != nil && *s.IdleS > max(nearBoundS, idleAfterSilences*silentAfterS)
	s.stale = s.started() && s.ModelGeneration < from.Coverage.OldestAccepted
	return s
}
