package exchange

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/wire"
)

// After a list of revocations has been merged, nothing counts that had ended when it was saved, and nothing is finally
// refused only because the restore has undone something. Settings are the list's, and a number that only rises is the higher of the two.

// PlanRevocations takes a list that has passed CheckRevocations into a state that has just been restored. Nothing changes yet,
// because a withdrawal makes versions, and a provisional incarnation may number none.
func (s *State) PlanRevocations(list *wire.Revocations) {
	s.testMeta()
	defer s.updateMetaChecksum()
	if s.Level < wire.Level2 {
		s.planAtLevel1(list)
	} else {
		s.PendingList = encodeRecord(list)
	}
}

// Apply has an override merge a list that has passed CheckRevocations. That takes level 2.
func (g *Genesis) Apply(list *wire.Revocations) {
	g.Revocations = encodeRecord(withUsersEnded(*list))
	g.KeepsCorrections = true
	g.Level = max(g.Level, wire.Level2)
}

// repeatRevocations is part of the command that ends a provisional incarnation, so no request can come between the two.
func (s *State) repeatRevocations(now time.Time) *wire.Refusal {
	s.repeatAtLevel1(now)
	pending := s.PendingList
	s.PendingList = nil
	return s.mergeRevocations(pending, "the restore", now, false)
}

// A merge applies one list.
type merge struct {
	*State
	list wire.Revocations
	// by and now are for the audit log.
	by  string
	now time.Time
	// refused is the first step that could not be repeated.
	refused *wire.Refusal
}

// mergeRevocations is for an incarnation that has just begun. It does all that it can, and returns the first refusal.
func (s *State) mergeRevocations(encoded []byte, by string, now time.Time, keepsCorrections bool) *wire.Refusal {
	if len(encoded) == 0 {
		return nil
	}
	m := &merge{State: s, by: by, now: now}
	if err := strictjson.Unmarshal(encoded, &m.list); err != nil { // as for a command that Decode refuses
		panic(fmt.Errorf("the list of revocations: %w", err))
	}
	entries, err := s.matchRevocations(&m.list)
	if err != nil {
		m.note("", "", wire.Refuse(wire.Malformed, "%v", err))
	}
	// An override also commits the end of its node's log, which was not checked against the list and may have later acts.
	if !slices.ContainsFunc(s.Ancestors, func(p wire.AuditPoint) bool {
		return p.Incarnation == m.list.Incarnation && p.AuditEntries > m.list.AuditEntries
	}) {
		for _, token := range m.list.EndedTokens {
			s.endToken(token)
		}
		s.restoreUsers(m.list.Users, true)
		for _, x := range entries {
			m.exchange(x)
		}
	} else if keepsCorrections {
		for i := range m.list.Exchanges {
			m.corrections(&m.list.Exchanges[i])
		}
	}
	s.endTokensEverywhere(m.list.EndedTokens, now)
	return m.refused
}

func (m *merge) note(exchange, what string, refusal *wire.Refusal) {
	if refusal != nil {
		what = cmp.Or(what, "could not repeat a step: "+refusal.Detail)
		m.refused = cmp.Or(m.refused, refusal)
	}
	if what != "" {
		m.log(&AdminOp{Time: m.now, By: Principal{Name: m.by}, Exchange: exchange}, what)
	}
}

// exchange installs the shape first, since the members' records and the marks of their withdrawals name its classes.
func (m *merge) exchange(x listedExchange) {
	e := x.own
	switch {
	case e != nil && e.Deleted:
		return
	case e == nil && x.record == nil:
		m.giveUp(x)
		return
	case e == nil:
		e = m.createAgain(x)
	case x.record != nil:
		m.note(x.Name, strings.Join(e.adopt(x.record.Config.withLocal(e.Config)), "; "), nil)
	case x.Settings != nil:
		what, refusal := e.repeatChange(PendingChange{e.ID, x.Settings, x.ClassCounts, x.StaleBelow})
		m.note(x.Name, what, refusal)
	}
	e = m.Exchanges[e.ID]
	if x.record != nil {
		m.progress(e, x.record)
	} else if x.Settings != nil {
		e.Resumed.Bound = e.StalenessBound
		if e.IsUnconfirmed() {
			e.Unconfirmed = e.presentCounts()
		}
		e.saveProgress()
	}
	if !e.Deleted && m.isUndone(x.AuditClearedAtAct) {
		what, refusal := e.changeAudit(&wire.AuditChange{Clear: true}, false)
		m.note(x.Name, what, refusal)
	}
	m.members(e, x)
	switch {
	case e.Deleted:
	case x.deleted:
		m.note(x.Name, e.delete(), nil)
	case e.Awaited != nil:
		m.note(x.Name, fmt.Sprintf("the validation set %s must be given again, and its scores wait until then", e.Awaited.Name), nil)
	}
}

