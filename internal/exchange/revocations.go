package exchange

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// PendingAccess is a member's access as it was after the backup that has been restored.
type PendingAccess struct {
	Exchange uint32
	Access   wire.Access
}

// PendingChange is what was done to an exchange after that backup.
type PendingChange struct {
	Exchange uint32
	// Settings is nil if it was deleted.
	Settings    *wire.ExchangeChange `json:",omitempty"`
	ClassCounts []uint32             `json:",omitempty"`
	StaleBelow  uint32               `json:",omitempty"`
}

// settingsAsChange is wire.ExchangeAccess.Settings.
func (e *Exchange) settingsAsChange() *wire.ExchangeChange {
	if e.Deleted {
		return nil
	}
	c := &wire.ExchangeChange{SiteQuotaBytes: e.AmendedQuotaBytes, Archives: new(e.Archives), ForbidFixedModels: new(e.ForbidFixedModels)}
	if e.state.Level < wire.Level1 {
		return c
	}
	c.StalenessBound, c.HalfLife, c.GenerationPeriod = e.StalenessBound, e.HalfLife, e.GenerationPeriod
	c.ReceiptRetention, c.PayloadRetention, c.AddClasses, c.Shards = e.ReceiptRetention, e.PayloadRetention, e.Classes, e.Shards
	if e.ExtendedManifest != (wire.Digest{}) {
		c.Manifest = &wire.ManifestExtension{Digest: e.ExtendedManifest, Extends: e.Manifest}
		if e.SmallCopy != (wire.SmallCopy{}) { // an earlier one lacks the appended items
			c.SmallCopy = new(e.SmallCopy)
		}
	}
	return c
}

// repeatChange returns words for the audit log. e must not be used again.
func (e *Exchange) repeatChange(pending PendingChange) string {
	if pending.Settings == nil {
		return e.delete()
	}
	c := *pending.Settings
	if c.Manifest != nil {
		// The backup may be from before the pin, or from between two extensions.
		if _, refusal := e.pin(c.Manifest.Extends); refusal == nil {
			c.Manifest = &wire.ManifestExtension{Digest: c.Manifest.Digest, Extends: cmp.Or(e.ExtendedManifest, e.Manifest)}
		}
	}
	var steps []wire.ExchangeChange
	if c.ForbidFixedModels != nil { // a ban must hold even if the rest is refused
		steps = append(steps, wire.ExchangeChange{ForbidFixedModels: c.ForbidFixedModels})
	}
	// The classes are appended in the same steps, since sites have uploads of each width.
	for _, count := range pending.ClassCounts {
		if int(count) > len(e.Classes) && int(count) < len(c.AddClasses) {
			steps = append(steps, wire.ExchangeChange{AddClasses: c.AddClasses[:count]})
		}
	}
	var done []string
	for _, step := range append(steps, c) {
		what, refusal := e.change(&step)
		if refusal != nil {
			what = "could not repeat the later changes of the settings: " + refusal.Detail
		}
		if e = e.state.Exchanges[e.ID]; what != "" {
			done = append(done, what)
		}
	}
	e.keepStale(pending.StaleBelow)
	return strings.Join(done, "; ")
}

// keepStale is for a bound that was raised in a later generation than the backup's. e must not be used again.
func (e *Exchange) keepStale(below uint32) {
	if below <= max(e.StaleBelow, e.oldestAccepted()) {
		return
	}
	next := new(*e)
	next.StaleBelow = below
	next.succeed(e)
	next.followConfig(e)
}

// fingerprint is, unlike Identity, also had by an exchange that has been upgraded from level 0.
func (e *Exchange) fingerprint() wire.Mark {
	if e.state.Level < wire.Level1 {
		return 0
	}
	return wire.MarkOf(sha256.Sum256(e.Key[:]))
}

