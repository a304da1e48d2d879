package exchange

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// This is how levels 0 and 1 write a list of revocations and apply it. It is frozen: their logs and lists depend on it.
// Level 2 uses only repeatChange, for a list that has no records.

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

// repeatChange returns words for the audit log, and the last refusal of any step. e must not be used again.
func (e *Exchange) repeatChange(pending PendingChange) (_ string, refused *wire.Refusal) {
	if pending.Settings == nil {
		return e.delete(), nil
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
			refused = refusal
		}
		if e = e.state.Exchanges[e.ID]; what != "" {
			done = append(done, what)
		}
	}
	e.keepStale(pending.StaleBelow)
	return strings.Join(done, "; "), refused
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

// planAtLevel1 notes how a list differs from the state.
func (s *State) planAtLevel1(list *wire.Revocations) {
	for _, token := range list.EndedTokens {
		s.endToken(token)
	}
	s.restoreUsers(list.Users, false)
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
			} else if p, enrolled := e.member(later.Role, later.Name); !enrolled || e.accessOf(p) != later.Access {
				s.PendingAccess = append(s.PendingAccess, PendingAccess{e.ID, later.Access})
			}
		}
	}
}

// repeatAtLevel1 carries out what planAtLevel1 has noted.
func (s *State) repeatAtLevel1(now time.Time) {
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
		if what, _ := e.repeatChange(pending); what != "" {
			s.log(&AdminOp{Time: now, By: Principal{Name: "the restore"}, Exchange: e.Name}, what)
		}
	}
	s.PendingAccess, s.PendingChanges = nil, nil
}
