package node_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func TestOnlyARecentCommandThatEndsATokenMayInsist(t *testing.T) {
	n := startCluster(t, 1)[0]
	before, err := n.Point()
	require(t, err)
	late := node.Caller{Principal: n.principal(adminToken), After: &before, InsistsSinceMs: new(n.Machine.Clock().Ms)}
	add := exchange.AdminOp{AddUser: &wire.NewUser{Name: "deputy", Role: wire.RoleAdmin, TokenHash: wire.Digest{1}}}
	revoke := exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: "deputy", UserChange: wire.UserChange{Revoke: true}}}
	rotate := exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: "deputy", UserChange: wire.UserChange{TokenHash: wire.Digest{2}}}}
	expectOvertaken := func(what string, a exchange.AdminOp) {
		t.Helper()
		if err := n.Administer(late, a); !wire.IsRefusal(err, wire.Overtaken) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	n.administer("", add)
	n.advanceClock(*late.InsistsSinceMs + exchange.GraceMs + 1)
	expectOvertaken("a revocation that insists too late", revoke)

	late.InsistsSinceMs = new(n.Machine.Clock().Ms)
	late.Request = 7
	expectOvertaken("a revocation that has yet to reserve the account", revoke)
	reserved, err := n.Point()
	require(t, err)
	late.After = &reserved
	n.administer("", exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: "deputy", UserChange: wire.UserChange{Revoke: true}}})
	require(t, n.Administer(late, revoke))
	late.Request, late.After = 0, &before
	expectOvertaken("a new token for a user who has been revoked since", rotate)
	expectOvertaken("a command that ends no token", add)
}

func TestARotationDoesNotEndARecoveryThatIsUnderWay(t *testing.T) {
	n := startCluster(t, 1)[0]
	n.commit(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level2}})
	authority := node.Caller{Principal: n.principal(adminToken)}
	authority.Name = exchange.Authority
	n.administer("", exchange.AdminOp{AdminTokenHash: &wire.Digest{1}})
	require(t, n.Administer(authority, exchange.AdminOp{AdminTokenHash: &wire.Digest{2}}))
	if _, known := n.Known(wire.Digest{1}); known {
		t.Error("the rotated token still works")
	}
}

func TestALateRevocationThatInsistsEndsNoLaterToken(t *testing.T) {
	n := startCluster(t, 1)[0]
	n.administer("", exchange.AdminOp{AddUser: &wire.NewUser{Name: "deputy", Role: wire.RoleAdmin, TokenHash: wire.Digest{1}}})
	before, err := n.Point()
	require(t, err)
	n.administer("", exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: "deputy", UserChange: wire.UserChange{TokenHash: wire.Digest{2}}}})
	late := node.Caller{Principal: n.principal(adminToken), After: &before, InsistsSinceMs: new(n.Machine.Clock().Ms)}
	_ = n.Administer(late, exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: "deputy", UserChange: wire.UserChange{Revoke: true}}}) // its sender has gone
	if _, known := n.Known(wire.Digest{2}); !known {
		t.Error("the late copy has ended the later token")
	}
}