func (e *Exchange) accessOf(p Principal) wire.Access {
	account := e.state.account(p)
	a := wire.Access{Role: p.Role, Name: account.Name, TokenHash: account.TokenHash, Revoked: account.Revoked}
	if p.Role == wire.RoleSite {
		a.Kind, a.Region = e.Sites[p.ID].Kind, e.Sites[p.ID].Region
		a.Withdrawn = e.Sites[p.ID].Withdrawn
		a.ErasedAtS = e.Sites[p.ID].ReleasedBeforeS
	}
	return a
}

// AddAccess adds the sites of a stretch to a list, and with the first stretch the readers.
func (e *Exchange) AddAccess(list *wire.ExchangeAccess, s Stretch) {
	if s.From == 0 {
		*list = wire.ExchangeAccess{Name: e.Name, Fingerprint: e.fingerprint(), Members: []wire.Access{}, Settings: e.settingsAsChange()}
		list.ClassCounts, list.StaleBelow = e.ClassCounts, e.StaleBelow
		for id := range e.Readers {
			list.Members = append(list.Members, e.accessOf(Principal{Role: wire.RoleReader, Exchange: e.ID, ID: uint32(id)}))
		}
	}
	for id := range e.SitesIn(s) {
		list.Members = append(list.Members, e.accessOf(Principal{Role: wire.RoleSite, Exchange: e.ID, ID: uint32(id)}))
	}
}

// noteAncestor comes just before the incarnation changes.
func (s *State) noteAncestor() {
	if s.Level >= wire.Level1 && s.AuditEntries > 0 {
		s.testUsers()
		s.Ancestors = append(slices.Clip(s.Ancestors), s.auditPoint())
		s.updateUsersChecksum()
	}
}

func (s *State) auditPoint() wire.AuditPoint {
	return wire.AuditPoint{Incarnation: s.Incarnation, AuditEntries: s.AuditEntries}
}

// BeginRevocations fills in all that the state knows of a list, except what AddAccess adds.
func (s *State) BeginRevocations(list *wire.Revocations) {
	list.AuditPoint, list.Users = s.auditPoint(), s.userAccess()
	list.Ancestors, list.EndedTokens = slices.Clone(s.Ancestors), slices.Clone(s.EndedTokens)
	for _, e := range s.Exchanges {
		e.testSettings()
		if e.Deleted {
			list.Deleted = append(list.Deleted, e.fingerprint())
			var former wire.ExchangeAccess
			e.AddAccess(&former, AllSites)
			list.Former = append(list.Former, former)
		} else {
			list.Exchanges = append(list.Exchanges, wire.ExchangeAccess{Name: e.Name})
		}
	}
}

// survivor finds an exchange by name, unless a later list says that it has been deleted. The name may be another's in that list.
func (s *State) survivor(name string, list *wire.Revocations) *Exchange {
	if e, unknown := s.Exchange(name); unknown == nil && !slices.Contains(list.Deleted, e.fingerprint()) {
		return e
	}
	return nil
}

// listedExchanges gives those of a list that exist, and the former ones whose deletion the operator has taken out of it.
func (s *State) listedExchanges(list *wire.Revocations) []wire.ExchangeAccess {
	listed := slices.Clip(list.Exchanges)
	for _, former := range list.Former {
		if e := s.survivor(former.Name, list); e != nil && e.fingerprint() == former.Fingerprint {
			listed = append(listed, former)
		}
	}
	return listed
}

// CheckRevocations refuses a list that does not follow from this state, which is a backup's as it was saved.
func (s *State) CheckRevocations(list *wire.Revocations) error {
	if !list.Follows(s.auditPoint()) {
		return errors.New("the revocations do not follow from the backup: they are older, or of a history that branched off before it")
	}
	for _, u := range list.Users {
		if !u.Role.IsClusterWide() {
			return fmt.Errorf("the revocations give user %.80q the role %.40q", u.Name, u.Role)
		}
	}
	for _, listed := range s.listedExchanges(list) {
		// A backup does not name its authority, and a restore may make a new one.
		if e := s.survivor(listed.Name, list); e != nil && s.Level >= wire.Level1 && listed.Fingerprint != e.fingerprint() {
			return fmt.Errorf("the revocations are for another cluster's exchange %s than the backup has", e.Name)
		}
		for _, later := range listed.Members {
			if later.Role != wire.RoleSite && later.Role != wire.RoleReader {
				return fmt.Errorf("the revocations give %.80q the role %.40q", later.Name, later.Role)
			}
		}
	}
	return nil
}