// corrections repeats only what the operator has set by hand, in a state that has all of the list's own acts.
func (m *merge) corrections(x *wire.ExchangeAccess) {
	e, unknown := m.Exchange(x.Name)
	if unknown != nil {
		return
	}
	for _, later := range x.Members {
		if _, a := e.correctionIn(later); a.Revoke || a.Withdraw != nil {
			what, refusal := e.amend(&Amend{Role: later.Role, Name: later.Name, Amendment: a}, m.now)
			m.note(x.Name, what, refusal)
		}
	}
}

// giveUp is for an exchange that is newer than the backup, in a list that has too little to create it again.
func (m *merge) giveUp(x listedExchange) {
	var withdrawn []string
	for _, member := range x.Members {
		m.endToken(wire.MarkOf(member.TokenHash))
		if member.Withdrawn {
			withdrawn = append(withdrawn, member.Name)
		}
	}
	if x.deleted {
		return
	}
	m.note(x.Name, "the exchange must be created again, and its sites and readers need new files", nil)
	if len(withdrawn) > 0 {
		m.note(x.Name, "these sites had been withdrawn: "+strings.Join(withdrawn, ", "), nil)
	}
}

// createAgain is for an exchange that is newer than the backup. It keeps its identity, so its sites' files and spools still fit.
func (m *merge) createAgain(x listedExchange) *Exchange {
	lastVersion, lastCalibration := m.numbersUsedBy(x.Name)
	c := x.record.Config.withLocal(Config{ID: uint32(len(m.Exchanges)), VersionFloor: lastVersion, Deleted: x.deleted})
	if x.deleted {
		c.DeletedShards, c.Shards = c.Shards, 0
	} else {
		m.note(x.Name, fmt.Sprintf("created exchange %s again", x.Name), nil)
	}
	e := m.addExchange(c)
	m.changes.Configs = append(m.changes.Configs, e.Config)
	e.LastCalibration = lastCalibration
	e.drawKey(uint64(m.Incarnation), uint64(e.ID), m.Hashes.State, uint64(m.list.Time.UnixNano()))
	return e
}

func (m *merge) progress(e *Exchange, r *exchangeRecord) {
	own, ownCounts := e.Progress, e.Exclusions()
	e.Progress = r.Progress.withLocal(own)
	e.Generation = own.Generation
	if own.WithdrawalMarks != nil {
		e.WithdrawalMarks = new(higherOfEach(*own.WithdrawalMarks, e.withdrawalMarks()))
	}
	if own.Excluded != nil {
		listed := e.Exclusions()
		e.Excluded = &wire.Exclusions{
			HospitalWithdrawals: higherOfEach(ownCounts.HospitalWithdrawals, listed.HospitalWithdrawals),
			AuditMutes:          higherOfEach(ownCounts.AuditMutes, listed.AuditMutes),
			HospitalAuditMutes:  higherOfEach(ownCounts.HospitalAuditMutes, listed.HospitalAuditMutes),
		}
	}
	if e.Awaited != nil && e.Awaited.Name == e.Validation.Name {
		e.endWaitFor(e.Validation.Name)
	}
	atS, _ := wire.IncarnationAt(m.list.Time, 0)
	if r.KeptShards != nil && m.Level >= wire.Level4 && e.Shards == r.Config.Shards {
		e.KeptShards = r.KeptShards
	}
	e.resume(max(own.Generation, r.Progress.Generation, r.MostReached), atS)
	if r.LowestBound != nil {
		e.noteRepeatedBound(r.LowestBound)
	}
	if r.Progress.Generation > own.Generation {
		e.returnTo(r.Progress.Generation)
		m.note(e.Name, fmt.Sprintf("returned to generation %d", e.Generation), nil)
	}
}

