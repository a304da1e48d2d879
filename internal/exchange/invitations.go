package exchange

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const longestInvitation = 365 * 24 * time.Hour

// Invitation is a site's latest, until it is used or withdrawn. Like a user's token, it ends at the earlier of two deadlines.
type Invitation struct {
	SecretHash   wire.Digest
	ExpiresMs    uint64
	ExpiresUnixS int64
}

// Join spends a site's invitation on a new token.
type Join struct {
	Name                  string
	SecretHash, TokenHash wire.Digest
}

func (a *AdminOp) needsInvitations() bool {
	return a.Join != nil || a.Amend != nil && a.Amend.Invite != nil ||
		a.Enrol != nil && slices.ContainsFunc(a.Enrol.List, func(n wire.Enrolment) bool { return n.Invite != nil })
}

func checkInvitation(role wire.Role, i *wire.Invitation) *wire.Refusal {
	switch {
	case i == nil:
	case role != wire.RoleSite:
		return wire.Refuse(wire.Malformed, "only a site can be invited")
	case i.SecretHash == wire.Digest{}:
		return wire.Refuse(wire.Malformed, "an invitation needs the hash of its secret")
	case time.Duration(i.Lifetime) < time.Second || time.Duration(i.Lifetime) > longestInvitation:
		return wire.Refuse(wire.Malformed, "an invitation lasts from a second to 365 days")
	}
	return nil
}

func (s *State) issueInvitation(i *wire.Invitation, now time.Time) *Invitation {
	if i == nil {
		return nil
	}
	return &Invitation{SecretHash: i.SecretHash, ExpiresMs: s.ClockMs + ms(i.Lifetime), ExpiresUnixS: now.Add(time.Duration(i.Lifetime)).Unix()}
}

// expires is zero if there is no invitation.
func (i *Invitation) expires() time.Time {
	if i == nil {
		return time.Time{}
	}
	return time.Unix(i.ExpiresUnixS, 0).UTC()
}

// amendInvitation returns words for the audit log. Whoever ends a site's token means to end its invitation too.
func (e *Exchange) amendInvitation(site *Site, a *Amend, now time.Time) string {
	if a.Invite != nil && (site.Invitation == nil || site.Invitation.SecretHash != a.Invite.SecretHash) {
		site.Invitation = e.state.issueInvitation(a.Invite, now)
		return "invited until " + site.Invitation.expires().Format(time.RFC3339)
	}
	if a.Invite == nil && site.Invitation != nil && (a.Revoke || a.TokenHash != wire.Digest{}) {
		site.Invitation = nil
		return "ended the invitation"
	}
	return ""
}

// CheckJoin gives the site that may make this join. It tells nothing about any site to one who lacks the secret.
func (s *State) CheckJoin(exchange string, j *Join, now time.Time) (Principal, *wire.Refusal) {
	unknown := refuseInvitation("the invitation is unknown, or has been used or ended")
	e, refusal := s.Exchange(exchange)
	if refusal != nil {
		return Principal{}, unknown
	}
	p, enrolled := e.member(wire.RoleSite, j.Name)
	if !enrolled {
		return p, unknown
	}
	site := e.TestedSite(p.ID)
	invitation := site.Invitation
	if invitation == nil || invitation.SecretHash != j.SecretHash {
		return p, unknown
	}
	if s.ClockMs >= invitation.ExpiresMs || !now.Before(invitation.expires()) {
		return p, refuseInvitation("the invitation expired at " + invitation.expires().Format(time.RFC3339))
	}
	if _, used := s.tokens.find(s, j.TokenHash); used || j.TokenHash.IsNoToken() || j.TokenHash == j.SecretHash || j.TokenHash == site.TokenHash {
		return p, wire.Refuse(wire.Malformed, "the body needs the hash of a new token")
	}
	if refusal := s.refuseEndedToken(j.Name, j.TokenHash); refusal != nil && s.Level >= wire.Level2 {
		return p, refusal
	}
	p.Name, p.Serial = "the invited site", site.Serial
	return p, nil
}

func refuseInvitation(why string) *wire.Refusal {
	refusal := wire.Refuse(wire.BadToken, "%s", why)
	refusal.Next = "ask the operator for a new invitation"
	return refusal
}

func (e *Exchange) join(j *Join, now time.Time) (string, *wire.Refusal) {
	if _, refusal := e.state.CheckJoin(e.Name, j, now); refusal != nil {
		return "", refusal
	}
	_, refusal := e.amend(&Amend{Role: wire.RoleSite, Name: j.Name, Amendment: wire.Amendment{TokenHash: j.TokenHash}}, now)
	return fmt.Sprintf("site %s: joined with a token of its own", j.Name), refusal
}

// endInvitations is for a new incarnation, which cannot know which of them were used in the part that it has lost.
func (s *State) endInvitations(now time.Time) {
	for _, e := range s.Existing() {
		ended := 0
		for id := range e.Sites {
			if e.TestedSite(uint32(id)).Invitation != nil {
				e.changeSite(uint32(id), func(site *Site) { site.Invitation = nil })
				ended++
			}
		}
		if ended > 0 {
			s.log(&AdminOp{Time: now, By: Principal{Name: "the cluster"}, Exchange: e.Name}, fmt.Sprintf("ended the invitations of %d sites", ended))
		}
	}
}