// PlanRevocations takes a list that has passed CheckRevocations into a state that has just been restored. No site changes yet,
// because a withdrawal makes versions, and a provisional incarnation may number none.
func (s *State) PlanRevocations(list *wire.Revocations) {
	s.testMeta()
	defer s.updateMetaChecksum()
	for _, token := range list.EndedTokens {
		s.endToken(token)
	}
	s.restoreUsers(list.Users)
	for _, e := range s.Existing() {
		if slices.Contains(list.Deleted, e.fingerprint()) {
			s.PendingChanges = append(s.PendingChanges, PendingChange{Exchange: e.ID})
		}
	}
	for _, listed := range s.listedExchanges(list) {
		e := s.survivor(listed.Name, list)
		if e != nil && listed.Settings != nil {
			s.PendingChanges = append(s.PendingChanges, PendingChange{e.ID, listed.Settings, listed.ClassCounts, listed.StaleBelow})
		}
		for _, later := range listed.Members {
			if e == nil {
				if later.Revoked {
					s.endToken(wire.MarkOf(later.TokenHash))
				}
			} else if p, enrolled := e.member(later.Role, later.Name); !enrolled || e.accessOf(p) != later {
				s.PendingAccess = append(s.PendingAccess, PendingAccess{e.ID, later})
			}
		}
	}
}

// repeatRevocations is part of the command that ends a provisional incarnation, so no request can come between the two.
func (s *State) repeatRevocations(now time.Time) {
	for _, pending := range s.PendingAccess {
		e, later := s.Exchanges[pending.Exchange], pending.Access
		log := func(what string, refusal *wire.Refusal) bool {
			if what != "" {
				s.log(&AdminOp{Time: now, By: Principal{Name: "the restore"}, Exchange: e.Name}, what)
			}
			return refusal == nil
		}
		amend := func(a wire.Amendment) bool {
			return log(e.amend(&Amend{Role: later.Role, Name: later.Name, Amendment: a}, now))
		}
		// A newcomer is enrolled here, since to repeat its enrolment from an old file would bring an ended token back.
		var restored wire.Access
		if p, enrolled := e.member(later.Role, later.Name); enrolled {
			restored = e.accessOf(p)
		} else {
			log(e.enrol(&Enrol{later.Role, []wire.Enrolment{{Name: later.Name, TokenHash: later.TokenHash, Kind: later.Kind, Region: later.Region}}}, now))
		}
		// If the later token cannot be given, the earlier must end all the same.
		if later.Revoked || !amend(wire.Amendment{TokenHash: later.TokenHash}) {
			amend(wire.Amendment{Revoke: true})
		}
		if later.ErasedAtS > restored.ErasedAtS {
			amend(wire.Amendment{Withdraw: new(true), Erase: true})
		}
		if later.Role == wire.RoleSite {
			amend(wire.Amendment{Withdraw: &later.Withdrawn})
		}
		if later.Kind != "" && !amend(wire.Amendment{Kind: later.Kind, Region: &later.Region}) {
			log(fmt.Sprintf("could not repeat the kind and region of %.80q", later.Name), nil)
		}
	}
	for _, pending := range s.PendingChanges {
		e := s.Exchanges[pending.Exchange]
		e.testSettings()
		if what := e.repeatChange(pending); what != "" {
			s.log(&AdminOp{Time: now, By: Principal{Name: "the restore"}, Exchange: e.Name}, what)
		}
	}
	s.PendingAccess, s.PendingChanges = nil, nil
}
