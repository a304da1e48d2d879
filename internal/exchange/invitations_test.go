package exchange_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

var invitedAt = time.Unix(1_800_000_000, 0).UTC()

func amendingFirstSite(a wire.Amendment) exchange.AdminOp {
	return exchange.AdminOp{Time: invitedAt, Amend: &exchange.Amend{Role: wire.RoleSite, Name: "site-0", Amendment: a}}
}

func inviting(secret string) exchange.AdminOp {
	return amendingFirstSite(wire.Amendment{Invite: &wire.Invitation{SecretHash: wire.HashToken(secret), Lifetime: wire.Duration(10 * time.Second)}})
}

func joining(secret, token string) exchange.AdminOp {
	return exchange.AdminOp{Time: invitedAt, Join: &exchange.Join{Name: "site-0", SecretHash: wire.HashToken(secret), TokenHash: wire.HashToken(token)}}
}

func (m mutable) admits(token string) bool {
	_, known := m.state.Principal(wire.HashToken(token))
	return known
}

func TestAnInvitationReplacesATokenOnlyWhenItIsUsed(t *testing.T) {
	m := newMutable(t)
	if reason := reasonOf(m.state.CheckLevel(new(inviting("code")))); reason != wire.NeedsUpgrade {
		t.Fatalf("at level 0 an invitation gets %q", reason)
	}
	m.finalize()
	m.must(inviting("code"))
	m.restart()
	if !m.admits("site-0") || m.admits("code") {
		t.Error("the invitation has ended the old token, or is a token itself")
	}
	for _, taken := range []string{"site-0", "site-1", "admin", "code"} {
		if reason := reasonOf(m.try(joining("code", taken))); reason != wire.Malformed {
			t.Errorf("joining with the token %q gets %q", taken, reason)
		}
	}
	m.must(joining("code", "new"))
	m.restart()
	if m.admits("site-0") || !m.admits("new") {
		t.Error("the new token has not taken the old one's place")
	}
}

func TestWhatEndsAnInvitation(t *testing.T) {
	revoking := amendingFirstSite(wire.Amendment{Revoke: true})
	for name, end := range map[string]func(mutable, *exchange.AdminOp){
		"its use": func(m mutable, _ *exchange.AdminOp) { m.must(joining("code", "first")) },
		"another": func(m mutable, _ *exchange.AdminOp) { m.must(inviting("other")) },
		"a rotation": func(m mutable, _ *exchange.AdminOp) {
			m.must(amendingFirstSite(wire.Amendment{TokenHash: digestOf(1)}))
		},
		"a revocation":       func(m mutable, _ *exchange.AdminOp) { m.must(revoking) },
		"the ledger's clock": func(m mutable, _ *exchange.AdminOp) { m.pass(10) },
		"a node's clock":     func(_ mutable, a *exchange.AdminOp) { a.Time = a.Time.Add(10 * time.Second) },
		"another's name":     func(_ mutable, a *exchange.AdminOp) { a.Join.Name = "site-1" },
		"a second revocation": func(m mutable, _ *exchange.AdminOp) {
			m.must(revoking)
			m.must(inviting("code"))
			m.must(revoking)
		},
		"a new history": func(m mutable, _ *exchange.AdminOp) {
			m.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: m.state.Incarnation, Incarnation: 7}})
		},
	} {
		m, join := newChangeable(t), joining("code", "new")
		m.must(inviting("code"))
		end(m, &join)
		m.restart()
		if reason := reasonOf(m.try(join)); reason != wire.BadToken || m.admits("new") {
			t.Errorf("after %s, joining gets %q", name, reason)
		}
	}
}
