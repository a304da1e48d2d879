package exchange

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/wire"
)

// An operator whose list lacks the last acts sets "revoked" or "withdrawn" in it by hand. Those corrections must hold
// even in a state that has all of the list's own acts, and later ones.

// correctionIn gives what a listed member may have been given by hand. A token that has been replaced since is left alone.
func (e *Exchange) correctionIn(listed wire.Member) (p Principal, a wire.Amendment) {
	p, enrolled := e.member(listed.Role, listed.Name)
	if !enrolled {
		return p, a
	}
	a.Revoke = listed.Revoked && e.state.account(p).TokenHash == listed.TokenHash
	var record siteRecord
	if listed.Withdrawn && strictjson.Unmarshal(listed.Record, &record) == nil && !record.InMarks {
		a.Withdraw = new(true)
	}
	return p, a
}

// withUsersEnded names the revoked users' tokens among the ended ones, which a merge obeys however old the list is.
func withUsersEnded(list wire.Revocations) *wire.Revocations {
	for _, u := range list.Users {
		if token := wire.MarkOf(u.TokenHash); u.Revoked && !slices.Contains(list.EndedTokens, token) {
			list.EndedTokens = append(slices.Clip(list.EndedTokens), token)
		}
	}
	return &list
}

// CarryCorrections is for a list that the state IsPast. It gives the state's own list, with those corrections of the
// older one that the state lacks, and words for each. With no words, the list is nil.
//
// A list of an earlier incarnation has none: a restore may have applied them, and the operator have undone them since.
func (s *State) CarryCorrections(older *wire.Revocations) (own *wire.Revocations, words []string, err error) {
	if older.Level < wire.Level2 || older.Incarnation != s.Incarnation {
		return nil, nil, nil
	}
	own = &wire.Revocations{Format: older.Format, Authority: older.Authority, Time: older.Time}
	if err := ListRevocations(own, func(read func(*State) error) error { return read(s) }); err != nil {
		return nil, nil, err
	}
	for i, u := range own.Users {
		isRevoked := func(listed wire.UserAccess) bool { return listed.Revoked && listed.TokenHash == u.TokenHash }
		if !u.Revoked && slices.ContainsFunc(older.Users, isRevoked) {
			own.Users[i].Revoked = true
			words = append(words, userIsRevoked(u.Name))
		}
	}
	for _, x := range own.Exchanges {
		for _, listed := range older.Exchanges {
			if e, unknown := s.Exchange(x.Name); unknown == nil && listed.Name == x.Name && listed.Fingerprint == x.Fingerprint {
				words = append(words, e.correct(x.Members, listed.Members)...)
			}
		}
	}
	if len(words) == 0 {
		return nil, nil, nil
	}
	return own, words, nil
}

// NotInForce has words, as CarryCorrections has, for each revocation and withdrawal of a list that this state lacks.
func (s *State) NotInForce(list *wire.Revocations) (words []string) {
	for _, u := range s.userAccess() {
		if !u.Revoked && slices.ContainsFunc(list.Users, func(listed wire.UserAccess) bool { return listed.Revoked && listed.Name == u.Name }) {
			words = append(words, userIsRevoked(u.Name))
		}
	}
	for _, x := range list.Exchanges {
		e, unknown := s.Exchange(x.Name)
		if unknown != nil {
			continue
		}
		for _, listed := range x.Members {
			if listed.Role != wire.RoleSite && listed.Role != wire.RoleReader { // nothing has checked this list
				continue
			}
			p, enrolled := e.member(listed.Role, listed.Name)
			if !enrolled {
				continue
			}
			own := e.accessOf(p)
			if listed.Revoked && !own.Revoked {
				words = append(words, e.memberIs(listed, "revoked"))
			}
			if listed.Withdrawn && !own.Withdrawn && p.Role == wire.RoleSite {
				words = append(words, e.memberIs(listed, "withdrawn"))
			}
		}
	}
	return words
}

func userIsRevoked(name string) string { return fmt.Sprintf("user %s is revoked", name) }

func (e *Exchange) memberIs(m wire.Member, what string) string {
	return fmt.Sprintf("%s %s of %s is %s", m.Role, m.Name, e.Name, what)
}

// correct changes own, which has the members in the order of addTo.
func (e *Exchange) correct(own, older []wire.Member) (words []string) {
	for _, listed := range older {
		if listed.Role != wire.RoleSite && listed.Role != wire.RoleReader { // nothing has checked this list
			continue
		}
		p, a := e.correctionIn(listed)
		at := int(p.ID)
		if p.Role == wire.RoleSite {
			at += len(e.Readers)
		}
		if a.Revoke && !own[at].Revoked {
			own[at].Revoked = true
			words = append(words, e.memberIs(listed, "revoked"))
		}
		if a.Withdraw != nil && p.Role == wire.RoleSite && !own[at].Withdrawn {
			own[at].Withdrawn = true
			words = append(words, e.memberIs(listed, "withdrawn"))
		}
	}
	return words
}
