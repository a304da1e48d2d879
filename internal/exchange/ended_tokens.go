package exchange

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// A token that has been revoked or replaced is remembered, so that no old credentials file can bring it back.
// From level 2 that holds for every kind of token and for ever, and each has a row. Level 1 keeps only the latest of the users', in Meta.

const maxEndedTokensAtLevel1 = 2000

// EndedToken is such a row.
type EndedToken struct{ Mark wire.Mark }

func (t EndedToken) hash() uint64 { return hashOf("ended", &t) }

func (s *State) endToken(token wire.Mark) {
	if s.Level < wire.Level2 {
		s.endTokenAtLevel1(token)
	} else if !s.HasEnded(token) {
		row := EndedToken{token}
		s.holdEndedToken(row)
		s.EndedTokensSum += row.hash()
		s.changes.EndedTokens = append(s.changes.EndedTokens, row)
	}
}

func (s *State) endTokenAtLevel1(token wire.Mark) {
	s.testUsers()
	if !s.HasEnded(token) {
		kept := s.EndedTokens[max(len(s.EndedTokens)+1-maxEndedTokensAtLevel1, 0):]
		s.EndedTokens = append(slices.Clip(kept), token)
		s.updateUsersChecksum()
	}
}

func (s *State) holdEndedToken(row EndedToken) {
	s.ended.set(row.Mark, struct{}{})
	s.rowsSum.add(row.hash())
}

// rememberEnded is for the tokens that lower levels forget.
func (s *State) rememberEnded(hash wire.Digest) {
	if s.Level >= wire.Level2 && hash != (wire.Digest{}) {
		s.endToken(wire.MarkOf(hash))
	}
}

// HasEnded says whether a token is known to have been revoked or replaced.
func (s *State) HasEnded(token wire.Mark) bool {
	_, hasRow := s.ended.find(s, token)
	return hasRow || slices.Contains(s.EndedTokens, token)
}

func (s *State) refuseEndedToken(name string, hash wire.Digest) *wire.Refusal {
	if !s.HasEnded(wire.MarkOf(hash)) {
		return nil
	}
	refusal := wire.Refuse(wire.Malformed, "that token of %s has been revoked or replaced", name)
	refusal.Next = "delete its old credentials file, so that it gets a new token"
	return refusal
}

func (s *State) allEndedTokens() []wire.Mark {
	if s.Level < wire.Level2 {
		return slices.Clone(s.EndedTokens)
	}
	s.expect(1, checksum.Sum(checksum.Flag(maps.Equal(s.ended.first, s.ended.second))))
	return slices.Sorted(maps.Keys(s.ended.first))
}

// members lists an exchange's sites and readers.
func (e *Exchange) members() []Principal {
	var members []Principal
	for id := range uint32(len(e.Sites)) {
		members = append(members, Principal{Role: wire.RoleSite, Exchange: e.ID, ID: id})
	}
	for id := range uint32(len(e.Readers)) {
		members = append(members, Principal{Role: wire.RoleReader, Exchange: e.ID, ID: id})
	}
	return members
}

// gatherEndedTokens gives a row to each ended token that a state of a lower level still names.
func (s *State) gatherEndedTokens(now time.Time) {
	s.testUsers()
	ended := slices.Clone(s.EndedTokens)
	s.EndedTokens = nil
	s.updateUsersChecksum()
	gather := func(a *Account) {
		if a.Revoked {
			ended = append(ended, wire.MarkOf(a.TokenHash))
		}
	}
	for i := range s.Users {
		gather(&s.Users[i].Account)
	}
	for _, e := range s.Exchanges {
		for _, p := range e.members() {
			gather(s.account(p))
		}
	}
	s.endTokensEverywhere(ended, now)
}

// endTokensEverywhere also revokes each site, reader and user who has one of them in force.
func (s *State) endTokensEverywhere(tokens []wire.Mark, now time.Time) {
	for _, token := range tokens {
		s.endToken(token)
	}
	mustEnd := func(exchange string, a *Account) bool {
		must := !a.Revoked && s.HasEnded(wire.MarkOf(a.TokenHash))
		if must {
			s.log(&AdminOp{Time: now, By: Principal{Name: "the cluster"}, Exchange: exchange}, fmt.Sprintf("%s: revoked a token that had ended once before", a.Name))
		}
		return must
	}
	for i, u := range s.testedUsers() {
		if mustEnd("", &u.Account) {
			u.Revoked = true
			s.putUser(i, u)
		}
	}
	for _, e := range s.Exchanges {
		for _, p := range e.members() {
			if mustEnd(e.Name, s.account(p)) {
				_, _ = s.setToken(p, wire.Digest{}, true) // a revocation is never refused
				e.saveMember(p)
			}
		}
	}
}

func (e *Exchange) saveMember(p Principal) {
	if p.Role == wire.RoleSite {
		e.saveSite(p.ID)
	} else {
		e.saveReader(p.ID)
	}
}