// higherOfEach has the length of a.
func higherOfEach[T cmp.Ordered](a, b []T) []T {
	higher := slices.Clone(a)
	for i := range min(len(a), len(b)) {
		higher[i] = max(a[i], b[i])
	}
	return higher
}

func (m *merge) members(e *Exchange, x listedExchange) {
	var newcomers []string
	for _, later := range x.Members {
		p, enrolled := e.member(later.Role, later.Name)
		if !enrolled {
			p.ID = e.enrolAgain(later.Access)
			newcomers = append(newcomers, later.Name)
		}
		done := []string{m.token(p, later.Access)}
		if later.Role == wire.RoleSite {
			record, hasRecord := x.sites[later.Name]
			if !hasRecord {
				record = e.Sites[p.ID].record()
			}
			done = append(done, e.mergeWithdrawals(p.ID, later.Access, record, hasRecord)...)
			if m.isUndone(later.WithdrawnAtAct) && e.Sites[p.ID].Live > 0 {
				e.withdraw(p.ID)
				done = append(done, "withdrawn", "admitted again")
			}
			if later.Kind != "" {
				done = append(done, e.move(p.ID, later.Kind, later.Region))
			}
			if hasRecord {
				done = append(done, e.mergeLimits(p.ID, record)...)
				e.mergeScores(p.ID, record.FrozenScores)
				e.Sites[p.ID].mergeHeirs(record.LastHeirs)
			}
		}
		e.saveMember(p)
		m.note(e.Name, joinActions(fmt.Sprint(later.Role, " ", later.Name), done), nil)
	}
	if len(newcomers) > 0 {
		m.note(e.Name, "enrolled again: "+strings.Join(newcomers, ", "), nil)
	}
	if x.record != nil {
		e.takePlaces(x.sites)
	}
	e.voidQualityReports()
	e.setReferenceLoss()
}

// isUndone says whether a line of the list's audit log came after all that this state has in common with it.
func (m *merge) isUndone(act uint64) bool {
	return act > 0 && !slices.ContainsFunc(m.Ancestors, func(p wire.AuditPoint) bool {
		return p.AuditEntries >= act && m.list.Follows(wire.AuditPoint{Incarnation: p.Incarnation, AuditEntries: act})
	})
}

// enrolAgain adds a member that is newer than the backup, even if it has been revoked since.
func (e *Exchange) enrolAgain(later wire.Access) (id uint32) {
	s := e.state
	_, used := s.tokens.find(s, later.TokenHash)
	a := Account{Name: later.Name, TokenHash: later.TokenHash, Serial: s.Incarnation, Revoked: used || s.HasEnded(wire.MarkOf(later.TokenHash))}
	if later.Role == wire.RoleReader {
		return e.addReader(a)
	}
	kind := cmp.Or(later.Kind, wire.Clinic)
	return e.addSite(Profile{Account: a, Kind: kind, Region: later.Region, PositivesCap: defaultPositivesCap(kind)})
}

// token returns words for the audit log. If the later token cannot be given, the earlier ends all the same.
func (m *merge) token(p Principal, later wire.Access) string {
	account := m.account(p)
	if later.Revoked {
		m.endToken(wire.MarkOf(later.TokenHash))
	} else if did, refusal := m.setToken(p, later.TokenHash, false); refusal == nil {
		return did
	}
	did, _ := m.setToken(p, wire.Digest{}, true) // a revocation is never refused
	account.TokenHash = later.TokenHash
	return did
}

