package exchange

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// PendingAccess is a member's access as it was after the backup that has been restored.
type PendingAccess struct {
	Exchange uint32
	Access   wire.Access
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
		a.Withdrawn = e.Sites[p.ID].Withdrawn
		a.ErasedAtS = e.Sites[p.ID].ReleasedBeforeS
	}
	return a
}

// AddAccess adds the sites of a stretch to a list, and with the first stretch the readers.
func (e *Exchange) AddAccess(list *wire.ExchangeAccess, s Stretch) {
	if s.From == 0 {
		*list = wire.ExchangeAccess{Name: e.Name, Fingerprint: e.fingerprint(), Members: []wire.Access{}}
		for id := range e.Readers {
			list.Members = append(list.Members, e.accessOf(Principal{Role: wire.RoleReader, Exchange: e.ID, ID: uint32(id)}))
		}
	}
	for id := range e.SitesIn(s) {
		list.Members = append(list.Members, e.accessOf(Principal{Role: wire.RoleSite, Exchange: e.ID, ID: uint32(id)}))
	}
}

// Precedes says whether a list was made after the last act of this state.
func (s *State) Precedes(list *wire.Revocations) bool {
	return list.History > s.History || list.History == s.History && list.Acts >= s.Acts
}

// PlanRevocations notes where a later list differs from a state that has just been restored. Nothing changes yet, because a
// withdrawal makes versions, and a provisional history may number none. What the backup does not have is left out.
func (s *State) PlanRevocations(list *wire.Revocations) error {
	s.testMeta()
	defer s.sealMeta()
	for _, listed := range list.Exchanges {
		e, unknown := s.Exchange(listed.Name)
		if unknown != nil {
			continue
		}
		if listed.Fingerprint != 0 && listed.Fingerprint != e.fingerprint() {
			return fmt.Errorf("the revocations are for another cluster's exchange %s than the backup has", e.Name)
		}
		for _, later := range listed.Members {
			if later.Role != wire.RoleSite && later.Role != wire.RoleReader {
				return fmt.Errorf("the revocations give %.80q the role %.40q", later.Name, later.Role)
			}
			if p, enrolled := e.member(later.Role, later.Name); enrolled && e.accessOf(p) != later {
				s.PendingAccess = append(s.PendingAccess, PendingAccess{e.ID, later})
			}
		}
	}
	return nil
}

// repeatRevocations is part of the command that ends a provisional history, so no request can come between the two.
func (s *State) repeatRevocations(now time.Time) {
	for _, pending := range s.PendingAccess {
		e, later := s.Exchanges[pending.Exchange], pending.Access
		p, _ := e.member(later.Role, later.Name)
		restored := e.accessOf(p)
		amend := func(a wire.Amendment) bool {
			what, refusal := e.amend(&Amend{Role: later.Role, Name: later.Name, Amendment: a})
			if what != "" {
				s.log(&Act{Time: now, By: Principal{Name: "the restore"}, Exchange: e.Name}, what)
			}
			return refusal == nil
		}
		// If the later token cannot be given, the earlier must end all the same.
		if later.Revoked || !amend(wire.Amendment{TokenHash: later.TokenHash}) {
			amend(wire.Amendment{Revoke: true})
		}
		// A withdrawal erases too: the old cluster may have let go of the content long ago, and then has no record of an erasure.
		if later.Withdrawn || later.ErasedAtS > restored.ErasedAtS {
			amend(wire.Amendment{Withdraw: new(true), Erase: true})
		}
		if later.Role == wire.RoleSite {
			amend(wire.Amendment{Withdraw: &later.Withdrawn})
		}
	}
	s.PendingAccess = nil
}