// mergeWithdrawals takes the listed record, or else the site's own. It returns words for the audit log. The caller must save the site.
func (e *Exchange) mergeWithdrawals(id uint32, later wire.Access, r siteRecord, isListed bool) (done []string) {
	site := e.Sites[id]
	wasErased := later.ErasedAtS > site.ReleasedBeforeS
	union := site.WithdrawnUploads.with(r.WithdrawnUploads.all())
	hasMore := !slices.Equal(site.WithdrawnUploads, union)
	// A correction by hand, and any withdrawal in a list with no records, is not yet in the marks.
	isUnmarked := !r.InMarks && (later.Withdrawn || wasErased && !isListed)
	if hasMore {
		site.WithdrawnUploads = union
		for shard, seat := range e.seatsOf(id) {
			if receipt := e.shards[shard].receipt(seat); receipt.Status == Live && site.WithdrawnUploads.has(shard, receipt.Revision) {
				e.retire(shard, seat, Withdrawn)
			}
		}
		e.forgetQualityOf(id)
	}
	withdraws := later.Withdrawn && !site.Withdrawn || wasErased
	if withdraws {
		e.withdraw(id)
	}
	site.PerhapsErased = site.PerhapsErased.with(r.PerhapsErased.all())
	site.WithdrawnBelowVersion = max(site.WithdrawnBelowVersion, r.WithdrawnBelowVersion)
	if r.FirstNumbered.Floor > site.FirstNumbered.Floor {
		site.FirstNumbered = r.FirstNumbered
	}
	if isUnmarked {
		e.markWithdrawal(id)
	}
	if later.Withdrawn && (isUnmarked || !isListed) {
		e.endUndoneUploads(site)
	}
	if withdraws || hasMore {
		done = append(done, "withdrawn")
	}
	if wasErased {
		e.releasePayloads(id)
		done = append(done, "erased its uploads")
	}
	if !later.Withdrawn && (site.Withdrawn || len(done) > 0) {
		done = append(done, "admitted again")
	}
	site.Withdrawn = later.Withdrawn
	return done
}

// mergeLimits takes a site's mutes, cap and quota. It returns words for the audit log. The caller must save the site.
func (e *Exchange) mergeLimits(id uint32, r siteRecord) (done []string) {
	site := e.Sites[id]
	for _, later := range r.Mutes {
		own := site.MuteOf(later.Class)
		if own.Begun > later.Begun { // the audit's mutes are no acts, so the node of an override may have a later one
			continue
		}
		if own.Begun < later.Begun {
			e.muteLiveReceipts(id, later.Class)
			done = append(done, "muted in "+e.Classes[later.Class])
		}
		e.setMute(id, later)
	}
	for _, class := range r.DroppedClasses {
		e.noteDroppedClass(id, class)
	}
	site.FullyWeighted = site.FullyWeighted.with(r.FullyWeighted.all())
	site.WasHospital = site.WasHospital || r.WasHospital
	if site.PositivesCap != r.PositivesCap {
		site.PositivesCap = r.PositivesCap
		done = append(done, fmt.Sprintf("capped positives at %d", site.PositivesCap))
	}
	return append(done, site.setOwnQuota(r.OwnQuotaBytes))
}

// mergeScores adds those that the site lacks, or has on a set that has been replaced since. The caller must save it.
func (e *Exchange) mergeScores(id uint32, scores []listedScore) {
	site := e.Sites[id]
	for _, listed := range scores {
		if _, known := site.findScore(listed.Revision); (!known || e.Awaited != nil) && !e.Deleted {
			listed.widen(len(e.Classes))
			listed.Calibration = e.internCalibration(id, listed.Scale, listed.Offset)
			e.keepScore(site, listed.Score)
			site.weighed.forget()
		}
	}
}

// takePlaces gives each site the pool and group that it had, which follow from the order of all enrolments and moves.
func (e *Exchange) takePlaces(records map[string]siteRecord) {
	if !slices.ContainsFunc(e.Sites, func(s *Site) bool { return records[s.Name].Place != Place{s.pool, s.group} }) {
		return
	}
	e.pools = newPools()
	for id, site := range e.Sites {
		e.changeReferenceLoss(func() { e.countJudge(site, nil) })
		site.Place = new(records[site.Name].Place)
		e.pools.place(e.state, site)
		e.saveSite(uint32(id))
	}
}
